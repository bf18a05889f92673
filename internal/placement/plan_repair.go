package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// FindPeerReport returns what observer reports about node, or nil.
func FindPeerReport(observer, node *NodeView) *wire.PeerReport {
	for _, peer := range observer.Report.GetPeers() {
		if peer.NodeId == node.Id {
			return peer
		}
	}
	return nil
}

// isUnreachable reports whether observer has been unable to reach node for the delay that applies.
func isUnreachable(observer, node *NodeView, refusedDelay, silentDelay time.Duration) bool {
	peer, delay := FindPeerReport(observer, node), silentDelay
	if peer.GetRefused() {
		delay = refusedDelay
	}
	return peer.GetUnreachableMs() >= max(uint64(delay.Milliseconds()), 1)
}

func (p *planner) isCorrupt(shard *shardPlan, replica *ReplicaView) bool {
	return p.history.corrupt[replicaKey{shard.Descriptor.ShardId, replica.id}]
}

// demoteFailedVoter makes a learner of a voter that has departed, is corrupt or is unreachable for both others.
func (p *planner) demoteFailedVoter(shard *shardPlan) {
	if len(shard.Voters) < topology.ReplicationFactor || !shard.acceptsStep() {
		return
	}
	for _, voter := range shard.Voters {
		description := p.diagnoseVoter(shard, voter)
		if description == "" || !shard.areOtherVotersCaughtUp(voter) {
			continue
		}
		if voter == shard.Leader {
			p.vacateLeadership(shard)
		} else {
			mayReturn := !voter.Node.IsRetired() && !p.isCorrupt(shard, voter)
			p.changeReplicas(shard, voter.Node, &wire.ChangeReplicas{DemoteReplicaId: voter.id, OnlyIfUnreachable: mayReturn}, description)
		}
		// No move may start while the voter waits for its demotion.
		shard.hasStep = true
		return
	}
}

// diagnoseVoter returns the description of the voter's demotion, or an empty string if it stays.
func (p *planner) diagnoseVoter(shard *shardPlan, voter *ReplicaView) string {
	switch {
	case voter.Node.IsRetired():
		return "demote the voter of a retired identity"
	case voter.Node.HasDeparted() && !p.isCorrupt(shard, voter):
		return "demote the voter of a replaced or removed node"
	case p.isCorrupt(shard, voter):
		return "demote a corrupt voter"
	}
	// A process that has never reached the voter relies on the other's timer, so that a restart postpones nothing.
	hasDelayElapsed := false
	for _, other := range shard.Voters {
		switch {
		case other == voter:
		case isUnreachable(other.Node, voter.Node, p.policy.DemoteRefusedDelay, p.policy.DemoteSilentDelay):
			hasDelayElapsed = true
		case !FindPeerReport(other.Node, voter.Node).GetNeverAnswered():
			return ""
		}
	}
	if !hasDelayElapsed {
		return ""
	}
	return "demote an unreachable voter"
}

// isReachable reports whether both the controller and the shard's leader reach the replica's node.
func (s *shardPlan) isReachable(replica *ReplicaView) bool {
	return replica.Node.IsLive() && (s.Leader == nil || !isUnreachable(s.Leader.Node, replica.Node, 0, 0))
}

// isDefective reports whether the learner is corrupt or has made no progress for LearnerTimeout.
func (p *planner) isDefective(shard *shardPlan, learner *ReplicaView) bool {
	progress := p.history.learners[replicaKey{shard.Descriptor.ShardId, learner.id}]
	return p.isCorrupt(shard, learner) || progress.stalledDuration >= p.policy.LearnerTimeout
}

// isViable reports whether the learner can become a voter. A repair also accepts a ready learner on a
// draining, full or crash-looping node, since its data is already there.
func (p *planner) isViable(shard *shardPlan, learner *ReplicaView) bool {
	return shard.isReachable(learner) && !p.isDefective(shard, learner) && !shard.isRefusedMove(learner) &&
		!learner.Node.needsUpgrade && !learner.Node.displacesRequiredVoter &&
		(p.getNode(learner).isHealthy() || len(shard.Voters) < topology.ReplicationFactor && shard.isReady(learner))
}

// isLost reports whether an unreachable learner is no longer expected to return. The shard must have
// a leader.
func (p *planner) isLost(shard *shardPlan, learner *ReplicaView) bool {
	node := learner.Node
	if node.HasDeparted() {
		return true
	}
	refusedDelay, silentDelay := p.policy.ReplaceRefusedDelay, p.policy.ReplaceSilentDelay
	if p.history.isInOutage(node, p.now) {
		refusedDelay, silentDelay = max(refusedDelay, maxOutageDelay), max(silentDelay, maxOutageDelay)
	}
	return isUnreachable(shard.Leader.Node, node, refusedDelay, silentDelay) || hasLasted(p.history.nodes[node.Id].downSince, silentDelay, p.now)
}

// setCandidate selects learner for promotion and counts its transfer if it is still catching up.
func (p *planner) setCandidate(shard *shardPlan, learner *ReplicaView) {
	shard.candidate = learner
	if shard.Leader != nil && !shard.isReady(learner) {
		p.InProgress = true
		p.getNode(learner).receiving.addTransfer(shard)
		p.getNode(shard.Leader).sending.addTransfer(shard)
	}
}

