package gatewaycache

import "math/bits"

const (
	maxNodeCount    = 4
	maxGatewayCount = 2
	maxKeyCount     = 2
	maxRecordCount  = 6
	maxWriteCount   = 3
	maxTermCount    = 3
	maxWriterCount  = 2
)

// nodeDomains places nodes 2 and 3 in one zone. The shards have the voters {0,1,2} and {0,1,3}, so
// every two nodes of different zones share a shard.
var nodeDomains = [maxNodeCount]uint8{0, 1, 2, 2}

type recordKind uint8

const (
	recordInvalidation recordKind = iota + 1
	recordMembership
	recordValue
)

type record struct {
	kind recordKind
	// mask has keys, or members if kind is recordMembership.
	mask    uint8
	version uint8
}

type writerPhase uint8

const (
	writerIdle writerPhase = iota
	writerMarked
	writerRecorded
	// writerReady means that the write is queued or proposed.
	writerReady
	writerApplied
	writerPublishing
)

type writer struct {
	phase                                writerPhase
	keyMask, term, recordIndex, version  uint8
	hasMark, isInvalidated, isWithdrawal bool
}

type fillPhase uint8

const (
	fillIdle fillPhase = iota
	fillSent
	fillFirstStepDone
	fillAnswered
)

type fill struct {
	phase fillPhase
	// term is the lowest term that a follower can confirm, and after fillSent that of the answering leader.
	key, term, version uint8
}

type read struct {
	isStarted                                               bool
	startVersion, startPosition, nodeMask, requiredPosition uint8
	// earlyKeyMask has the keys that have been cached without interruption since the read started.
	earlyKeyMask uint8
}

type gateway struct {
	position uint8
	// cache has 1 + the version of each key, or 0.
	cache [maxKeyCount]uint8
	fill  fill
	read  read
}

type leader struct {
	versions  [maxKeyCount]uint8
	isGranted bool
}

// state has only fields of one byte, so it has no padding and its memory can be hashed.
type state struct {
	records                                        [maxRecordCount]record
	recordCount, committedCount, inheritedPosition uint8
	nodePositions, acknowledgedPositions           [maxNodeCount]uint8
	leaders                                        [maxTermCount]leader
	term                                           uint8
	writers                                        [maxWriterCount]writer
	gateways                                       [maxGatewayCount]gateway
	// writtenMasks has the keys of the write with each version.
	writtenMasks [maxWriteCount + 1]uint8
	lastVersion  uint8
	remaining    budget
}

type budget struct {
	writes, grants, withdrawals, homeElections, logElections   uint8
	nodeRestarts, gatewayRestarts, membershipChanges, gapCount uint8
}

type scope struct {
	name                                           string
	nodeCount, gatewayCount, keyCount, writerCount int
	maxRecordCount                                 uint8
	initialMembers                                 uint8
	budget                                         budget
	startsWithoutGrant, publishesValues            bool
	// hasSeparateSamples turns off both reductions. The first is that both nodes sample their positions when the
	// read starts, because a later sample only requires more records. The second is usesSymmetry.
	hasSeparateSamples bool
}

// usesSymmetry reports whether the nodes are interchangeable. Their positions then stay sorted, and a read asks the two lowest.
func (s *scope) usesSymmetry() bool {
	return !s.hasSeparateSamples && s.nodeCount == 3 && s.budget.membershipChanges == 0 && s.budget.nodeRestarts == 0
}

type model struct {
	scope
	mutation mutation
}

type emitter func(next *state, action string, first, second int)

func (m *model) buildInitialState() (initial state) {
	initial.remaining = m.budget
	initial.leaders[0].isGranted = !m.startsWithoutGrant
	return initial
}

func (m *model) getMembers(s *state, position uint8) uint8 {
	for index := min(position, s.recordCount); index > 0; index-- {
		if s.records[index-1].kind == recordMembership {
			return s.records[index-1].mask
		}
	}
	return m.initialMembers
}

// containsPair reports whether nodeMask has two nodes of different domains.
func containsPair(nodeMask uint8) bool {
	domainMask := uint8(0)
	for node, domain := range nodeDomains {
		domainMask |= (nodeMask >> node & 1) << domain
	}
	return bits.OnesCount8(domainMask) >= 2
}

func (m *model) isAcknowledged(s *state, index uint8) bool {
	members := m.getMembers(s, index-1)
	if m.mutation == useNewMembership {
		members = m.getMembers(s, index)
	}
	var lagging uint8
	for node := range m.nodeCount {
		if s.acknowledgedPositions[node] < index {
			lagging |= 1 << node
		}
	}
	return !containsPair(lagging & members)
}

func (m *model) isEffective(s *state, index uint8) bool {
	switch {
	case index > s.committedCount:
		return false
	case m.mutation == skipEffectiveWait:
		return true
	case m.mutation == skipPredecessors:
		return m.isAcknowledged(s, index)
	}
	for earlier := s.inheritedPosition + 1; earlier <= index; earlier++ {
		if !m.isAcknowledged(s, earlier) {
			return false
		}
	}
	return true
}

func (m *model) appendRecord(s *state, added record) {
	s.records[s.recordCount] = added
	s.recordCount++
	if m.mutation != pushUncommittedRecords {
		s.committedCount = s.recordCount
	}
}

func isMarked(s *state, term, keyMask uint8, excludedWriter int) bool {
	for id := range s.writers {
		if w := &s.writers[id]; id != excludedWriter && w.hasMark && w.term == term && w.keyMask&keyMask != 0 {
			return true
		}
	}
	return false
}

// commitWrite applies w to target, and reports false if the state machine refuses it.
func (m *model) commitWrite(s *state, w *writer, target *leader) bool {
	switch {
	case w.isWithdrawal:
		target.isGranted = false
	case target.isGranted && !w.isInvalidated && m.mutation != skipStateMachineCheck:
		return false
	default:
		s.lastVersion++
		s.writtenMasks[s.lastVersion] = w.keyMask
		for key := range m.keyCount {
			if w.keyMask>>key&1 != 0 {
				target.versions[key] = s.lastVersion
			}
		}
	}
	return true
}

func (m *model) expandState(s *state, emit emitter) {
	m.expandLog(s, emit)
	m.expandHome(s, emit)
	for id := range m.writerCount {
		m.expandWriter(s, id, emit)
	}
	for id := range m.gatewayCount {
		m.expandGateway(s, id, emit)
		m.expandFill(s, id, emit)
		m.expandRead(s, id, emit)
	}
}

// next is the scratch successor. An emitter copies it.
var next state
