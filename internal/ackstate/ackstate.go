// Package ackstate records what a node's replicas have promised, in memory that outlasts the process and
// ends with the machine's boot. No copy of a disk includes that memory, so a restarted replica can tell
// whether its disk has every promise that was made on this machine. See journal/old-disks.md.
//
// Invariants:
//   - A process that is killed at any instruction leaves each slot with its previous or its next record.
//   - Writing a slot needs no lock, allocation or system call.
//   - A nil *File and a nil *Slot record nothing, as on a machine that has just booted.
package ackstate

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"unsafe"
)

// layoutMagic names the layout of header and Slot. Memory with an unknown value is initialized again.
const layoutMagic = 0x6b76_7769_746e_0002

type header struct {
	magic, id, generation atomic.Uint64
	// slotCount includes the free slots.
	slotCount atomic.Uint64
}

// Slot holds the record of one replica. One goroutine at a time may write it.
type Slot struct {
	// replicaID is 0 in a free slot.
	shardID, replicaID atomic.Uint64
	// current is one more than the index of the valid record, or 0 if neither is valid.
	current atomic.Uint64
	records [2]struct{ generation, term, logTerm, logIndex, commitTerm, commitIndex atomic.Uint64 }
}

const (
	headerBytes = int(unsafe.Sizeof(header{}))
	slotBytes   = int(unsafe.Sizeof(Slot{}))
)

// Record is a replica's synced term and last log entry at its most recent vote or acknowledgement.
type Record struct {
	// Generation is that of the process that wrote the record. It is 0 if there is no valid record.
	Generation              uint64
	Term, LogTerm, LogIndex uint64
	// CommitTerm and CommitIndex name an entry that the replica committed as a leader before it had synced it, or are 0.
	CommitTerm, CommitIndex uint64
}

// Memory is the storage of a File. It is zero when it is first used.
type Memory interface {
	// GetBytes returns the whole address range, aligned to 8 bytes. Only the reserved prefix is accessed.
	GetBytes() []byte
	// Reserve makes the first byteCount bytes accessible.
	Reserve(byteCount int) error
	Close() error
}

type replicaKey struct{ shardID, replicaID uint64 }

// File is one process's use of a Memory. It is safe for concurrent use.
type File struct {
	memory Memory
	header *header
	slots  []Slot
	// id and generation are copies, which stay readable after Close.
	id, generation uint64

	mutex sync.Mutex
	// unclaimed has the slots of earlier processes.
	unclaimed map[replicaKey]*Slot
	free      []*Slot
}

// Open starts the next generation of memory, which it owns from then on.
func Open(memory Memory) (*File, error) {
	if err := memory.Reserve(headerBytes); err != nil {
		_ = memory.Close() // The first error is the cause.
		return nil, err
	}
	data := memory.GetBytes()
	w := &File{
		memory:    memory,
		header:    (*header)(unsafe.Pointer(&data[0])),
		slots:     unsafe.Slice((*Slot)(unsafe.Pointer(&data[headerBytes])), (len(data)-headerBytes)/slotBytes),
		unclaimed: map[replicaKey]*Slot{},
	}
	slotCount := w.header.slotCount.Load()
	isUsable := w.header.magic.Load() == layoutMagic && slotCount <= uint64(len(w.slots))
	if !isUsable || memory.Reserve(ComputeMemoryBytes(int(slotCount))) != nil {
		w.header.magic.Store(0)
		w.header.id.Store(max(rand.Uint64(), 1))
		w.header.generation.Store(0)
		w.header.slotCount.Store(0)
		w.header.magic.Store(layoutMagic)
	}
	w.id, w.generation = w.header.id.Load(), w.header.generation.Add(1)
	for index := range w.header.slotCount.Load() {
		if slot := &w.slots[index]; slot.replicaID.Load() == 0 {
			w.free = append(w.free, slot)
		} else {
			w.unclaimed[replicaKey{slot.shardID.Load(), slot.replicaID.Load()}] = slot
		}
	}
	return w, nil
}

// ComputeMemoryBytes returns the size of a Memory for slotCount replicas.
func ComputeMemoryBytes(slotCount int) int {
	return headerBytes + slotCount*slotBytes
}

// GetIdentity returns the random ID of the memory and the number of processes that have opened it, or zeros.
func (w *File) GetIdentity() (id, generation uint64) {
	if w == nil {
		return 0, 0
	}
	return w.id, w.generation
}

// ClaimSlot returns the replica's slot, with the record of an earlier process if there is one. It returns
// nil if the memory is exhausted.
func (w *File) ClaimSlot(shardID, replicaID uint64) (*Slot, Record) {
	if w == nil {
		return nil, Record{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := replicaKey{shardID, replicaID}
	if slot := w.unclaimed[key]; slot != nil {
		delete(w.unclaimed, key)
		return slot, slot.load()
	}
	if len(w.free) == 0 && !w.addSlotLocked() {
		return nil, Record{}
	}
	slot := w.free[len(w.free)-1]
	w.free = w.free[:len(w.free)-1]
	slot.current.Store(0)
	slot.shardID.Store(shardID)
	slot.replicaID.Store(replicaID)
	return slot, Record{}
}

func (w *File) addSlotLocked() bool {
	index := int(w.header.slotCount.Load())
	if index == len(w.slots) || w.memory.Reserve(ComputeMemoryBytes(index+1)) != nil {
		return false
	}
	w.slots[index].replicaID.Store(0)
	w.header.slotCount.Add(1)
	w.free = append(w.free, &w.slots[index])
	return true
}

// ReleaseSlot frees slot, which must not be written afterwards.
func (w *File) ReleaseSlot(slot *Slot) {
	if slot != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.releaseSlotLocked(slot)
	}
}

// ReleaseUnclaimedSlots frees the slots of the replicas that the disk does not have.
func (w *File) ReleaseUnclaimedSlots() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, slot := range w.unclaimed {
		w.releaseSlotLocked(slot)
	}
	clear(w.unclaimed)
}

func (w *File) releaseSlotLocked(slot *Slot) {
	slot.replicaID.Store(0)
	w.free = append(w.free, slot)
}

// Close keeps the records for the next process. No slot may be written afterwards.
func (w *File) Close() error {
	if w == nil {
		return nil
	}
	return w.memory.Close()
}

// Store replaces the slot's record. The zero Record invalidates it.
func (s *Slot) Store(record Record) {
	if s == nil {
		return
	}
	index := s.current.Load() % 2
	next := &s.records[index]
	next.generation.Store(record.Generation)
	next.term.Store(record.Term)
	next.logTerm.Store(record.LogTerm)
	next.logIndex.Store(record.LogIndex)
	next.commitTerm.Store(record.CommitTerm)
	next.commitIndex.Store(record.CommitIndex)
	s.current.Store(index + 1)
}

func (s *Slot) load() Record {
	current := s.current.Load()
	if current != 1 && current != 2 {
		return Record{}
	}
	stored := &s.records[current-1]
	return Record{stored.generation.Load(), stored.term.Load(), stored.logTerm.Load(), stored.logIndex.Load(), stored.commitTerm.Load(), stored.commitIndex.Load()}
}
