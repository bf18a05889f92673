package placement

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxSplitsPerRound spreads a wave of splits: with hashed keys, all shards reach a size at about one time.
const maxSplitsPerRound = 8

// minSplitShare is the fraction of the mean node's calls from which a shard is too large a unit for
// swaps to balance. An even cluster starts with shards of a quarter.
const minSplitShare = 1.0 / 3

// planSplits plans at most one round of splits per StableDelay, with one split per leading node.
func (p *planner) planSplits() {
	if p.now.Sub(p.history.splitAt) < p.policy.StableDelay {
		return
	}
	maxCount := min(maxSplitsPerRound, int(cmp.Or(p.limits.GetMaxCount(), topology.MaxShardCount))-(len(p.shards)-1))
	meanNodeCalls := p.computeMeanNodeCalls()
	isSplitting := map[*NodeView]bool{}
	for _, shard := range p.shards {
		if len(isSplitting) >= maxCount {
			return
		}
		splitHash, description := p.diagnoseShard(shard, meanNodeCalls)
		if splitHash == 0 || isSplitting[shard.Leader.Node] || !shard.isSplittable() {
			continue
		}
		isSplitting[shard.Leader.Node] = true
		p.addStep(shard, shard.Leader.Node, shard.Leader.Node, NewSplitRequest(shard.Descriptor, splitHash), description)
		shard.hasStep = true
	}
}

// diagnoseShard returns the point at which the shard should be split, or 0. The leader names no point
// for a shard that one partition dominates.
func (p *planner) diagnoseShard(shard *shardPlan, meanNodeCalls float64) (splitHash uint64, description string) {
	usage := shard.getUsage(shard.Leader)
	if usage.GetSizeSplitHash() != 0 {
		if sizeBytes, _ := shard.GetSizeBytes(); sizeBytes > p.limits.MaxSizeBytes() {
			return usage.SizeSplitHash, "split a large shard"
		}
	}
	if usage.GetLoadSplitHash() != 0 {
		if rates, _ := p.history.load.getSustainedRates(shard.Descriptor.ShardId); p.isTooBusy(rates, meanNodeCalls) {
			return usage.LoadSplitHash, "split a busy shard"
		}
	}
	return 0, ""
}

// isTooBusy applies a configured limit as it is. The default applies only where a split helps: to the
// writes, which one worker applies, and to a shard that unbalances its node. Reads already run on all of a
// node's cores, and smaller shards make smaller log entries, which cost more (journal/cpu-cost.md).
func (p *planner) isTooBusy(rates LoadRates, meanNodeCalls float64) bool {
	limit := p.limits.MaxCallRate()
	return rates.Calls > limit &&
		(p.limits.GetMaxCallsPerSecond() != 0 || rates.Writes > limit || rates.Calls > minSplitShare*meanNodeCalls)
}

// computeMeanNodeCalls also uses current rates, because the halves of a recent split have no sustained ones.
func (p *planner) computeMeanNodeCalls() float64 {
	var totalCalls float64
	for _, shard := range p.shards {
		sustained, _ := p.history.load.getSustainedRates(shard.Descriptor.ShardId)
		totalCalls += max(sustained.Calls, shard.SumRates().Calls)
	}
	return totalCalls / float64(len(p.nodes))
}

// isSplittable is isSettled, except that a voter outside a caught-up quorum may be slow. It must follow the leader's log.
func (s *shardPlan) isSplittable() bool {
	isLeftBehind := func(voter *ReplicaView) bool {
		return !s.isCaughtUp(voter) && (voter.Report.GetTerm() != s.Leader.Report.Term || voter.Report.GetRecovering() ||
			voter.Node.Report.GetDiskStalled() || voter.Node.Report.GetDiskFull() || findSnapshotProgress(s.Leader.Report, voter.id) != nil)
	}
	return len(s.Learners) == 0 && s.isMovable() && s.HasQuorum(s.isCaughtUp) && !slices.ContainsFunc(s.Voters, isLeftBehind)
}

// isSettled reports whether the shard has three caught-up voters, no learner and no step in this round.
func (s *shardPlan) isSettled() bool {
	return len(s.Learners) == 0 && s.isMovable() && s.areOtherVotersCaughtUp(nil)
}

// NewSplitRequest returns the request that splits the shard of descriptor at splitHash. The caller sets its NodeId.
func NewSplitRequest(descriptor *wire.ShardDescriptor, splitHash uint64) *wire.ShardAdminRequest {
	split := &wire.SplitShard{ConfigIndex: descriptor.ConfigIndex, SplitHash: splitHash}
	return &wire.ShardAdminRequest{ShardId: descriptor.ShardId, Action: &wire.ShardAdminRequest_SplitShard{SplitShard: split}}
}
