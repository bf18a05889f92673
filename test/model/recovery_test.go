package model

func (s *system) mayRollBack(id uint8) bool {
	for other := range s.scope.nodeCount {
		if other != id && s.replicas[other].hasLoss && s.scope.faults == singleLoss {
			return false
		}
	}
	return true
}

func (s *system) restartNode(id uint8, disk durableState, isRollback bool) {
	r := &s.replicas[id]
	*r = replica{durableState: disk, disk: disk, hasLoss: (r.hasLoss || isRollback) && !disk.isRemoved()}
	if !disk.isRemoved() && !s.hasMutation(skipRecovery) {
		r.role = roleRecovering
	}
	if s.hasMutation(forgetTouchesAtRestart) {
		r.restartLength = r.length
	}
	// The new process accepts only its peers' current incarnations.
	s.dropDelayed(func(m *message) bool { return m.to == id && m.hasOldSender && s.isFenced(m) })
	for index := range s.delayed {
		m := &s.delayed[index]
		m.isOvertaken = m.isOvertaken && m.to != id
		if m.kind != messageNone && m.from == id {
			m.hasOldSender = true
			m.hasReusedIncarnation = m.hasReusedIncarnation || isRollback && s.hasMutation(countIncarnations)
		}
	}
	s.replaceNonce(id)
}

func (s *system) replaceNonce(id uint8) {
	for index := range s.delayed {
		if m := &s.delayed[index]; m.kind == messageFloorQuery && m.from == id || m.kind == messageFloorAnswer && m.to == id {
			m.hasOldNonce = true
		}
	}
}

func (s *system) mayRefreshFloor(id uint8) bool {
	return s.replicas[id].floor != 0 && !s.hasMutation(skipFloorRefresh)
}

// refreshFloor starts recovery again in the same incarnation. The implementation does so only after
// a timeout without a leader.
func (s *system) refreshFloor(id uint8) {
	r := &s.replicas[id]
	r.setRole(roleRecovering)
	r.floor, r.witnessedFloor, r.isRefreshing = 0, 0, true
	s.replaceNonce(id)
}

func (r *replica) clearReachedFloor() {
	if r.getPosition(r.length) >= r.floor {
		r.floor, r.committedFloor, r.witnessedFloor, r.hasLoss = 0, 0, 0, false
	}
}

func (s *system) destroyIfRemoved(id uint8, proof descriptor) {
	r := &s.replicas[id]
	if r.isRemoved() || !proof.provesRemoval(id) {
		return
	}
	r.setRole(roleFollower)
	r.truncateAfter(r.commit)
	r.tombstone, r.floor, r.committedFloor, r.witnessedFloor, r.hasLoss = proof, 0, 0, 0, false
	r.disk = r.durableState
}

// receiveMessage returns the response, whose kind may be messageNone.
func (s *system) receiveMessage(m *message) (response message) {
	r := &s.replicas[m.to]
	if !m.hasOldSender {
		s.recordSighting(m.to, m.from)
	}
	switch {
	case r.isRemoved():
		if m.kind == messageFloorQuery && !s.hasMutation(skipTombstoneAnswer) {
			response = message{kind: messageFloorAnswer, answer: s.buildFloorAnswer(m.to), hasOldNonce: m.hasOldNonce}
		}
	case m.kind == messageRemovalProof:
		s.destroyIfRemoved(m.to, m.answer.committed)
	case m.kind == messageFloorAnswer:
		s.receiveFloorAnswer(m)
	case r.getCommitted().provesRemoval(m.from):
		response = message{kind: messageRemovalProof, answer: floorAnswer{committed: r.getCommitted()}}
	case m.kind == messageFloorQuery:
		if r.role == roleRecovering && s.hasMutation(skipRecoveringAnswer) {
			break
		}
		response = message{kind: messageFloorAnswer, answer: s.buildFloorAnswer(m.to), hasOldNonce: m.hasOldNonce}
		response.answer.witnessGeneration = uint16(r.sightings[m.from].generation)
		if !s.hasMutation(answerBeforeSync | answerFromDisk) {
			s.syncDisk(m.to)
		}
	case r.role != roleRecovering:
		response = s.receiveRaftMessage(m)
	}
	response.from, response.to = m.to, m.from
	return response
}

