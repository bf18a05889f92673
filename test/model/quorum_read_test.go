package model

// quorumReads is a replica's state for quorum reads. It stays zero unless scope.hasQuorumReads is set.
// Every write is to one key.
type quorumReads struct {
	// leaderApplied is the highest index that a leader is known to have applied. A leader applies at each
	// heartbeat, so its appends can carry a commit index that it has not applied.
	leaderApplied uint8
	// restartLength is the length of the log at the last restart. Only forgetTouchesAtRestart sets it.
	restartLength uint8
}

// evidence is what a replica would answer to a gateway. The zero value is no answer.
type evidence struct {
	configIndex, touchIndex, dataIndex uint8
}

// applyAtLeader runs before a heartbeat.
func (s *system) applyAtLeader(id uint8) {
	if r := &s.replicas[id]; s.scope.hasQuorumReads && r.isServing() {
		r.leaderApplied = r.commit
	}
}

func (s *system) sampleEvidence(id uint8) (sample evidence) {
	r := &s.replicas[id]
	current := r.getCommitted()
	switch {
	case r.isRemoved() || r.role == roleRecovering || current.index == 0:
		return sample
	case r.floor != 0 && !s.hasMutation(witnessReadBelowFloor):
		return sample
	case (!current.getVoters().has(id) || current.isJoint()) && !s.hasMutation(witnessReadWithoutQuorum):
		return sample
	}
	sample.configIndex, sample.dataIndex = uint8(current.index), min(r.commit, r.leaderApplied)
	if s.hasMutation(serveBeforeLeaderApplies) && r.role != roleLeader {
		sample.dataIndex = r.commit
	}
	lastIndex := r.length
	if s.hasMutation(touchOnlyWhenApplied) {
		lastIndex = r.commit
	}
	for index := lastIndex; index > r.restartLength && sample.touchIndex == 0; index-- {
		if r.entries[index].isWrite() || r.entries[index].isConfiguration() && !s.hasMutation(ignoreConfigurations) {
			sample.touchIndex = index
		}
	}
	return sample
}

// checkQuorumReads starts a read whenever a write commits, and lets each replica answer it at any later
// moment. An answer that lacks the write is kept, so two of them need not be of one moment.
func (s *system) checkQuorumReads(lastWrite uint8) {
	if s.readWrite != lastWrite {
		s.readWrite, s.staleEvidence = lastWrite, [maxNodeCount]evidence{}
	}
	var samples [maxNodeCount]evidence
	for id := range s.scope.nodeCount {
		// An answer with a touch index at or above the write proves only data that has the write.
		if samples[id] = s.sampleEvidence(id); samples[id].configIndex != 0 && samples[id].touchIndex < lastWrite {
			s.staleEvidence[id] = evidence{configIndex: samples[id].configIndex, touchIndex: samples[id].touchIndex}
		}
	}
	for first := range s.scope.nodeCount {
		for second := range first {
			// A gateway's snapshot may be of any earlier index, so two such answers prove some stale data.
			if s.arePair(s.staleEvidence[first], s.staleEvidence[second]) {
				s.violations |= freshRead
			}
		}
		if sample := samples[first]; sample.configIndex != 0 && sample.dataIndex >= max(sample.touchIndex, lastWrite) {
			s.checkLeadersHaveApplied(lastWrite)
		}
	}
}

func (s *system) arePair(first, second evidence) bool {
	return first.configIndex != 0 && second.configIndex != 0 && (first.configIndex == second.configIndex || s.hasMutation(ignoreConfigurations))
}

// checkLeadersHaveApplied runs when a replica may serve the write at index. A leader that has committed
// and not applied it could then answer a later read without it. checkReads covers the other leaders.
func (s *system) checkLeadersHaveApplied(index uint8) {
	for id := range s.scope.nodeCount {
		leader := &s.replicas[id]
		// A leader serves once it has applied an entry of its term.
		if leader.role != roleLeader || leader.entries[leader.leaderApplied].getTerm() != leader.term || leader.leaderApplied >= index {
			continue
		}
		var confirmers nodeSet
		for other := range s.scope.nodeCount {
			if r := &s.replicas[other]; !r.isRemoved() && r.role != roleRecovering && r.term != 0 && r.term <= leader.term {
				confirmers |= 1 << other
			}
		}
		if leader.getCommitted().hasQuorum(confirmers) {
			s.violations |= freshRead
		}
	}
}
