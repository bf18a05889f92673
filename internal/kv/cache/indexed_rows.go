package cache

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// A slot is 0, or has a tag from the sort key's hash, the index of a chunk and a record's offset in it.
	offsetBits, chunkIndexBits = 21, 3
	locationMask               = 1<<(offsetBits+chunkIndexBits) - 1
	maxChunkCount              = 1 << chunkIndexBits
)

// IndexedRows holds rows of one partition. A get reads one slot of a hash index and one record, and most writes
// copy only their own row. The garbage collector has a few objects to mark, whatever the number of rows.
type IndexedRows struct {
	// slots is a hash table with linear probing. A deleted row keeps its slot, with an absent record.
	slots []uint32
	// The first chunk has the records of the last rebuild. Writes append theirs to the last one.
	chunks         [maxChunkCount][]byte
	lastChunkIndex int
	// order has the index of each slot in use, by sort key. Its capacity is the limit of those.
	order []uint32
	// rowCount and rowBytes cover the current records that are not absent.
	rowCount, rowBytes int
	// chunkBytes is the capacity of the chunks.
	chunkBytes int
	// isMetadata is that of the RowList.
	isMetadata bool
}

// indexRecords retains records. offsets is in sort key order.
func indexRecords(records []byte, offsets []uint32, isMetadata bool) IndexedRows {
	slotCount := 2 << bits.Len(uint(len(offsets)+1))
	memory := make([]uint32, slotCount+slotCount*3/4)
	rows := IndexedRows{
		slots: memory[:slotCount], order: memory[slotCount:][:len(offsets)], chunks: [maxChunkCount][]byte{records},
		rowCount: len(offsets), rowBytes: len(records), chunkBytes: cap(records), isMetadata: isMetadata,
	}
	for index, offset := range offsets {
		sortKey := record(records[offset:]).getSortKey()
		hash := xxhash.Sum64(sortKey)
		slotIndex, _ := rows.findRecord(sortKey, hash)
		rows.slots[slotIndex], rows.order[index] = getTag(hash)|offset, uint32(slotIndex)
	}
	return rows
}

func (r *IndexedRows) getRecord(slot uint32) record {
	return r.chunks[slot>>offsetBits%maxChunkCount][slot%(1<<offsetBits):]
}

func getTag(hash uint64) uint32 {
	return uint32(hash>>32)&^locationMask | 1<<31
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

func (r *IndexedRows) findRecordByKey(sortKey []byte) record {
	_, found := r.findRecord(sortKey, xxhash.Sum64(sortKey))
	return found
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
	found := r.findRecordByKey(sortKey)
	isKnown = found == nil || found.decodeRow(&stored)
	return stored, isKnown
}

// searchOrder returns the index in order of the first sort key at or above sortKey.
func (r *IndexedRows) searchOrder(sortKey []byte) int {
	// New keys tend to follow all others.
	if last := len(r.order) - 1; last < 0 || bytes.Compare(r.getRecord(r.slots[r.order[last]]).getSortKey(), sortKey) < 0 {
		return len(r.order)
	}
	index, _ := slices.BinarySearchFunc(r.order, sortKey, func(slotIndex uint32, sortKey []byte) int {
		return bytes.Compare(r.getRecord(r.slots[slotIndex]).getSortKey(), sortKey)
	})
	return index
}

// setRow stores or deletes a row. The rows and sortKey together must not exceed maxPartitionBytes, so that every offset fits.
func (r *IndexedRows) setRow(sortKey []byte, changed layout.Row) {
	hash := xxhash.Sum64(sortKey)
	slotIndex, previous := r.findRecord(sortKey, hash)
	switch {
	case previous == nil && changed.Version == 0:
		return
	case previous == nil:
		r.order = slices.Insert(r.order, r.searchOrder(sortKey), uint32(slotIndex))
	case !previous.isAbsent():
		r.rowCount, r.rowBytes = r.rowCount-1, r.rowBytes-previous.getSizeBytes()
	}
	sizeBytes := recordHeaderBytes + len(sortKey) + len(selectStoredValue(changed, r.isMetadata))
	if changed.Version != 0 {
		r.rowCount, r.rowBytes = r.rowCount+1, r.rowBytes+sizeBytes
	}
	chunk := r.reserveBytes(sizeBytes)
	r.slots[slotIndex] = getTag(hash) | uint32(r.lastChunkIndex<<offsetBits|len(*chunk))
	*chunk = appendRecord(*chunk, sortKey, changed, r.isMetadata)
	// The cost of a rebuild is in proportion to the writes that lead to any of these limits.
	if len(r.order) == cap(r.order) || r.lastChunkIndex == maxChunkCount-1 || r.chunkBytes > r.getUsefulBytes()*7/4 {
		r.rebuildChunks()
	}
}

func (r *IndexedRows) getUsefulBytes() int {
	return r.rowBytes + partitionOverheadBytes
}

// reserveBytes returns the last chunk, with room for sizeBytes.
func (r *IndexedRows) reserveBytes(sizeBytes int) *[]byte {
	if last := r.chunks[r.lastChunkIndex]; cap(last)-len(last) < sizeBytes {
		added := make([]byte, 0, sizeBytes+r.getUsefulBytes()/6)
		r.lastChunkIndex, r.chunkBytes = r.lastChunkIndex+1, r.chunkBytes+cap(added)
		r.chunks[r.lastChunkIndex] = added
	}
	return &r.chunks[r.lastChunkIndex]
}

// rebuildChunks copies the current records into one chunk.
func (r *IndexedRows) rebuildChunks() {
	for _, slotIndex := range r.order {
		prefetch(&r.getRecord(r.slots[slotIndex])[keyLengthOffset])
	}
	// No offset is written before its element of order is read.
	records, offsets := make([]byte, 0, r.rowBytes), r.order[:0]
	for _, slotIndex := range r.order {
		if current := r.getRecord(r.slots[slotIndex]); !current.isAbsent() {
			offsets = append(offsets, uint32(len(records)))
			records = append(records, current[:current.getSizeBytes()]...)
		}
	}
	*r = indexRecords(records, offsets, r.isMetadata)
}

func (r *IndexedRows) getAllocatedBytes() int {
	const slotBytes = 4
	return slotBytes*cap(r.slots) + r.chunkBytes
}
