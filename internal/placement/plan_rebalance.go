package placement

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// minImbalance is the least difference in replicas or leaders that moving one of them reduces.
const minImbalance = 2

// isImbalanced reports whether two counts differ enough to start a move: by a tenth, and by at least minImbalance.
func isImbalanced(sourceCount, targetCount int) bool {
	return sourceCount-targetCount >= max(minImbalance, sourceCount/10)
}

// areImbalanced reports whether two nodes differ enough, in their replica counts or their weights, to start a move.
func areImbalanced(source, target *nodePlan) bool {
	return isImbalanced(source.voterCount, target.voterCount) ||
		source.weight > minCostRatio*target.weight+1 && !source.hasUnknownWeight && !target.hasUnknownWeight
}

// A memberSet has the members of a shard with three voters, in the order of their indexes.
type memberSet [topology.ReplicationFactor]*nodePlan

func (s *shardPlan) getMemberSet() memberSet {
	members := memberSet(s.members)
	slices.SortFunc(members[:], func(a, b *nodePlan) int { return cmp.Compare(a.index, b.index) })
	return members
}

// shardGroup has the movable shards with the same three members. Their moves have the same cost, so
// the search is over groups, of which there are far fewer than shards.
type shardGroup struct {
	members memberSet
	shards  []*shardPlan
}

func (p *planner) groupMovableShards() []*shardGroup {
	var groups []*shardGroup
	groupByMembers := map[memberSet]*shardGroup{}
	for _, shard := range p.shards {
		// Moving the metadata shard would balance no load and could interrupt the controller.
		if shard.Descriptor.ShardId == wire.MetadataShardID || !shard.isSettled() || shard.findDrainSource() != nil {
			continue
		}
		members := shard.getMemberSet()
		group := groupByMembers[members]
		if group == nil {
			group = &shardGroup{members: members}
			groupByMembers[members] = group
			groups = append(groups, group)
		}
		group.shards = append(group.shards, shard)
	}
	return groups
}

// rebalanceReplicas gives the least loaded node one more replica, for as long as that is an improvement for any node.
// A node never gains and sheds replicas at once: advanceMove evaluates moves in shard order, and
// would cancel a move that is an improvement only after another one.
func (p *planner) rebalanceReplicas() {
	targets := slices.DeleteFunc(slices.Clone(p.nodes), func(target *nodePlan) bool {
		return !target.isStable || target.lacksMargin(0) || target.exceedsShare(target.voterBytes, maxBalancedDiskPercent) ||
			!slices.ContainsFunc(p.nodes, func(source *nodePlan) bool { return areImbalanced(source, target) })
	})
	if len(targets) == 0 {
		return
	}
	groups := p.groupMovableShards()
	// A node whose best move must wait keeps more loaded nodes of its zone from taking the replicas
	// that they would later have to pass on to it.
	waitingByZone := map[int]*nodePlan{}
	for len(targets) > 0 {
		target := slices.MinFunc(targets, func(a, b *nodePlan) int { return cmp.Compare(a.getLoad(), b.getLoad()) })
		waiting := waitingByZone[target.zoneIndex]
		if target.isMoveSource || waiting != nil && areImbalanced(target, waiting) {
			targets = excludeNode(targets, target)
			continue
		}
		if group, source := p.chooseBalancingSource(groups, target); group == nil || !p.startBalancingMove(group, source, target) {
			targets = excludeNode(targets, target)
			if group != nil && waiting == nil {
				waitingByZone[target.zoneIndex] = target
			}
		}
	}
}

// chooseBalancingSource returns the group and member with the least computeMoveCost that have an improvement to target, or nil.
// It exceeds MaxPeerCount only for a target with less than three quarters of the source's load.
func (p *planner) chooseBalancingSource(groups []*shardGroup, target *nodePlan) (bestGroup *shardGroup, bestSource *nodePlan) {
	var bestCost float64
	for _, group := range groups {
		if slices.Contains(group.members[:], target) || p.hasCutLink(group.members[:], target) {
			continue
		}
		for _, source := range group.members {
			// The test of the zones only saves the scoring of every shard.
			losesZone := source.zoneIndex != target.zoneIndex && countSameZone(group.members[:], target) >= countSameZone(group.members[:], source)
			if losesZone || source.isGaining || !areImbalanced(source, target) {
				continue
			}
			cost := p.computeMoveCost(group.members[:], source, target)
			if bestGroup != nil && cost >= bestCost {
				continue
			}
			_, exceedsLimit := p.countNewPeers(group.members[:], source, target)
			if exceedsLimit && 4*target.getLoad() >= 3*source.getLoad() {
				continue
			}
			for range p.iterateImprovements(group.shards, source, target) {
				bestGroup, bestSource, bestCost = group, source, cost
				break
			}
		}
	}
	return bestGroup, bestSource
}

// startBalancingMove reports whether it started to move one of the group's shards. It prefers a shard that source does not lead,
// which needs no leadership transfer, and then the highest gain.
func (p *planner) startBalancingMove(group *shardGroup, source, target *nodePlan) bool {
	shards := slices.SortedStableFunc(slices.Values(group.shards), func(a, b *shardPlan) int {
		return cmp.Or(toInt(a.Leader.Node == source.NodeView)-toInt(b.Leader.Node == source.NodeView),
			cmp.Compare(computeBalanceGain(b, source, target), computeBalanceGain(a, source, target)))
	})
	for m := range p.iterateImprovements(shards, source, target) {
		if p.startMove(&m) {
			return true
		}
	}
	return false
}

func (p *planner) iterateImprovements(shards []*shardPlan, source, target *nodePlan) iter.Seq[move] {
	return func(yield func(move) bool) {
		for _, shard := range shards {
			if shard.hasStep || !p.isEligible(shard, source, target) {
				continue
			}
			if m := p.scoreMove(shard, source, target, false); isImprovement(&m) && !yield(m) {
				return
			}
		}
	}
}
