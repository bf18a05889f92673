package cache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
)

const (
	maxRowSegments = 64
	// ringPageBytes is the unit in which a ring is allocated.
	ringPageBytes      = 64 << 10
	minRowSegmentBytes = 4 * ringPageBytes
	// ringBytesPerSlot sizes a segment's index. With smaller entries the index evicts before the ring does.
	ringBytesPerSlot = 128
	// slotsPerSet makes a set one cache line.
	slotsPerSet = 8
	// A slot holds a tag from the key's hash above positionBits of ring position. The zero slot is empty.
	positionBits = 48
	positionMask = 1<<positionBits - 1
	// An entry is three 16-bit lengths (key, value, value capacity), the key and the value.
	entryHeaderBytes = 6
	// maxEntryBytes keeps a few large values from displacing many small ones.
	maxEntryBytes = 36 << 10
)

// A rowTable maps keys to values and evicts the oldest entries. It holds no pointer per entry, and a
// lookup reads one cache line of the index before the entry itself (journal/row-cache.md).
type rowTable struct {
	segments []rowTableSegment
	// sets has the index of each segment in turn. A slot is written under the segment's mutex, and prefetches read it without.
	sets [][slotsPerSet]atomic.Uint64
	// pages has the ring of each segment in turn. A page is allocated before any slot refers to it.
	pages []atomic.Pointer[[ringPageBytes]byte]
	// allocatedBytes is the size of the pages and the index.
	allocatedBytes atomic.Int64
	// ringBytes and setCount are the sizes of each segment.
	ringBytes, setCount int
}

// A rowTableSegment appends its entries to a ring.
//
// Invariants: a key has at most one slot, and no entry spans the end of a page.
type rowTableSegment struct {
	mutex sync.Mutex
	// endPosition counts the bytes ever appended. An entry is intact if it starts within ringBytes of it.
	endPosition uint64
	// The padding makes a segment one cache line.
	_ [48]byte
}

func newRowTable(capacityBytes int) *rowTable {
	segmentCount := min(max(capacityBytes/minRowSegmentBytes, 1), maxRowSegments)
	const slotBytes = 8
	ringBytes := max(capacityBytes/segmentCount/(ringBytesPerSlot+slotBytes)*ringBytesPerSlot&^(ringPageBytes-1), minRowSegmentBytes)
	setCount := ringBytes / (slotsPerSet * ringBytesPerSlot)
	table := &rowTable{
		segments: make([]rowTableSegment, segmentCount), sets: make([][slotsPerSet]atomic.Uint64, segmentCount*setCount),
		pages: make([]atomic.Pointer[[ringPageBytes]byte], segmentCount*ringBytes/ringPageBytes), setCount: setCount, ringBytes: ringBytes,
	}
	table.allocatedBytes.Store(int64(len(table.sets) * slotsPerSet * slotBytes))
	return table
}

func (t *rowTable) getSegmentIndex(hash uint64) int {
	return int(uint16(hash>>32)) * len(t.segments) >> 16
}

func (t *rowTable) getSet(hash uint64) *[slotsPerSet]atomic.Uint64 {
	return &t.sets[t.getSegmentIndex(hash)*t.setCount+int(uint64(uint32(hash))*uint64(t.setCount)>>32)]
}

func (t *rowTable) getPage(hash, position uint64) *atomic.Pointer[[ringPageBytes]byte] {
	return &t.pages[(t.getSegmentIndex(hash)*t.ringBytes+int(position%uint64(t.ringBytes)))/ringPageBytes]
}

// getEntry returns the entry at position, followed by the rest of its page.
func (t *rowTable) getEntry(hash, position uint64) []byte {
	page := t.getPage(hash, position).Load()
	// The compiler's own check would read the start of the page, which is one more cache miss.
	if page == nil {
		panic(fmt.Sprintf("kv: the row table has no page for position=%d", position))
	}
	return page[position%ringPageBytes:]
}

func hasTag(slot, hash uint64) bool {
	return (slot^hash)>>positionBits == 0 && slot != 0
}

func (t *rowTable) prefetchIndex(hash uint64) {
	prefetch(t.getSet(hash))
}

func (t *rowTable) prefetchEntry(hash uint64) {
	set := t.getSet(hash)
	for index := range set {
		if slot := set[index].Load(); hasTag(slot, hash) {
			prefetch(&t.segments[t.getSegmentIndex(hash)])
			prefetchEntry(t.getEntry(hash, slot&positionMask))
		}
	}
}

