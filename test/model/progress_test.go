package model

// maxProgressRounds exceeds the rounds of a recovery, a refresh, a new term for a stale Match and a step-down.
const maxProgressRounds = 8

// checkProgress runs a fault-free schedule on a copy of the state, and reports whether a leader
// commits its log on every member. As in the implementation, nobody campaigns against a live leader.
func (s system) checkProgress() bool {
	s.delayed = [maxDelayedCount]message{}
	for round := range maxProgressRounds {
		s.queryFloors()
		leaderID, highestTerm, hasLeader := s.findLeader()
		if hasLeader && s.replicateLog(leaderID) {
			return true
		}
		if !hasLeader && !s.electLeader(highestTerm+1) && round > 0 {
			for id := range s.scope.nodeCount {
				if s.mayRefreshFloor(id) {
					s.refreshFloor(id)
				}
			}
		}
	}
	return false
}

func (s *system) queryFloors() {
	for id := range s.scope.nodeCount {
		for target := range s.scope.nodeCount {
			if target != id && (s.replicas[id].role == roleRecovering || s.needsCommitIndex(id)) {
				s.sendRequest(message{kind: messageFloorQuery, from: id, to: target}, deliverBoth)
			}
		}
	}
}

// findLeader returns the leader of the highest term. All other leaders and candidates step down.
func (s *system) findLeader() (leaderID, highestTerm uint8, hasLeader bool) {
	for id := range s.scope.nodeCount {
		highestTerm = max(highestTerm, s.replicas[id].term)
	}
	for id := range s.scope.nodeCount {
		if r := &s.replicas[id]; r.role == roleLeader && r.term == highestTerm {
			leaderID, hasLeader = id, true
		} else if r.role != roleRecovering {
			r.setRole(roleFollower)
		}
	}
	return leaderID, highestTerm, hasLeader
}

// electLeader keeps only a campaign that wins, as pre-voting does.
func (s *system) electLeader(term uint8) bool {
	for id := range s.scope.nodeCount {
		if !s.mayCampaign(id) || s.replicas[id].length == maxLogLength || term > maxTerm {
			continue
		}
		trial := *s
		trial.startCampaign(id, term)
		trial.syncDisk(id)
		for target := range s.scope.nodeCount {
			if r := &trial.replicas[id]; target != id && r.role == roleCandidate && r.getCommitted().allVoters().has(target) {
				trial.sendRequest(trial.buildVoteRequest(id, target), deliverBoth)
			}
		}
		if trial.replicas[id].role == roleLeader {
			*s = trial
			return true
		}
	}
	return false
}

// replicateLog reports whether every member has committed the leader's whole log.
func (s *system) replicateLog(id uint8) bool {
	leader := &s.replicas[id]
	s.syncDisk(id)
	isComplete := true
	for target := range s.scope.nodeCount {
		if target != id && leader.role == roleLeader && leader.getCommitted().getMembers().has(target) {
			s.sendRequest(s.buildAppend(id, target, leader.length), deliverBoth)
			r := &s.replicas[target]
			isComplete = isComplete && r.role == roleFollower && r.floor == 0 && r.commit == leader.length
		}
	}
	return isComplete && leader.isServing() && leader.commit == leader.length
}
