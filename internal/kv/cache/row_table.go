package cache

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	maxRowSegments     = 256
	minRowSegmentBytes = 256 << 10
	// ringBytesPerSlot sizes a segment's index. With smaller entries the index evicts before the ring does.
	ringBytesPerSlot = 128
	// slotsPerSet makes a set one cache line.
	slotsPerSet = 8
	// A slot holds a tag from the key's hash above positionBits of ring position. The zero slot is empty.
	positionBits = 48
	positionMask = 1<<positionBits - 1
	// An entry is three 16-bit lengths (key, value, value capacity), the key and the value.
	entryHeaderBytes = 6
	maxEntryKeyBytes = 1<<16 - 1
)

// A rowTable maps keys to values and evicts the oldest entries. It holds no pointer per entry, and a
// lookup reads one cache line of the index before the entry itself (journal/row-cache.md). Values
// must be shorter than 64 KiB, and a key above maxEntryKeyBytes is never stored.
type rowTable struct {
	segments []rowTableSegment
	// sets has the index of each segment in turn. A slot is written under the segment's mutex, and prefetches read it without.
	sets [][slotsPerSet]atomic.Uint64
	// ringBytes and setCount are the sizes of each segment.
	ringBytes, setCount int
}

// A rowTableSegment appends its entries to a ring, which grows to its full size before it first wraps.
//
// Invariants: a key has at most one slot, and no entry spans the end of the ring.
type rowTableSegment struct {
	mutex sync.Mutex
	ring  []byte
	// publishedRing is ring, for prefetches.
	publishedRing atomic.Pointer[[]byte]
	// endPosition counts the bytes ever appended. An entry is intact if it starts within ringBytes of it.
	endPosition uint64
	// The padding makes a segment one cache line.
	_ [16]byte
}

func newRowTable(capacityBytes int) *rowTable {
	segmentCount := min(max(capacityBytes/minRowSegmentBytes, 1), maxRowSegments)
	const slotBytes = 8
	setCount := max(capacityBytes/segmentCount, minRowSegmentBytes) / (slotsPerSet * (ringBytesPerSlot + slotBytes))
	return &rowTable{
		segments: make([]rowTableSegment, segmentCount), sets: make([][slotsPerSet]atomic.Uint64, segmentCount*setCount),
		setCount: setCount, ringBytes: setCount * slotsPerSet * ringBytesPerSlot,
	}
}

func (t *rowTable) getSegmentIndex(hash uint64) int {
	return int(uint16(hash>>32)) * len(t.segments) >> 16
}

func (t *rowTable) getSet(hash uint64) *[slotsPerSet]atomic.Uint64 {
	return &t.sets[t.getSegmentIndex(hash)*t.setCount+int(uint64(uint32(hash))*uint64(t.setCount)>>32)]
}

func hasTag(slot, hash uint64) bool {
	return (slot^hash)>>positionBits == 0 && slot != 0
}

func (t *rowTable) prefetchIndex(hash uint64) {
	prefetch(t.getSet(hash))
}

func (t *rowTable) prefetchEntry(hash uint64) {
	segment, set := &t.segments[t.getSegmentIndex(hash)], t.getSet(hash)
	for index := range set {
		if slot := set[index].Load(); hasTag(slot, hash) {
			// A ring is published before any slot refers to its new part.
			prefetchEntry((*segment.publishedRing.Load())[slot&positionMask%uint64(t.ringBytes):])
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
		entry = segment.ring[position%uint64(t.ringBytes):]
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

func (t *rowTable) removeKey(key []byte, hash uint64) {
	segment, slot, _ := t.lockEntry(key, hash)
	defer segment.mutex.Unlock()
	if slot != nil {
		slot.Store(0)
	}
}

// setValue stores header followed by body. It adds a missing key only if mayAdd is set.
func (t *rowTable) setValue(key []byte, hash uint64, header, body []byte, mayAdd bool) {
	valueBytes := len(header) + len(body)
	segment, slot, entry := t.lockEntry(key, hash)
	defer segment.mutex.Unlock()
	if slot == nil && (!mayAdd || len(key) > maxEntryKeyBytes) {
		return
	}
	if slot == nil || valueBytes > int(binary.LittleEndian.Uint16(entry[4:])) {
		if slot == nil {
			slot = t.findOldestSlot(hash)
		}
		var position uint64
		position, entry = t.allocateEntry(t.getSegmentIndex(hash), entryHeaderBytes+len(key)+valueBytes)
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

func (t *rowTable) allocateEntry(segmentIndex, sizeBytes int) (position uint64, entry []byte) {
	segment := &t.segments[segmentIndex]
	if segment.endPosition > positionMask-2*uint64(t.ringBytes) {
		for index := range t.setCount * slotsPerSet {
			t.sets[segmentIndex*t.setCount+index/slotsPerSet][index%slotsPerSet].Store(0)
		}
		segment.endPosition = 0
	}
	// Position 0 is unused, so that no slot in use is 0.
	position = max(segment.endPosition, 1)
	offset := int(position % uint64(t.ringBytes))
	if offset+sizeBytes > t.ringBytes {
		position, offset = position+uint64(t.ringBytes-offset), 0
	}
	if offset+sizeBytes > len(segment.ring) {
		grown := make([]byte, min(4*(offset+sizeBytes), t.ringBytes))
		copy(grown, segment.ring)
		segment.ring = grown
		segment.publishedRing.Store(&grown)
	}
	segment.endPosition = position + uint64(sizeBytes)
	return position, segment.ring[offset:]
}
