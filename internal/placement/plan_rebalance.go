package placement

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// isImbalanced reports whether two counts differ enough to start a move: by a tenth, and by at least
// minImbalance. Every such move lowers the sum of the squared counts, so rebalancing ends.
func isImbalanced(sourceCount, targetCount int) bool {
	return sourceCount-targetCount >= max(minImbalance, sourceCount/10)
}

// shardGroup has the movable shards with the same three members. Their moves have the same cost, so
// the search is over groups, of which there are far fewer than shards.
type shardGroup struct {
	members [topology.ReplicationFactor]*nodePlan
	shards  []*shardPlan
}

func (p *planner) groupMovableShards() []*shardGroup {
	var groups []*shardGroup
	groupByMembers := map[[topology.ReplicationFactor]*nodePlan]*shardGroup{}
	for _, shard := range p.shards {
		// Moving the metadata shard would balance no load and could interrupt the controller.
		if shard.Descriptor.ShardId == wire.MetadataShardID || !shard.isSettled() || shard.awaitsDrain() {
			continue
		}
		members := [topology.ReplicationFactor]*nodePlan(shard.members)
		slices.SortFunc(members[:], func(a, b *nodePlan) int { return cmp.Compare(a.index, b.index) })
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

// rebalanceReplicas gives the node with the fewest replicas one more, for as long as any node can take
// one. A node never gains and sheds replicas at once: advanceMove evaluates moves in shard order, and
// would cancel a move that is an improvement only after another one.
func (p *planner) rebalanceReplicas() {
	compareVoterCounts := func(a, b *nodePlan) int { return cmp.Compare(a.voterCount, b.voterCount) }
	maxVoterCount := slices.MaxFunc(p.nodes, compareVoterCounts).voterCount
	targets := slices.DeleteFunc(slices.Clone(p.nodes), func(node *nodePlan) bool {
		return !node.isStable || !isImbalanced(maxVoterCount, node.voterCount)
	})
	if len(targets) == 0 {
		return
	}
	groups := p.groupMovableShards()
	// A node whose best move must wait keeps more loaded nodes of its zone from taking the replicas
	// that they would later have to pass on to it.
	waitingVoterCounts := map[int]int{}
	for len(targets) > 0 {
		target := slices.MinFunc(targets, compareVoterCounts)
		waitingVoterCount, isWaiting := waitingVoterCounts[target.zoneIndex]
		if target.isMoveSource || p.lacksSpaceForReplica(target) || isWaiting && isImbalanced(target.voterCount, waitingVoterCount) {
			targets = excludeNode(targets, target)
			continue
		}
		group, source := p.chooseRebalancingMove(groups, target)
		if group == nil || !p.startRebalancingMove(group, source, target) {
			targets = excludeNode(targets, target)
			if group != nil && !isWaiting {
				waitingVoterCounts[target.zoneIndex] = target.voterCount
			}
		}
	}
}

// chooseRebalancingMove prefers few new peers, then the most loaded source. It exceeds MaxPeerCount
// only for a target with less than three quarters of the source's replicas.
func (p *planner) chooseRebalancingMove(groups []*shardGroup, target *nodePlan) (bestGroup *shardGroup, bestSource *nodePlan) {
	var bestCost [3]int
	for _, group := range groups {
		if len(group.shards) == 0 || slices.Contains(group.members[:], target) {
			continue
		}
		for index, source := range group.members {
			if source.isGaining || !isImbalanced(source.voterCount, target.voterCount) {
				continue
			}
			others := []*nodePlan{group.members[(index+1)%len(group.members)], group.members[(index+2)%len(group.members)]}
			if countSameZone(others, target) > countSameZone(others, source) {
				continue
			}
			newPeerCount, exceedsLimit := p.countNewPeers(others, target)
			if exceedsLimit && 4*target.voterCount >= 3*source.voterCount {
				continue
			}
			cost := [3]int{toInt(exceedsLimit), newPeerCount, -source.voterCount}
			if (bestGroup == nil || slices.Compare(cost[:], bestCost[:]) < 0) && p.reachesMembers(group.members[:], target) {
				bestGroup, bestSource, bestCost = group, source, cost
			}
		}
	}
	return bestGroup, bestSource
}

// startRebalancingMove reports whether it started to move one of the group's shards. It prefers a
// shard that source does not lead, which needs no leadership transfer.
func (p *planner) startRebalancingMove(group *shardGroup, source, target *nodePlan) bool {
	for _, sourceLeads := range []bool{false, true} {
		for index, shard := range group.shards {
			if (shard.Leader.Node == source.NodeView) != sourceLeads || isUnreachable(shard.Leader.Node, target.NodeView, 0, 0) {
				continue
			}
			if p.addLearner(shard, target, "add a learner to balance replicas") {
				p.replaceMember(shard, source, target)
				group.shards = slices.Delete(group.shards, index, index+1)
				return true
			}
		}
	}
	return false
}