// mayHaveKey takes no lock.
func (t *rowTable) mayHaveKey(hash uint64) bool {
	set := t.getSet(hash)
	for index := range set {
		if hasTag(set[index].Load(), hash) {
			return true
		}
	}
	return false
}

// lockEntry locks the segment of key, and returns it with the key's slot and entry, which may be nil.
func (t *rowTable) lockEntry(key []byte, hash uint64) (segment *rowTableSegment, slot *atomic.Uint64, entry []byte) {
	segment = &t.segments[t.getSegmentIndex(hash)]
	segment.mutex.Lock()
	set := t.getSet(hash)
	for index := range set {
		candidate := set[index].Load()
		position := candidate & positionMask
		if !hasTag(candidate, hash) || segment.endPosition-position > uint64(t.ringBytes) {
			continue
		}
		entry = t.getEntry(hash, position)
		if bytes.Equal(entry[entryHeaderBytes:][:binary.LittleEndian.Uint16(entry)], key) {
			return segment, &set[index], entry
		}
	}
	return segment, nil, nil
}

// appendValue appends the value of key to buffer.
func (t *rowTable) appendValue(buffer, key []byte, hash uint64) (extended []byte, found bool) {
	segment, slot, entry := t.lockEntry(key, hash)
	defer segment.mutex.Unlock()
	if slot == nil {
		return buffer, false
	}
	return append(buffer, entry[entryHeaderBytes+len(key):][:binary.LittleEndian.Uint16(entry[2:])]...), true
}

// setValue stores header followed by body, or removes key if they are too large. It adds a missing key only if mayAdd is set.
func (t *rowTable) setValue(key []byte, hash uint64, header, body []byte, mayAdd bool) {
	valueBytes := len(header) + len(body)
	segment, slot, entry := t.lockEntry(key, hash)
	defer segment.mutex.Unlock()
	sizeBytes := entryHeaderBytes + len(key) + valueBytes
	if slot != nil && sizeBytes > maxEntryBytes {
		slot.Store(0)
	}
	if slot == nil && !mayAdd || sizeBytes > maxEntryBytes {
		return
	}
	if slot == nil || valueBytes > int(binary.LittleEndian.Uint16(entry[4:])) {
		if slot == nil {
			slot = t.findOldestSlot(hash)
		}
		var position uint64
		position, entry = t.allocateEntry(hash, sizeBytes)
		slot.Store(hash&^positionMask | position)
		binary.LittleEndian.PutUint16(entry, uint16(len(key)))
		binary.LittleEndian.PutUint16(entry[4:], uint16(valueBytes))
		copy(entry[entryHeaderBytes:], key)
	}
	binary.LittleEndian.PutUint16(entry[2:], uint16(valueBytes))
	value := entry[entryHeaderBytes+len(key):]
	copy(value[copy(value, header):], body)
}

func (t *rowTable) findOldestSlot(hash uint64) *atomic.Uint64 {
	set := t.getSet(hash)
	oldest := &set[0]
	for index := range set {
		if set[index].Load()&positionMask < oldest.Load()&positionMask {
			oldest = &set[index]
		}
	}
	return oldest
}

func (t *rowTable) allocateEntry(hash uint64, sizeBytes int) (position uint64, entry []byte) {
	segmentIndex := t.getSegmentIndex(hash)
	segment := &t.segments[segmentIndex]
	if segment.endPosition > positionMask-2*uint64(t.ringBytes) {
		for index := range t.setCount * slotsPerSet {
			t.sets[segmentIndex*t.setCount+index/slotsPerSet][index%slotsPerSet].Store(0)
		}
		segment.endPosition = 0
	}
	// Position 0 is unused, so that no slot in use is 0.
	position = max(segment.endPosition, 1)
	if remainingBytes := ringPageBytes - position%ringPageBytes; uint64(sizeBytes) > remainingBytes {
		position += remainingBytes
	}
	if page := t.getPage(hash, position); page.Load() == nil {
		page.Store(new([ringPageBytes]byte))
		t.allocatedBytes.Add(ringPageBytes)
	}
	segment.endPosition = position + uint64(sizeBytes)
	return position, t.getEntry(hash, position)
}
