package kv

import (
	"bytes"
	"slices"
	"unsafe"
)

// A cachedPartition holds rows of one partition in three allocations without pointers. So the
// garbage collector does not scan it, and the gets of one request touch few cache lines.
type cachedPartition struct {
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

// omittedValue is the valueLength of a row whose value exceeds maxCachedValueBytes.
const omittedValue = 1<<32 - 1

func (p *cachedPartition) getSortKey(entry *partitionEntry) []byte {
	return p.sortKeys[entry.keyOffset:][:entry.keyLength]
}

func (p *cachedPartition) getValue(entry *partitionEntry) []byte {
	if entry.valueLength == omittedValue {
		return nil
	}
	return slices.Clip(p.values[entry.valueOffset:][:entry.valueLength])
}

func (p *cachedPartition) findEntry(sortKey []byte) (index int, found bool) {
	return slices.BinarySearchFunc(p.entries, sortKey, func(entry partitionEntry, sortKey []byte) int {
		return bytes.Compare(p.getSortKey(&entry), sortKey)
	})
}

// getRow returns the row of sortKey, absent or not, unless its value is omitted.
func (p *cachedPartition) getRow(sortKey []byte) (stored row, isKnown bool) {
	index, found := p.findEntry(sortKey)
	if !found {
		return row{}, true
	}
	entry := &p.entries[index]
	return p.decodeEntry(entry), entry.valueLength != omittedValue
}

func (p *cachedPartition) decodeEntry(entry *partitionEntry) row {
	return row{version: entry.version, expiresAtMs: entry.expiresAtMs, isHashExpiry: entry.isHashExpiry, value: p.getValue(entry)}
}

// reset removes all rows and keeps the memory, so no result may refer to it.
func (p *cachedPartition) reset() *cachedPartition {
	*p = cachedPartition{entries: p.entries[:0], sortKeys: p.sortKeys[:0], values: p.values[:0]}
	return p
}

// appendRow adds a row that follows all others.
func (p *cachedPartition) appendRow(sortKey []byte, stored row) {
	p.entries = append(p.entries, p.storeRow(sortKey, stored))
}

func (p *cachedPartition) storeRow(sortKey []byte, stored row) partitionEntry {
	entry := partitionEntry{
		version: stored.version, expiresAtMs: stored.expiresAtMs, isHashExpiry: stored.isHashExpiry,
		keyOffset: uint32(len(p.sortKeys)), keyLength: uint16(len(sortKey)),
		valueOffset: uint32(len(p.values)), valueLength: omittedValue,
	}
	p.sortKeys = append(p.sortKeys, sortKey...)
	if len(stored.value) <= maxCachedValueBytes {
		p.values, entry.valueLength = append(p.values, stored.value...), uint32(len(stored.value))
	}
	return entry
}

// setRow stores or deletes a row. The bytes that it replaces are reclaimed when a buffer is full.
func (p *cachedPartition) setRow(sortKey []byte, changed row) {
	index, found := p.findEntry(sortKey)
	if changed.version == 0 {
		if found {
			p.entries = slices.Delete(p.entries, index, index+1)
		}
		return
	}
	if len(sortKey) > cap(p.sortKeys)-len(p.sortKeys) || min(len(changed.value), maxCachedValueBytes) > cap(p.values)-len(p.values) {
		*p = p.copyCompactly(len(sortKey), min(len(changed.value), maxCachedValueBytes))
	}
	if entry := p.storeRow(sortKey, changed); found {
		p.entries[index] = entry
	} else {
		p.entries = slices.Insert(p.entries, index, entry)
	}
}

// copyCompactly returns a copy without replaced bytes. If a row is about to be added, each buffer gets
// room for it and for half its content again, which amortizes the copies.
func (p *cachedPartition) copyCompactly(addedKeyBytes, addedValueBytes int) cachedPartition {
	var keyBytes, valueBytes int
	for index := range p.entries {
		keyBytes += int(p.entries[index].keyLength)
		valueBytes += len(p.getValue(&p.entries[index]))
	}
	if addedKeyBytes+addedValueBytes > 0 {
		keyBytes, valueBytes = keyBytes*3/2+addedKeyBytes, valueBytes*3/2+addedValueBytes
	}
	copied := cachedPartition{entries: slices.Clone(p.entries), sortKeys: make([]byte, 0, keyBytes), values: make([]byte, 0, valueBytes)}
	for index := range copied.entries {
		entry := &copied.entries[index]
		sortKey, value := p.getSortKey(entry), p.getValue(entry)
		entry.keyOffset, entry.valueOffset = uint32(len(copied.sortKeys)), uint32(len(copied.values))
		copied.sortKeys, copied.values = append(copied.sortKeys, sortKey...), append(copied.values, value...)
	}
	return copied
}

func (p *cachedPartition) getAllocatedBytes() int {
	return cap(p.entries)*int(unsafe.Sizeof(partitionEntry{})) + cap(p.sortKeys) + cap(p.values)
}
