package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
)

// transferIfUnfit gives the shard to another voter if package health prefers one.
func (r *Replica) transferIfUnfit(current *Leadership) {
	own := *r.host.GetHealth()
	if own.Condition == health.Healthy && own.Space < health.SpaceFull {
		return
	}
	// A new term may make this replica read from its disk, during which a quorum that needs it commits nothing.
	if own.MayAwaitRead && !health.IsUnusable(own.Condition) && !own.HasWritePressure && own.Space < health.SpaceFull &&
		!r.members.hasLiveQuorumWithout(r.ID) {
		return
	}
	worstOther := r.members.findWorstCondition(r.ID)
	if health.IsEvicted(own.Condition, worstOther) || own.Space >= health.SpaceCritical {
		r.scheduleTick(activeTickInterval)
	}
	r.transferToBestVoter(current, func(state *peer.State) bool {
		successor := state.Health
		successor.Condition = state.GetCondition()
		return health.ShouldTransfer(own, successor, worstOther, state.Assessment.HasMoreSpace)
	})
}

// takeOverFromUnusableLeader starts an election without the leader's consent, as a transfer would have.
// Raft is safe under any election, and no read relies on a lease. It requires a live leader.
func (r *Replica) takeOverFromUnusableLeader() {
	leaderID := r.status.Lead
	condition := r.members.getPeer(leaderID).GetState().GetCondition()
	if !health.IsUnusable(condition) || !health.IsEvicted(condition, r.members.findWorstCondition(leaderID)) ||
		!r.mayCampaign() || !r.members.hasLiveQuorumWithout(leaderID) {
		r.following.campaigns.CancelTakeover()
		return
	}
	takeoverAt := r.following.campaigns.ScheduleTakeover(r.now+health.TakeoverDelay, leaderID, r.members.describeCandidate())
	// A replica that lacks a committed entry cannot win.
	if r.now < takeoverAt || r.getLastIndex() < r.following.leader.CommitIndex {
		r.scheduleTick(max(takeoverAt-r.now, lifecycle.TickInterval))
		return
	}
	r.logger.Info("taking over from a leader that gateways cannot use", "condition", condition.Name())
	r.following.campaigns.RecordTakeover(r.now)
	r.step(&raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: &leaderID, To: new(r.ID), Term: new(r.status.GetTerm())})
}

// findWorstCondition covers the live voters other than excludedID, this replica included.
func (m *memberView) findWorstCondition(excludedID uint64) (worst health.Condition) {
	for _, member := range m.own.GetDescriptor().GetReplicas() {
		switch {
		case !member.IsVoter() || member.Id == excludedID:
		case member.Id == m.own.ID:
			worst = max(worst, m.host.GetHealth().Condition)
		case m.isReplicaLive(member):
			worst = max(worst, m.config.Peers.Get(member.NodeId).GetState().GetCondition())
		}
	}
	return worst
}

// getEvictionDelay lets the other voters win the elections while gateways cannot use this node. It still
// campaigns, because it may have the only complete log.
func (m *memberView) getEvictionDelay() time.Duration {
	if health.IsUnusable(m.host.GetHealth().Condition) {
		return bootstrapCampaignDelay
	}
	return 0
}
