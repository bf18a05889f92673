package model

import "testing"

// host says where a restarted process runs.
type host uint8

const (
	// hostRebooted has lost its memory, and with it the witness.
	hostRebooted host = iota
	hostSameBoot
	// hostElsewhere neither reads nor writes the witness, which stays in the first host's memory. It
	// also stands for a release without witnesses.
	hostElsewhere
)

var hostNames = [...]string{"", " same-boot", " elsewhere"}

// witness is the memory of a node's host. It outlasts processes and rollbacks of the disk.
type witness struct {
	// committed is an entry that the replica committed as a leader before it had synced it, or 0.
	position, committed position
	term                uint8
	// writtenIn is the generation that wrote position and term, or 0 if they are invalid.
	writtenIn uint8
	// id differs for each boot. generation counts the processes that have opened the witness.
	id, generation uint8
}

// sighting is a process's record of a peer: every process of the peer that it has heard from since
// the one with generation had the witness with witnessID.
type sighting struct {
	witnessID, generation uint8
}

func (s *system) initializeWitnesses() {
	for id := range s.scope.nodeCount {
		s.witnesses[id] = witness{id: 1, generation: 1}
	}
	for id := range s.scope.nodeCount {
		s.writeWitness(id)
		for other := range s.scope.nodeCount {
			s.recordSighting(id, other)
		}
	}
}

func (s *system) getLastHost() host {
	if s.scope.hasWitnesses {
		return hostElsewhere
	}
	return hostRebooted
}

func (s *system) openWitness(id uint8, where host) {
	switch w := &s.witnesses[id]; {
	case !s.scope.hasWitnesses:
	case where == hostRebooted:
		*w = witness{id: w.id + 1, generation: 1}
	case where == hostSameBoot:
		w.generation++
	default:
		s.replicas[id].isElsewhere = true
	}
}

// writeWitness precedes each vote and acknowledgement, and follows the sync.
func (s *system) writeWitness(id uint8) {
	r, w := &s.replicas[id], &s.witnesses[id]
	if !s.scope.hasWitnesses || r.isElsewhere {
		return
	}
	w.position, w.committed, w.term, w.writtenIn = 0, 0, 0, 0
	if r.floor <= r.witnessedFloor || s.hasMutation(witnessBelowFloor) {
		w.position, w.term, w.writtenIn = r.getPosition(r.length), r.term, w.generation
		if !s.hasMutation(forgetWitnessedCommit) {
			w.committed = r.witnessedFloor
		}
	}
}

// witnessCommit covers an entry that two followers commit before the leader has synced it.
func (s *system) witnessCommit(id, index uint8) {
	r, w := &s.replicas[id], &s.witnesses[id]
	if s.scope.hasWitnesses && !r.isElsewhere && r.getPosition(index) > w.position && !s.hasMutation(skipWitnessOfCommit) {
		w.committed = r.getPosition(index)
	}
}

// recordSighting stands for the heartbeat that precedes every accepted message.
func (s *system) recordSighting(observerID, peerID uint8) {
	seen, w := &s.replicas[observerID].sightings[peerID], &s.witnesses[peerID]
	switch {
	case s.replicas[peerID].isElsewhere:
		if !s.hasMutation(ignoreOtherHosts) {
			*seen = sighting{}
		}
	case seen.witnessID != w.id:
		*seen = sighting{w.id, w.generation}
	}
}

// isDiskWitnessed reports whether the recovering replica has every promise of its earlier incarnations.
func (s *system) isDiskWitnessed(id uint8, committed descriptor) bool {
	r, w := &s.replicas[id], &s.witnesses[id]
	if r.isElsewhere || w.writtenIn == 0 {
		return false
	}
	index := uint8(w.position)
	hasEntry := index <= r.length && r.getPosition(index) == w.position
	if !hasEntry && !s.hasMutation(ignoreWitnessedEntry) || r.term < w.term && !s.hasMutation(ignoreWitnessedTerm) {
		return false
	}
	isWitnessed := committed.index <= uint16(index) && (committed == r.getCommitted() || committed == r.getPending()) ||
		committed.index <= uint16(uint8(w.committed))
	if !isWitnessed && !s.hasMutation(ignoreWitnessedDescriptor) {
		return false
	}
	var confirmers nodeSet
	for other, answer := range r.answers {
		if uint8(other) != id && answer.witnessGeneration != 0 && answer.witnessGeneration <= uint16(w.writtenIn) {
			confirmers |= 1 << other
		}
	}
	isConfirmed := func(configuration descriptor) bool {
		voters := configuration.allVoters()
		return voters.has(id) && voters&confirmers != 0 && !configuration.hasQuorum(^r.responders)
	}
	for _, answer := range r.answers {
		if answer.pending.index > committed.index && !isConfirmed(answer.pending) {
			return false
		}
	}
	return isConfirmed(committed)
}

func TestOnlyCurrentDiskRecoversFromOneAnswer(t *testing.T) {
	const write = "n0 write\nn0 append n1 last_index=2\n"
	for trace, expected := range map[string]role{
		write + "n1 restart same-boot\n":                                          roleFollower,
		write + "n1 restart same-boot\nn1 restart same-boot\n":                    roleFollower,
		write + "n1 restart\n":                                                    roleRecovering,
		write + "n1 restart elsewhere\n":                                          roleRecovering,
		"n1 back-up\n" + write + "n1 restore-backup same-boot\n":                  roleRecovering,
		write + "n1 restart elsewhere\nn1 query-floor n2\nn1 restart same-boot\n": roleRecovering,
	} {
		bounds := newWalkScope(3, singleLoss, allProperties, 0)
		bounds.hasWitnesses = true
		s := newSystem(&bounds)
		for _, step := range parseTrace(t, &bounds, trace+"n1 query-floor n2") {
			s.applyAction(step)
		}
		if actual := s.replicas[1].role; actual != expected {
			t.Errorf("role=%d, expected %d, after one answer and:\n%s", actual, expected, trace)
		}
	}
}
