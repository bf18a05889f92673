package model

// syncDisk makes the memory durable, which releases the replica's own vote or acknowledgement.
func (s *system) syncDisk(id uint8) {
	r := &s.replicas[id]
	r.disk = r.durableState
	switch r.role {
	case roleCandidate:
		s.writeWitness(id)
		s.recordVote(id, id)
	case roleLeader:
		s.writeWitness(id)
		r.match[id] = r.length
		s.advanceCommit(id)
	default:
	}
}

func (s *system) mayCampaign(id uint8) bool {
	r := &s.replicas[id]
	committed, pending := r.getCommitted(), r.getPending()
	if s.hasMutation(skipCampaignWhenDemoted) && pending.index != 0 && !committed.isJoint() && !pending.allVoters().has(id) {
		return false
	}
	return r.role != roleRecovering && !r.isRemoved() && committed.allVoters().has(id) &&
		(r.floor == 0 || s.hasMutation(campaignBelowFloor))
}

func (s *system) startCampaign(id, term uint8) {
	r := &s.replicas[id]
	r.setRole(roleCandidate)
	r.term, r.vote = term, id+1
}

func (s *system) recordVote(id, voterID uint8) {
	r := &s.replicas[id]
	r.responders |= 1 << voterID
	if !r.getCommitted().hasQuorum(r.responders) {
		return
	}
	if s.electedTerms&(1<<r.term) != 0 {
		s.violations |= singleLeader
	}
	s.electedTerms |= 1 << r.term
	r.setRole(roleLeader)
	r.appendEntry(newEntry(r.term, 0, 0, 0))
	r.clearReachedFloor()
}

// advanceCommit uses the applied configuration, so one acknowledgement can commit a change and the
// entries after it.
func (s *system) advanceCommit(id uint8) {
	r := &s.replicas[id]
	for index := r.length; r.role == roleLeader && index > r.commit && r.entries[index].getTerm() == r.term; index-- {
		var holders nodeSet
		for other, match := range r.match {
			if match >= index {
				holders |= 1 << other
			}
		}
		if r.getCommitted().hasQuorum(holders) {
			s.witnessCommit(id, index)
			s.commitEntries(id, index)
			index = r.length + 1
		}
	}
}

// commitEntries applies the entries up to index and compares them with the committed history.
func (s *system) commitEntries(id, index uint8) {
	r := &s.replicas[id]
	if index > r.length {
		s.violations |= durability
		return
	}
	for r.commit < index {
		r.commit++
		if r.commit > s.committed.length {
			s.committed.appendEntry(r.entries[r.commit])
		} else if s.committed.entries[r.commit] != r.entries[r.commit] {
			s.violations |= durability
		}
	}
	committed := r.getCommitted()
	if r.role != roleFollower && !committed.allVoters().has(id) {
		r.setRole(roleFollower)
	}
	s.destroyIfRemoved(id, committed)
}

func (s *system) buildVoteRequest(from, to uint8) message {
	r := &s.replicas[from]
	return message{kind: messageVote, from: from, to: to, term: r.term, position: r.getPosition(r.length)}
}

// buildAppend stands for the probes down to Match and the append of the entries up to lastIndex.
func (s *system) buildAppend(from, to, lastIndex uint8) message {
	r := &s.replicas[from]
	request := message{kind: messageAppend, from: from, to: to, term: r.term, index: r.match[to], log: r.raftLog, leaderApplied: r.leaderApplied}
	request.log.truncateAfter(lastIndex)
	return request
}

func (s *system) buildHeartbeat(from, to uint8) message {
	r := &s.replicas[from]
	return message{kind: messageHeartbeat, from: from, to: to, term: r.term, index: min(r.match[to], r.commit), leaderApplied: r.leaderApplied}
}

