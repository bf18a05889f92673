package cache

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// SortedRows holds rows of one partition in three allocations without pointers. So the
// garbage collector does not scan it, and the gets of one request touch few cache lines.
type SortedRows struct {
	// entries is in sort key order.
	entries []partitionEntry
	// sortKeys and values are append-only, so a result may refer to them after the partition has changed.
	sortKeys, values []byte
}

type partitionEntry struct {
	version, expiresAtMs                uint64
	keyOffset, valueOffset, valueLength uint32
	keyLength                           uint16
	isHashExpiry                        bool
}

// omittedValue is the valueLength of a row whose value exceeds MaxValueBytes.
const omittedValue = 1<<32 - 1

func (p *SortedRows) getSortKey(entry *partitionEntry) []byte {
	return p.sortKeys[entry.keyOffset:][:entry.keyLength]
}

func (p *SortedRows) getValue(entry *partitionEntry) []byte {
	if entry.valueLength == omittedValue {
		return nil
	}
	return slices.Clip(p.values[entry.valueOffset:][:entry.valueLength])
}

func (p *SortedRows) findEntry(sortKey []byte) (index int, found bool) {
	return slices.BinarySearchFunc(p.entries, sortKey, func(entry partitionEntry, sortKey []byte) int {
		return bytes.Compare(p.getSortKey(&entry), sortKey)
	})
}

// GetRow returns the row of sortKey, absent or not, unless its value is omitted.
func (p *SortedRows) GetRow(sortKey []byte) (stored layout.Row, isKnown bool) {
	index, found := p.findEntry(sortKey)
	if !found {
		return layout.Row{}, true
	}
	entry := &p.entries[index]
	return p.decodeEntry(entry), entry.valueLength != omittedValue
}

func (p *SortedRows) decodeEntry(entry *partitionEntry) layout.Row {
	return layout.Row{Version: entry.version, ExpiresAtMs: entry.expiresAtMs, IsHashExpiry: entry.isHashExpiry, Value: p.getValue(entry)}
}

// Reset removes all rows and keeps the memory, so no result may refer to it.
func (p *SortedRows) Reset() *SortedRows {
	*p = SortedRows{entries: p.entries[:0], sortKeys: p.sortKeys[:0], values: p.values[:0]}
	return p
}

// AppendRow adds a row that follows all others.
func (p *SortedRows) AppendRow(sortKey []byte, stored layout.Row) {
	p.entries = append(p.entries, p.storeRow(sortKey, stored))
}

func (p *SortedRows) storeRow(sortKey []byte, stored layout.Row) partitionEntry {
	entry := partitionEntry{
		version: stored.Version, expiresAtMs: stored.ExpiresAtMs, isHashExpiry: stored.IsHashExpiry,
		keyOffset: uint32(len(p.sortKeys)), keyLength: uint16(len(sortKey)),
		valueOffset: uint32(len(p.values)), valueLength: omittedValue,
	}
	p.sortKeys = append(p.sortKeys, sortKey...)
	if len(stored.Value) <= MaxValueBytes {
		p.values, entry.valueLength = append(p.values, stored.Value...), uint32(len(stored.Value))
	}
	return entry
}

// setRow stores or deletes a row. The bytes that it replaces are reclaimed when a buffer is full.
func (p *SortedRows) setRow(sortKey []byte, changed layout.Row) {
	index, found := p.findEntry(sortKey)
	if changed.Version == 0 {
		if found {
			p.entries = slices.Delete(p.entries, index, index+1)
		}
		return
	}
	if len(sortKey) > cap(p.sortKeys)-len(p.sortKeys) || min(len(changed.Value), MaxValueBytes) > cap(p.values)-len(p.values) {
		*p = p.copyCompactly(len(sortKey), min(len(changed.Value), MaxValueBytes))
	}
	if entry := p.storeRow(sortKey, changed); found {
		p.entries[index] = entry
	} else {
		p.entries = slices.Insert(p.entries, index, entry)
	}
}

// Len returns the number of rows.
func (p *SortedRows) Len() int {
	return len(p.entries)
}

// GetSizeBytes returns the size of the sort keys and values, replaced ones included.
func (p *SortedRows) GetSizeBytes() int {
	return len(p.sortKeys) + len(p.values)
}

// GetLastSortKey requires a row.
func (p *SortedRows) GetLastSortKey() []byte {
	return p.getSortKey(&p.entries[len(p.entries)-1])
}

// Reverse sorts rows that were appended in descending order.
func (p *SortedRows) Reverse() {
	slices.Reverse(p.entries)
}

// Clone returns a copy without spare capacity.
func (p *SortedRows) Clone() SortedRows {
	return p.copyCompactly(0, 0)
}

// copyCompactly returns a copy without replaced bytes. If a row is about to be added, each buffer gets
// room for it and for half its content again, which amortizes the copies.
func (p *SortedRows) copyCompactly(addedKeyBytes, addedValueBytes int) SortedRows {
	var keyBytes, valueBytes int
	for index := range p.entries {
		keyBytes += int(p.entries[index].keyLength)
		valueBytes += len(p.getValue(&p.entries[index]))
	}
	if addedKeyBytes+addedValueBytes > 0 {
		keyBytes, valueBytes = keyBytes*3/2+addedKeyBytes, valueBytes*3/2+addedValueBytes
	}
	copied := SortedRows{entries: slices.Clone(p.entries), sortKeys: make([]byte, 0, keyBytes), values: make([]byte, 0, valueBytes)}
	for index := range copied.entries {
		entry := &copied.entries[index]
		sortKey, value := p.getSortKey(entry), p.getValue(entry)
		entry.keyOffset, entry.valueOffset = uint32(len(copied.sortKeys)), uint32(len(copied.values))
		copied.sortKeys, copied.values = append(copied.sortKeys, sortKey...), append(copied.values, value...)
	}
	return copied
}

func (p *SortedRows) getAllocatedBytes() int {
	return cap(p.entries)*int(unsafe.Sizeof(partitionEntry{})) + cap(p.sortKeys) + cap(p.values)
}