// advanceRepair promotes a learner of a shard with two voters: the first one that is ready, whether it
// is a returning voter or its replacement.
func (p *planner) advanceRepair(shard *shardPlan) {
	if len(shard.Voters) >= topology.ReplicationFactor {
		return
	}
	var chosen *ReplicaView
	for _, learner := range shard.Learners {
		if p.isViable(shard, learner) && !p.prefersAnotherTarget(shard, learner) && (chosen == nil || !shard.isReady(chosen) && shard.isReady(learner)) {
			chosen = learner
		}
	}
	if chosen == nil {
		return
	}
	p.setCandidate(shard, chosen)
	p.addMember(shard, p.getNode(chosen))
	p.hasUrgentMoves = p.hasUrgentMoves || shard.Leader != nil
	if shard.acceptsStep() && shard.isReady(chosen) {
		p.changeReplicas(shard, chosen.Node, &wire.ChangeReplicas{PromoteReplicaId: chosen.id}, "promote a learner")
	}
}

func (p *planner) removeSurplusLearner(shard *shardPlan) {
	for _, learner := range shard.Learners {
		if learner == shard.candidate || !shard.acceptsStep() {
			continue
		}
		if description := p.diagnoseLearner(shard, learner); description != "" {
			p.changeReplicas(shard, learner.Node, &wire.ChangeReplicas{RemoveReplicaId: learner.id}, description)
			p.Steps[len(p.Steps)-1].returnDelay = p.planReturnDelay(shard, learner)
		}
	}
}

// isRefusedMove reports whether the learner's node has found that the shard does not fit. A repair may take more of a disk.
func (s *shardPlan) isRefusedMove(learner *ReplicaView) bool {
	return learner.Report.GetSnapshotLacksSpace() && len(s.Voters) >= topology.ReplicationFactor
}

// diagnoseLearner returns the description of the learner's removal, or an empty string if it stays.
func (p *planner) diagnoseLearner(shard *shardPlan, learner *ReplicaView) string {
	switch {
	case learner.Node.IsRemoving() && learner.Node.voterShardCount == 0 && p.hasCurrentDescriptors:
		// Only that keeps the node from its retirement.
		return "remove the learner of a removed node"
	case p.isCorrupt(shard, learner) && !learner.Node.IsLive() && !learner.Node.HasDeparted() && len(shard.Voters) < topology.ReplicationFactor:
		// It may have missed its mark, without which it would not save its rows.
		return ""
	case p.isDefective(shard, learner):
		return "remove a corrupt or stuck learner"
	case shard.isRefusedMove(learner):
		return "remove a learner that does not fit on its disk"
	case len(shard.Voters) < topology.ReplicationFactor:
		// An unreachable learner may return before its replacement is ready.
		return ""
	case p.getNode(learner).isInCrashLoop && shard.areOtherVotersCaughtUp(nil):
		// Its processes may answer heartbeats and no poll, so that it is neither reachable nor ever lost.
		return "remove a learner in a crash loop"
	case !shard.isReachable(learner):
		if p.isLost(shard, learner) || isUnreachable(shard.Leader.Node, learner.Node, p.policy.DemoteRefusedDelay, p.policy.DemoteSilentDelay) {
			return "remove an unreachable learner"
		}
	case shard.areOtherVotersCaughtUp(nil) || !learner.Node.isHealthy():
		// While a voter is in doubt, a healthy learner is its fastest replacement.
		return "remove a surplus learner"
	}
	return ""
}

// isWorthAwaiting reports whether learner is unreachable, and its return may still save a copy of the shard.
func (p *planner) isWorthAwaiting(shard *shardPlan, learner *ReplicaView) bool {
	if shard.isReachable(learner) || p.isLost(shard, learner) || p.getNode(learner).isInCrashLoop {
		return false
	}
	// The first heartbeats to a new learner's node get StableDelay.
	isEmpty := learner.Node.IsLive() && learner.Report.GetShard() == nil
	return !isEmpty || !isUnreachable(shard.Leader.Node, learner.Node, p.policy.StableDelay, p.policy.StableDelay)
}

// startRepair adds a learner to a shard that has two voters and expects none of its learners to recover.
func (p *planner) startRepair(shard *shardPlan) {
	for _, learner := range shard.Learners {
		if p.isWorthAwaiting(shard, learner) {
			return
		}
		if learner.Node.HasDeparted() {
			shard.successor = p.findSuccessor(learner.Node)
		}
		shard.awaitsCrashLoop = shard.awaitsCrashLoop || p.getNode(learner).isInCrashLoop && !p.isLost(shard, learner)
	}
	successor := shard.successor
	if successor != nil && !successor.IsLive() && !hasLasted(p.history.nodes[successor.Id].downSince, p.policy.StableDelay, p.now) {
		// A node joins before it can report as a member.
		p.InProgress = true
		return
	}
	if m := p.findBestMove(shard, []*nodePlan{nil}); m != nil {
		p.startMove(m)
	}
}

// findSuccessor returns the identity that now has the address of departed, or nil.
func (p *planner) findSuccessor(departed *NodeView) *nodePlan {
	index := slices.IndexFunc(p.nodes, func(node *nodePlan) bool { return !node.HasDeparted() && node.Address == departed.Address })
	if index < 0 {
		return nil
	}
	return p.nodes[index]
}
