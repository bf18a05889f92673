package batchorder

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// A Footprint has the hashes of what a batch writes. It tells quickly that a read overlaps none of the
// writes; a hash collision only costs time.
type Footprint struct {
	// hashes is a set with linear probing, at most 3/8 full. 0 is an empty slot.
	hashes        []uint64
	hasRangeWrite bool
}

// The hash of a key is that of its partition plus that of its sort key, or plus one of these.
const (
	// rangeWriteOffset is for a write that may touch any key of the partition, and for a scan beside a write.
	rangeWriteOffset = 2
	// anyWriteOffset is for every partition with a write.
	anyWriteOffset = 4
)

var (
	footprintPool = sync.Pool{New: func() any { return &Footprint{} }}
	footprintSeed = maphash.MakeSeed()
)

// NewFootprint returns nil, which overlaps nothing, unless operations has both reads and writes.
func NewFootprint(operations []*wire.Operation) *Footprint {
	writeCount, hasRead := 0, false
	for _, operation := range operations {
		if hasRead = hasRead || isRead(operation); operation.IsWrite() {
			writeCount++
		}
	}
	if writeCount == 0 || !hasRead {
		return nil
	}
	f := footprintPool.Get().(*Footprint)
	slotCount := 8 << bits.Len(uint(writeCount))
	f.hashes, f.hasRangeWrite = slices.Grow(f.hashes[:0], slotCount)[:slotCount], false
	clear(f.hashes)
	for _, operation := range operations {
		if !operation.IsWrite() {
			continue
		}
		partitionHash := maphash.Bytes(footprintSeed, operation.PartitionKey)
		f.add(partitionHash + anyWriteOffset)
		if operation.HasSingleKey() {
			f.add(hashKey(partitionHash, operation.SortKey))
		} else {
			f.add(partitionHash + rangeWriteOffset)
			f.hasRangeWrite = true
		}
	}
	for _, operation := range operations {
		if operation.Type == wire.OpScan && f.MayOverlap(operation) {
			f.add(maphash.Bytes(footprintSeed, operation.PartitionKey) + rangeWriteOffset)
			f.hasRangeWrite = true
		}
	}
	return f
}

// MayOverlap reports whether operation may share a key with a write of the batch, or with a scan that may. Reads
// that share a key thus get the same answer.
func (f *Footprint) MayOverlap(operation *wire.Operation) bool {
	if f == nil {
		return false
	}
	partitionHash := maphash.Bytes(footprintSeed, operation.PartitionKey)
	return f.contains(partitionHash+anyWriteOffset) && (!operation.HasSingleKey() ||
		f.hasRangeWrite && f.contains(partitionHash+rangeWriteOffset) || f.contains(hashKey(partitionHash, operation.SortKey)))
}

// Release ends the use of f, which may be nil.
func (f *Footprint) Release() {
	if f != nil {
		footprintPool.Put(f)
	}
}

func hashKey(partitionHash uint64, sortKey []byte) uint64 {
	return partitionHash + bits.RotateLeft64(maphash.Bytes(footprintSeed, sortKey), 32)
}

func (f *Footprint) add(hash uint64) { *f.findSlot(hash) = hash | 1 }

func (f *Footprint) contains(hash uint64) bool { return *f.findSlot(hash) != 0 }

// findSlot returns the slot that has hash, or else an empty one.
func (f *Footprint) findSlot(hash uint64) *uint64 {
	for index := hash >> 1; ; index++ {
		if slot := &f.hashes[index&uint64(len(f.hashes)-1)]; *slot == 0 || *slot == hash|1 {
			return slot
		}
	}
}