// receiveRaftMessage returns the response, whose kind may be messageNone.
func (s *system) receiveRaftMessage(m *message) (response message) {
	r := &s.replicas[m.to]
	if m.kind == messageVote && m.position < r.floor && !s.hasMutation(voteBelowFloor) {
		return response
	}
	r.leaderApplied = max(r.leaderApplied, m.leaderApplied)
	if m.term < r.term {
		// The sender's step-down needs no response: an idle leader has more behaviors than a follower.
		return response
	}
	if m.term > r.term {
		r.setRole(roleFollower)
		r.term, r.vote = m.term, 0
	}
	switch m.kind {
	case messageVote:
		if (r.vote == 0 || r.vote == m.from+1) && m.position >= r.getPosition(r.length) {
			r.vote, response.kind = m.from+1, messageVoteGranted
		}
	case messageAppend:
		r.setRole(roleFollower)
		response = s.receiveAppend(m)
	case messageHeartbeat:
		r.setRole(roleFollower)
		if r.entries[r.length].getTerm() == m.term || s.hasMutation(trustHeartbeatCommit) {
			s.commitEntries(m.to, min(m.index, r.length))
		}
	default:
		s.receiveResponse(m)
		return response
	}
	if r.role == roleFollower {
		s.syncDisk(m.to)
	}
	if response.kind != messageNone {
		s.writeWitness(m.to)
	}
	response.term = r.term
	return response
}

func (s *system) receiveAppend(m *message) message {
	r := &s.replicas[m.to]
	if m.index >= r.commit && r.getPosition(min(m.index, r.length)) != m.log.getPosition(m.index) {
		hint := min(m.index, r.length)
		for r.entries[hint].getTerm() > m.log.entries[m.index].getTerm() {
			hint--
		}
		return message{kind: messageAppendRejected, index: m.index, hint: hint}
	}
	for index := m.index + 1; index <= m.log.length; index++ {
		if index <= r.length && r.entries[index].getTerm() == m.log.entries[index].getTerm() {
			continue
		}
		if index <= r.commit {
			s.violations |= durability
			return message{}
		}
		r.truncateAfter(index - 1)
		r.appendEntry(m.log.entries[index])
	}
	r.clearReachedFloor()
	s.commitEntries(m.to, m.log.commit)
	return message{kind: messageAppendAccepted, index: m.log.length}
}

func (s *system) receiveResponse(m *message) {
	r := &s.replicas[m.to]
	switch {
	case m.kind == messageVoteGranted && r.role == roleCandidate:
		s.recordVote(m.to, m.from)
	case m.kind == messageAppendAccepted && r.role == roleLeader:
		r.match[m.from] = max(r.match[m.from], m.index)
		s.advanceCommit(m.to)
	case m.kind == messageAppendRejected && r.role == roleLeader && !s.hasMutation(keepStaleMatch):
		if m.hint < r.match[m.from] || m.index <= r.match[m.from] && !s.hasMutation(detectLossByHintOnly) {
			r.setRole(roleFollower)
		}
	}
}

// checkReads starts a read at every leader that lacks a committed write, and lets each voter confirm
// it at any later moment.
func (s *system) checkReads() {
	lastWrite := s.committed.length
	for lastWrite > 0 && !s.committed.entries[lastWrite].isWrite() {
		lastWrite--
	}
	if s.scope.hasQuorumReads {
		s.checkQuorumReads(lastWrite)
	}
	for id := range s.scope.nodeCount {
		leader := &s.replicas[id]
		if !leader.isServing() || leader.commit >= lastWrite {
			continue
		}
		for other := range s.scope.nodeCount {
			r := &s.replicas[other]
			if !r.isRemoved() && r.term != 0 && r.term <= leader.term && (r.role != roleRecovering || s.hasMutation(confirmWhileRecovering)) {
				leader.staleConfirmers |= 1 << other
			}
		}
		if leader.getCommitted().hasQuorum(leader.staleConfirmers) {
			s.violations |= freshRead
		}
	}
}
