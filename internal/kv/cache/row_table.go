package cache

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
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
	// ringBytes and setCount are the sizes of each segment.
	ringBytes, setCount int
}

// A rowTableSegment appends its entries to a ring, which grows to its full size before it first wraps.
//
// Invariants: a key has at most one slot, and no entry spans the end of the ring.
type rowTableSegment struct {
	mutex sync.Mutex
	sets  [][slotsPerSet]uint64
	ring  []byte
	// endPosition counts the bytes ever appended. An entry is intact if it starts within ringBytes of it.
	endPosition uint64
}

func newRowTable(capacityBytes int) *rowTable {
	segmentCount := min(max(capacityBytes/minRowSegmentBytes, 1), maxRowSegments)
	const slotBytes = 8
	setCount := max(capacityBytes/segmentCount, minRowSegmentBytes) / (slotsPerSet * (ringBytesPerSlot + slotBytes))
	return &rowTable{segments: make([]rowTableSegment, segmentCount), setCount: setCount, ringBytes: setCount * slotsPerSet * ringBytesPerSlot}
}

// lockEntry locks the segment of key, and returns it with the key's slot and entry, which may be nil.
func (t *rowTable) lockEntry(key []byte, hash uint64) (segment *rowTableSegment, slot *uint64, entry []byte) {
	segment = &t.segments[uint64(uint16(hash>>32))*uint64(len(t.segments))>>16]
	segment.mutex.Lock()
	if segment.sets == nil {
		return segment, nil, nil
	}
	set := segment.getSet(hash)
	for index, candidate := range set {
		position := candidate & positionMask
		if candidate == 0 || (candidate^hash)>>positionBits != 0 || segment.endPosition-position > uint64(t.ringBytes) {
			continue
		}
		entry = segment.ring[position%uint64(t.ringBytes):]
		if bytes.Equal(entry[entryHeaderBytes:][:binary.LittleEndian.Uint16(entry)], key) {
			return segment, &set[index], entry
		}
	}
	return segment, nil, nil
}

func (s *rowTableSegment) getSet(hash uint64) *[slotsPerSet]uint64 {
	return &s.sets[uint64(uint32(hash))*uint64(len(s.sets))>>32]
}

// appendValue appends the value of key to buffer.
func (t *rowTable) appendValue(buffer, key []byte) (extended []byte, found bool) {
	segment, slot, entry := t.lockEntry(key, xxhash.Sum64(key))
	defer segment.mutex.Unlock()
	if slot == nil {
		return buffer, false
	}
	return append(buffer, entry[entryHeaderBytes+len(key):][:binary.LittleEndian.Uint16(entry[2:])]...), true
}

func (t *rowTable) removeKey(key []byte) {
	segment, slot, _ := t.lockEntry(key, xxhash.Sum64(key))
	defer segment.mutex.Unlock()
	if slot != nil {
		*slot = 0
	}
}

// setValue stores header followed by body. It adds a missing key only if mayAdd is set.
func (t *rowTable) setValue(key, header, body []byte, mayAdd bool) {
	hash, valueBytes := xxhash.Sum64(key), len(header)+len(body)
	segment, slot, entry := t.lockEntry(key, hash)
	defer segment.mutex.Unlock()
	if slot == nil && (!mayAdd || len(key) > maxEntryKeyBytes) {
		return
	}
	if slot == nil || valueBytes > int(binary.LittleEndian.Uint16(entry[4:])) {
		if slot == nil {
			slot = t.findOldestSlot(segment, hash)
		}
		var position uint64
		position, entry = t.allocateEntry(segment, entryHeaderBytes+len(key)+valueBytes)
		*slot = hash&^positionMask | position
		binary.LittleEndian.PutUint16(entry, uint16(len(key)))
		binary.LittleEndian.PutUint16(entry[4:], uint16(valueBytes))
		copy(entry[entryHeaderBytes:], key)
	}
	binary.LittleEndian.PutUint16(entry[2:], uint16(valueBytes))
	value := entry[entryHeaderBytes+len(key):]
	copy(value[copy(value, header):], body)
}

func (t *rowTable) findOldestSlot(segment *rowTableSegment, hash uint64) *uint64 {
	if segment.sets == nil {
		segment.sets = make([][slotsPerSet]uint64, t.setCount)
	}
	set := segment.getSet(hash)
	oldest := &set[0]
	for index := range set {
		if set[index]&positionMask < *oldest&positionMask {
			oldest = &set[index]
		}
	}
	return oldest
}

func (t *rowTable) allocateEntry(segment *rowTableSegment, sizeBytes int) (position uint64, entry []byte) {
	if segment.endPosition > positionMask-2*uint64(t.ringBytes) {
		clear(segment.sets)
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
	}
	segment.endPosition = position + uint64(sizeBytes)
	return position, segment.ring[offset:]
}
