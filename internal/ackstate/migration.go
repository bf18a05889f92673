package ackstate

import (
	"slices"
	"unsafe"
)

// layout1Magic is that of bddeed1. Its header is the same, and its records have no commit: it stored a committed entry
// that was not synced in place of the last one, which only requires more of the disk.
const layout1Magic = 0x6b76_7769_746e_0001

type layout1Slot struct {
	shardID, replicaID, current uint64
	records                     [2]struct{ generation, term, logTerm, logIndex uint64 }
}

// migrateLayout1 converts the slots in place. If its process is killed, the memory is initialized again.
func (w *File) migrateLayout1(slotCount uint64) {
	w.header.magic.Store(0)
	for index, old := range slices.Clone(unsafe.Slice((*layout1Slot)(unsafe.Pointer(&w.slots[0])), slotCount)) {
		slot := &w.slots[index]
		slot.shardID.Store(old.shardID)
		slot.replicaID.Store(old.replicaID)
		if slot.current.Store(0); old.current == 1 || old.current == 2 {
			record := old.records[old.current-1]
			slot.Store(Record{Generation: record.generation, Term: record.term, LogTerm: record.logTerm, LogIndex: record.logIndex})
		}
	}
	w.header.magic.Store(layoutMagic)
}
