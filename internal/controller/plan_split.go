package controller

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
	if p.now.Sub(p.history.splitAt) < p.config.StableDelay {
		return
	}
	maxCount := min(maxSplitsPerRound, int(cmp.Or(p.limits.GetMaxCount(), topology.MaxShardCount))-(len(p.shards)-1))
	meanNodeCalls := p.computeMeanNodeCalls()
	isSplitting := map[*nodeView]bool{}
	for _, shard := range p.shards {
		if len(isSplitting) >= maxCount {
			return
		}
		splitHash, description := p.diagnoseShard(shard, meanNodeCalls)
		if splitHash == 0 || isSplitting[shard.leader.node] || !shard.isSplittable() {
			continue
		}
		isSplitting[shard.leader.node] = true
		p.addStep(shard, shard.leader.node, shard.leader.node, newSplitRequest(shard.descriptor, splitHash), description)
		shard.hasStep = true
	}
}

// diagnoseShard returns the point at which the shard should be split, or 0. The leader names no point
// for a shard that one partition dominates.
func (p *planner) diagnoseShard(shard *shardPlan, meanNodeCalls float64) (splitHash uint64, description string) {
	usage := shard.getUsage(shard.leader)
	if usage.GetSizeSplitHash() != 0 {
		if sizeBytes, _ := shard.getSizeBytes(); sizeBytes > p.limits.MaxSizeBytes() {
			return usage.SizeSplitHash, "split a large shard"
		}
	}
	if usage.GetLoadSplitHash() != 0 {
		if rates, _ := p.history.load.getSustainedRates(shard.descriptor.ShardId); p.isTooBusy(rates, meanNodeCalls) {
			return usage.LoadSplitHash, "split a busy shard"
		}
	}
	return 0, ""
}

// isTooBusy applies a configured limit as it is. The default applies only where a split helps: to the
// writes, which one worker applies, and to a shard that unbalances its node. Reads already run on all of a
// node's cores, and smaller shards make smaller log entries, which cost more (journal/cpu-cost.md).
func (p *planner) isTooBusy(rates loadRates, meanNodeCalls float64) bool {
	limit := p.limits.MaxCallRate()
	return rates.calls > limit &&
		(p.limits.GetMaxCallsPerSecond() != 0 || rates.writes > limit || rates.calls > minSplitShare*meanNodeCalls)
}

// computeMeanNodeCalls also uses current rates, because the halves of a recent split have no sustained ones.
func (p *planner) computeMeanNodeCalls() float64 {
	var totalCalls float64
	for _, shard := range p.shards {
		sustained, _ := p.history.load.getSustainedRates(shard.descriptor.ShardId)
		totalCalls += max(sustained.calls, shard.sumRates().calls)
	}
	return totalCalls / float64(len(p.nodes))
}

// isSplittable is isSettled, except that a voter outside a caught-up quorum may be slow. It must follow the leader's log.
func (s *shardPlan) isSplittable() bool {
	isLeftBehind := func(voter *replicaView) bool {
		return !s.isCaughtUp(voter) && (voter.report.GetTerm() != s.leader.report.Term || voter.report.GetRecovering() ||
			voter.node.report.GetDiskStalled() || voter.node.report.GetDiskFull() || findSnapshotProgress(s.leader.report, voter.id) != nil)
	}
	return len(s.learners) == 0 && s.isMovable() && s.hasQuorum(s.isCaughtUp) && !slices.ContainsFunc(s.voters, isLeftBehind)
}

// isSettled reports whether the shard has three caught-up voters, no learner and no step in this round.
func (s *shardPlan) isSettled() bool {
	return len(s.learners) == 0 && s.isMovable() && s.areOtherVotersCaughtUp(nil)
}

func newSplitRequest(descriptor *wire.ShardDescriptor, splitHash uint64) *wire.ShardAdminRequest {
	split := &wire.SplitShard{ConfigIndex: descriptor.ConfigIndex, SplitHash: splitHash}
	return &wire.ShardAdminRequest{ShardId: descriptor.ShardId, Action: &wire.ShardAdminRequest_SplitShard{SplitShard: split}}
}