func (s *system) buildFloorAnswer(id uint8) floorAnswer {
	r := &s.replicas[id]
	source := &r.durableState
	if s.hasMutation(answerFromDisk) {
		source = &r.disk
	}
	answer := floorAnswer{
		committed: source.getCommitted(), pending: source.getPending(), term: uint16(source.term),
		logFloor: source.getPosition(source.length), committedFloor: max(source.getPosition(source.commit), r.committedFloor),
	}
	answer.floor = answer.logFloor
	if r.isRemoved() {
		answer.committed = r.tombstone
	}
	if !s.hasMutation(omitOwnFloor) {
		answer.floor = max(answer.floor, r.floor)
	}
	return answer
}

// needsCommitIndex reports whether the replica asks its peers if its pending configuration is committed.
func (s *system) needsCommitIndex(id uint8) bool {
	r := &s.replicas[id]
	return r.role <= roleCandidate && r.getPending().index != 0 && !s.hasMutation(skipCommitQuery)
}

func (s *system) receiveFloorAnswer(m *message) {
	r := &s.replicas[m.to]
	s.destroyIfRemoved(m.to, m.answer.committed)
	if index := uint8(m.answer.committedFloor); s.needsCommitIndex(m.to) && index > r.commit && r.getPosition(index) == m.answer.committedFloor {
		r.setRole(roleFollower)
		s.commitEntries(m.to, index)
		s.syncDisk(m.to)
	}
	if r.role != roleRecovering || m.hasOldNonce && !s.hasMutation(skipNonce) {
		return
	}
	answer := m.answer
	if r.isRefreshing {
		answer.floor = answer.logFloor
	}
	answer.logFloor = 0
	if s.hasMutation(omitDescriptors) && r.commit > 0 {
		answer.committed, answer.pending = descriptor{}, descriptor{}
	}
	r.answers[m.from], r.answers[m.to] = answer, s.buildFloorAnswer(m.to)
	r.responders |= 1<<m.from | 1<<m.to
	s.finishRecoveryIfCovered(m.to)
}

func (s *system) isCovered(id uint8, configuration descriptor) bool {
	answered := s.replicas[id].responders
	switch {
	case !configuration.allVoters().has(id):
		return configuration.hasQuorum(answered)
	case s.hasMutation(askIntersectingVoters):
		return !configuration.hasQuorum(^answered | 1<<id)
	default:
		return configuration.allVoters()&^answered == 0
	}
}

func (s *system) finishRecoveryIfCovered(id uint8) {
	r := &s.replicas[id]
	var committed descriptor
	for _, answer := range r.answers {
		if answer.committed.index > committed.index {
			committed = answer.committed
		}
	}
	if committed.index == 0 {
		return
	}
	var witnessedFloor position
	if s.isDiskWitnessed(id, committed) {
		// The floor is what the replica committed as a leader. The terms still count, because the others' votes can have
		// elected it before its own vote was synced.
		witnessedFloor = s.witnesses[id].committed
		for other, answer := range r.answers {
			r.answers[other] = floorAnswer{}
			if uint8(other) == id || !s.hasMutation(keepTermWhenWitnessed) {
				r.answers[other].term = answer.term
			}
		}
	} else if !s.isCovered(id, committed) {
		return
	}
	floor, committedFloor, term := witnessedFloor, witnessedFloor, uint8(witnessedFloor>>8)
	for other, answer := range r.answers {
		if answer.pending.index > committed.index && !s.hasMutation(omitPendingDescriptor) && !s.isCovered(id, answer.pending) {
			return
		}
		committedFloor, term = max(committedFloor, answer.committedFloor), max(term, uint8(answer.term))
		if committed.allVoters().has(uint8(other)) || s.hasMutation(countNonVoterLog) {
			floor = max(floor, answer.floor)
		}
	}
	if term > r.term || r.vote == 0 {
		r.term, r.vote = term, id+1
		if s.hasMutation(keepVoteUnused) {
			r.vote = 0
		}
	}
	r.setRole(roleFollower)
	r.floor, r.witnessedFloor = max(floor, committedFloor), witnessedFloor
	if !s.hasMutation(forgetCommittedFloor) {
		r.committedFloor = committedFloor
	}
	r.clearReachedFloor()
	s.syncDisk(id)
	s.writeWitness(id)
}

// isFenced reports whether the recipient can tell that m precedes the sender's newer messages.
func (s *system) isFenced(m *message) bool {
	return !m.hasOldSender || !m.hasReusedIncarnation && !s.hasMutation(skipFencing)
}
