package cache

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// A slot is 0, or has a tag from the sort key's hash above the location of a record.
	locationMask = 1<<24 - 1
	// writtenBit marks a location as an index into written instead of an offset into loaded.
	writtenBit = 1 << 23
	// bytesPerWrittenRecord bounds the objects that the garbage collector must mark, relative to the size of the cache.
	bytesPerWrittenRecord = 512
	// writtenOverheadBytes is the size of an element of written.
	writtenOverheadBytes = 24
)

// IndexedRows holds rows of one partition. A get reads one slot of a hash index and one record, and a write
// copies only its own row.
type IndexedRows struct {
	// slots is a hash table with linear probing. A deleted row keeps its slot, with an absent record.
	slots []uint32
	// loaded has the records of the last rebuild, and written those of the keys that have changed since.
	loaded  []byte
	written []record
	// order has the index of each slot in use, by sort key.
	order []uint16
	// rowCount and rowBytes cover the current records that are not absent.
	rowCount, rowBytes int
	writtenBytes       int
}

// indexRecords retains records. offsets is in sort key order.
func indexRecords(records []byte, offsets []uint32) IndexedRows {
	rows := IndexedRows{
		slots: make([]uint32, 2<<bits.Len(uint(len(offsets)+1))), loaded: records, order: make([]uint16, len(offsets)),
		rowCount: len(offsets), rowBytes: len(records),
	}
	for index, offset := range offsets {
		sortKey := record(records[offset:]).getSortKey()
		hash := xxhash.Sum64(sortKey)
		slotIndex, _ := rows.findRecord(sortKey, hash)
		rows.slots[slotIndex], rows.order[index] = getTag(hash)|offset, uint16(slotIndex)
	}
	return rows
}

func getTag(hash uint64) uint32 {
	return uint32(hash>>32)&^locationMask | 1<<31
}

func (r *IndexedRows) getRecord(slot uint32) record {
	if slot&writtenBit != 0 {
		return r.written[slot&(writtenBit-1)]
	}
	return r.loaded[slot&locationMask:]
}

func (r *IndexedRows) getSlotIndex(hash uint64) int {
	return int(hash & uint64(len(r.slots)-1))
}

// findRecord returns the slot and the record of sortKey, or a free slot and nil.
func (r *IndexedRows) findRecord(sortKey []byte, hash uint64) (slotIndex int, found record) {
	for slotIndex = r.getSlotIndex(hash); r.slots[slotIndex] != 0; slotIndex = r.getSlotIndex(uint64(slotIndex + 1)) {
		if slot := r.slots[slotIndex]; slot&^locationMask == getTag(hash) {
			if candidate := r.getRecord(slot); bytes.Equal(candidate.getSortKey(), sortKey) {
				return slotIndex, candidate
			}
		}
	}
	return slotIndex, nil
}

// prefetchRecord selects the record by the tag alone.
func (r *IndexedRows) prefetchRecord(hash uint64) {
	for slotIndex := r.getSlotIndex(hash); r.slots[slotIndex] != 0; slotIndex = r.getSlotIndex(uint64(slotIndex + 1)) {
		if slot := r.slots[slotIndex]; slot&^locationMask == getTag(hash) {
			prefetchEntry(r.getRecord(slot))
			return
		}
	}
}

// GetRow returns the row of sortKey, absent or not, unless its value is omitted.
func (r *IndexedRows) GetRow(sortKey []byte) (stored layout.Row, isKnown bool) {
	_, found := r.findRecord(sortKey, xxhash.Sum64(sortKey))
	isKnown = found == nil || found.decodeRow(&stored)
	return stored, isKnown
}

// searchOrder returns the index in order of the first sort key at or above sortKey.
func (r *IndexedRows) searchOrder(sortKey []byte) int {
	index, _ := slices.BinarySearchFunc(r.order, sortKey, func(slotIndex uint16, sortKey []byte) int {
		return bytes.Compare(r.getRecord(r.slots[slotIndex]).getSortKey(), sortKey)
	})
	return index
}

// setRow stores or deletes a row.
func (r *IndexedRows) setRow(sortKey []byte, changed layout.Row) {
	hash := xxhash.Sum64(sortKey)
	slotIndex, previous := r.findRecord(sortKey, hash)
	switch {
	case previous == nil && changed.Version == 0:
		return
	case previous == nil:
		r.order = slices.Insert(r.order, r.searchOrder(sortKey), uint16(slotIndex))
	case !previous.isAbsent():
		r.rowCount, r.rowBytes = r.rowCount-1, r.rowBytes-previous.getSizeBytes()
	}
	if r.slots[slotIndex]&writtenBit == 0 {
		r.slots[slotIndex], r.written = getTag(hash)|writtenBit|uint32(len(r.written)), append(r.written, nil)
	}
	header, value := encodeRecordHeader(sortKey, changed)
	// Unlike make, Join does not clear the memory first.
	added, location := bytes.Join([][]byte{header[:], sortKey, value}, nil), &r.written[r.slots[slotIndex]&(writtenBit-1)]
	r.writtenBytes, *location = r.writtenBytes+len(added)-len(*location), added
	if changed.Version != 0 {
		r.rowCount, r.rowBytes = r.rowCount+1, r.rowBytes+len(added)
	}
	if r.needsRebuild() {
		r.rebuild()
	}
}

// needsRebuild reports whether the slots are three quarters full, half of the bytes are outdated, or the written
// records are too many. So the cost of a rebuild is in proportion to the writes that preceded it.
func (r *IndexedRows) needsRebuild() bool {
	usefulBytes := r.rowBytes + partitionOverheadBytes
	return 4*len(r.order) >= 3*len(r.slots) || len(r.loaded)+r.writtenBytes > 2*usefulBytes || (len(r.written)-1)*bytesPerWrittenRecord > usefulBytes
}

func (r *IndexedRows) rebuild() {
	records, offsets := make([]byte, 0, r.rowBytes), make([]uint32, 0, r.rowCount)
	for _, slotIndex := range r.order {
		if current := r.getRecord(r.slots[slotIndex]); !current.isAbsent() {
			offsets = append(offsets, uint32(len(records)))
			records = append(records, current[:current.getSizeBytes()]...)
		}
	}
	*r = indexRecords(records, offsets)
}

func (r *IndexedRows) getAllocatedBytes() int {
	return 4*len(r.slots) + 2*cap(r.order) + cap(r.loaded) + cap(r.written)*writtenOverheadBytes + r.writtenBytes
}
