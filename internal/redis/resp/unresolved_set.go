package resp

import (
	"bytes"
	"sync/atomic"
)

const (
	// maxUnresolvedBytes bounds the unresolved writes of all connections. Past it, a connection with more than
	// unchargedUnresolvedBytes resolves them before any command.
	maxUnresolvedBytes       = 16 << 20
	unchargedUnresolvedBytes = 16 << 10
	// unresolvedOverheadBytes is the slot of a write in a map that has just grown.
	unresolvedOverheadBytes = 96
	// maxSegmentBytesWhenFull bounds a connection's running segments at maxUnresolvedBytes, since all their writes may become unresolved.
	maxSegmentBytesWhenFull = 256 << 10
)

// unresolvedMemory counts the unresolved writes of all sequences of one connection. It is safe for concurrent use.
type unresolvedMemory struct {
	serverBytes     *atomic.Int64
	connectionBytes atomic.Int64
	// segmentBytes is the size of the connection's running segments.
	segmentBytes atomic.Int64
}

func (m *unresolvedMemory) addBytes(sizeBytes int) {
	m.connectionBytes.Add(int64(sizeBytes))
	m.serverBytes.Add(int64(sizeBytes))
}

// releaseAll requires that the connection runs no further command.
func (m *unresolvedMemory) releaseAll() { m.serverBytes.Add(-m.connectionBytes.Swap(0)) }

func (m *unresolvedMemory) isServerFull() bool { return m.serverBytes.Load() > maxUnresolvedBytes }

// isExceeded reports whether the connection must resolve writes before it may send others.
func (m *unresolvedMemory) isExceeded() bool {
	return m.connectionBytes.Load() > unchargedUnresolvedBytes && m.isServerFull()
}

// isOverLimit reports whether the sets of a connection that have writeCount writes must be resolved before any command.
func (m *unresolvedMemory) isOverLimit(writeCount int) bool {
	return writeCount > maxUnresolvedWrites || writeCount > 0 && m.isExceeded()
}

func (m *unresolvedMemory) allowsSegment(sizeBytes int64) bool {
	return !m.isServerFull() || m.segmentBytes.Load()+sizeBytes <= maxSegmentBytesWhenFull
}

// An unresolvedSet has the writes of one sequence whose outcome is unknown.
type unresolvedSet struct {
	memory *unresolvedMemory
	// requestIDs is keyed by partition key. It is nil when empty, because a map keeps its largest size.
	requestIDs map[string][]byte
	slotCount  int
}

func (s *unresolvedSet) addWrite(partitionKey, requestID []byte) {
	if s.deleteWrite(partitionKey); s.requestIDs == nil {
		s.requestIDs = map[string][]byte{}
	}
	s.requestIDs[string(partitionKey)] = bytes.Clone(requestID)
	slotCount := max(s.slotCount, len(s.requestIDs))
	s.memory.addBytes(len(partitionKey) + len(requestID) + (slotCount-s.slotCount)*unresolvedOverheadBytes)
	s.slotCount = slotCount
}

func (s *unresolvedSet) deleteWrite(partitionKey []byte) {
	requestID, found := s.requestIDs[string(partitionKey)]
	if !found {
		return
	}
	delete(s.requestIDs, string(partitionKey))
	sizeBytes := len(partitionKey) + len(requestID)
	if len(s.requestIDs) == 0 {
		sizeBytes += s.slotCount * unresolvedOverheadBytes
		s.requestIDs, s.slotCount = nil, 0
	}
	s.memory.addBytes(-sizeBytes)
}
