package raftlog

import (
	"math"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"
)

// maxIdleBufferBytes bounds the buffer that a group keeps for reuse after a burst.
const maxIdleBufferBytes = 16 << 20

// group is everything that one group commit makes durable. Records are encoded and get their
// position when they are queued.
type group struct {
	buffer    []byte
	chunks    []chunk
	callbacks []func()
	cached    []cacheReference
}

// chunk is the part of a group's buffer that belongs to one segment.
type chunk struct {
	segment    *segment
	offset     int64
	start, end int
}

func (g *group) reset() {
	if cap(g.buffer) > maxIdleBufferBytes {
		g.buffer = nil
	}
	clear(g.chunks)
	clear(g.callbacks)
	clear(g.cached)
	*g = group{g.buffer[:0], g.chunks[:0], g.callbacks[:0], g.cached[:0]}
}

// queueRecordLocked returns the record's position, or unwritten if the store has stopped.
func (s *Store) queueRecordLocked(r record, entries []*raftpb.Entry) position {
	if s.stopped {
		return unwritten
	}
	if s.tailOffset >= s.options.SegmentBytes {
		s.startSegmentLocked()
	}
	return s.encodeRecordLocked(r, entries)
}

func (s *Store) queueCallbackLocked(callback func()) {
	if callback != nil && !s.stopped {
		s.pending.callbacks = append(s.pending.callbacks, callback)
		notify(s.wakeWriter)
	}
}

func (s *Store) encodeRecordLocked(r record, entries []*raftpb.Entry) position {
	tail := s.segments[len(s.segments)-1]
	p := makePosition(tail.sequence, s.tailOffset)
	s.extendPendingLocked(appendFrame(s.pending.buffer, tail.salt, s.tailOffset, r, entries))
	return p
}

// extendPendingLocked assigns the bytes that buffer adds to the pending buffer to the last segment.
func (s *Store) extendPendingLocked(buffer []byte) {
	g, tail := s.pending, s.segments[len(s.segments)-1]
	if len(g.chunks) == 0 || g.chunks[len(g.chunks)-1].segment != tail {
		g.chunks = append(g.chunks, chunk{segment: tail, offset: s.tailOffset, start: len(g.buffer)})
		notify(s.wakeWriter)
	}
	addedBytes := int64(len(buffer) - len(g.buffer))
	g.buffer = buffer
	g.chunks[len(g.chunks)-1].end = len(buffer)
	s.tailOffset += addedBytes
	s.acceptedBytes.Add(addedBytes)
}

// startSegmentLocked queues the header and the checkpoint of a new segment.
func (s *Store) startSegmentLocked() {
	// The salt is not zero, so zero fill is never a frame.
	header := segmentHeader{sequence: 1, salt: 1 + rand.Uint32N(math.MaxUint32)}
	if len(s.segments) > 0 {
		previous := s.segments[len(s.segments)-1]
		header.sequence, header.previousSalt, header.previousEnd = previous.sequence+1, previous.salt, uint32(s.tailOffset)
	}
	s.segments, s.tailOffset = append(s.segments, &segment{segmentHeader: header}), 0
	s.extendPendingLocked(appendSegmentHeader(s.pending.buffer, formatVersion, header))
	for _, l := range s.listLogsLocked() {
		s.encodeRecordLocked(l.makeRecord(kindAppend, l.checkpoint.state, l.checkpoint.last), nil)
	}
}

// waitForDurability returns once every record queued before the call is durable.
func (s *Store) waitForDurability() error {
	durable := make(chan struct{})
	s.mutex.Lock()
	s.queueCallbackLocked(func() { close(durable) })
	s.mutex.Unlock()
	select {
	case <-durable:
		return nil
	case <-s.writerDone:
		return ErrClosed
	}
}
