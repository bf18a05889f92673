package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Load and size are balanced by swaps: a node gives a heavy shard to another and takes a light one in
// return. A swap keeps both nodes' counts, so the balancing of counts has nothing to undo, and it lowers
// the sum of the nodes' squared costs, so swaps end. A cost of 1 is a shard at its split threshold.
const (
	// Two nodes swap if their costs differ by minCostDifference and by minCostRatio.
	minCostDifference = 0.25
	minCostRatio      = 1.25
	// minSwapGain is the least part of the difference that a swap must remove.
	minSwapGain = 0.25
	// The swaps of one period of the load window. Replica swaps also wait for the previous ones.
	maxLeaderSwapCount  = 8
	maxReplicaSwapCount = 2
	// maxSwapSourceCount bounds the search to the nodes with the highest costs.
	maxSwapSourceCount = 16
)

// swapMove is one half of a replica swap. The descriptor does not show why it is an improvement, so a
// controller that has no record of it removes the learner.
type swapMove struct {
	sourceNodeID, targetNodeID uint64
	startedAt                  time.Time
}

type weightedShard struct {
	*shardPlan
	cost float64
}

// nodeCost is the sum of the costs of a node's shards.
type nodeCost struct {
	*nodePlan
	cost float64
	// shards are those that a swap may take.
	shards []weightedShard
	// isExcluded is true if a shard's cost is unknown or the node has a swap in this round.
	isExcluded bool
}

// swapRules describes one kind of swap.
type swapRules struct {
	maxCount int
	getCost  func(*shardPlan) (cost float64, isKnown bool)
	// listHolders returns the nodes that bear the shard's cost.
	listHolders func(*shardPlan) []*nodePlan
	canMove     func(shard *shardPlan, source, target *nodePlan) bool
	move        func(shard *shardPlan, source, target *nodePlan)
}

// swapLeaders balances the sustained calls that the nodes serve.
func (p *planner) swapLeaders() {
	findSuccessor := func(shard *shardPlan, target *nodePlan) *ReplicaView {
		if !slices.Contains(shard.members, target) {
			return nil
		}
		return shard.findVoter(target)
	}
	p.planSwaps(swapRules{
		maxCount: maxLeaderSwapCount,
		getCost: func(shard *shardPlan) (float64, bool) {
			rates, isKnown := p.history.load.getSustainedRates(shard.Descriptor.ShardId)
			return rates.Calls / p.limits.MaxCallRate(), isKnown
		},
		listHolders: func(shard *shardPlan) []*nodePlan {
			if shard.Leader == nil {
				return nil
			}
			return []*nodePlan{p.getProjectedLeader(shard)}
		},
		canMove: func(shard *shardPlan, _, target *nodePlan) bool {
			successor := findSuccessor(shard, target)
			return successor != nil && p.acceptsTransfer(shard) && p.canLead(shard, successor)
		},
		move: func(shard *shardPlan, _, target *nodePlan) {
			p.transferLeadership(shard, findSuccessor(shard, target), "transfer leadership to balance load")
		},
	})
}

// swapReplicas balances the size and the sustained writes of the nodes of each zone.
func (p *planner) swapReplicas() {
	p.planSwaps(swapRules{
		maxCount: maxReplicaSwapCount,
		getCost: func(shard *shardPlan) (float64, bool) {
			rates, hasRates := p.history.load.getSustainedRates(shard.Descriptor.ShardId)
			sizeBytes, hasSize := shard.GetSizeBytes()
			return rates.Writes/p.limits.MaxCallRate() + float64(sizeBytes)/float64(p.limits.MaxSizeBytes()), hasRates && hasSize
		},
		listHolders: func(shard *shardPlan) []*nodePlan { return shard.members },
		canMove: func(shard *shardPlan, source, target *nodePlan) bool {
			if source.zoneIndex != target.zoneIndex || shard.hasStep || len(shard.Strays) > 0 || slices.Contains(shard.members, target) {
				return false
			}
			// The target receives this shard before it sheds the other one.
			if shard.lacksMargin(target, 0) {
				return false
			}
			_, exceedsLimit := p.countNewPeers(excludeNode(shard.members, source), target)
			return !exceedsLimit && !isUnreachable(shard.Leader.Node, target.NodeView, 0, 0) && p.reachesMembers(shard.members, target)
		},
		move: func(shard *shardPlan, source, target *nodePlan) {
			if p.addLearner(shard, target, "add a learner to balance size and writes") {
				p.Steps[len(p.Steps)-1].swapSourceNodeID = source.Id
				p.replaceMember(shard, source, target)
			}
		},
	})
}

func (p *planner) planSwaps(rules swapRules) {
	nodes := p.computeNodeCosts(rules)
	swapCount := 0
	for _, source := range nodes[:min(len(nodes), maxSwapSourceCount)] {
		for _, target := range slices.Backward(nodes) {
			if source.isExcluded || swapCount == rules.maxCount ||
				source.cost-target.cost < minCostDifference || source.cost < minCostRatio*target.cost {
				break
			}
			if target.isExcluded {
				continue
			}
			if heavy, light := chooseSwap(rules, source, target); heavy != nil {
				rules.move(heavy, source.nodePlan, target.nodePlan)
				rules.move(light, target.nodePlan, source.nodePlan)
				source.isExcluded, target.isExcluded = true, true
				swapCount++
			}
		}
	}
}

// computeNodeCosts returns the nodes that may swap, the highest cost first.
func (p *planner) computeNodeCosts(rules swapRules) []*nodeCost {
	nodes := make([]*nodeCost, len(p.nodes))
	for index, node := range p.nodes {
		nodes[index] = &nodeCost{nodePlan: node, isExcluded: !node.isStable}
	}
	for _, shard := range p.shards {
		if shard.Descriptor.ShardId == wire.MetadataShardID {
			continue
		}
		cost, isKnown := rules.getCost(shard)
		isSettled := shard.isSettled()
		for _, holder := range rules.listHolders(shard) {
			node := nodes[holder.index]
			node.cost += cost
			node.isExcluded = node.isExcluded || !isKnown
			if isSettled {
				node.shards = append(node.shards, weightedShard{shard, cost})
			}
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node *nodeCost) bool { return node.isExcluded })
	slices.SortStableFunc(nodes, func(a, b *nodeCost) int { return cmp.Compare(b.cost, a.cost) })
	return nodes
}

// chooseSwap returns the shards of source and target whose exchange leaves the least difference, or nil.
func chooseSwap(rules swapRules, source, target *nodeCost) (heavy, light *shardPlan) {
	var returnable []weightedShard
	for _, shard := range target.shards {
		if rules.canMove(shard.shardPlan, target.nodePlan, source.nodePlan) {
			returnable = append(returnable, shard)
		}
	}
	difference := source.cost - target.cost
	bestDifference := (1 - minSwapGain) * difference
	for _, given := range source.shards {
		if len(returnable) == 0 || !rules.canMove(given.shardPlan, source.nodePlan, target.nodePlan) {
			continue
		}
		for _, taken := range returnable {
			if remaining := math.Abs(difference - 2*(given.cost-taken.cost)); remaining < bestDifference {
				heavy, light, bestDifference = given.shardPlan, taken.shardPlan, remaining
			}
		}
	}
	return heavy, light
}

// chooseMoveSource returns the member that learner is to replace, or nil if it is surplus.
func (p *planner) chooseMoveSource(shard *shardPlan, learner *ReplicaView) *nodePlan {
	if source := shard.findStalledVoter(); source != nil {
		return source
	}
	switch move, found := p.history.swapMoves[shard.Descriptor.ShardId]; {
	case found && learner.Node.Id == move.sourceNodeID:
		// The counts are uneven until the swap's other half is complete, and must not reverse this one.
		return nil
	case found && learner.Node.Id == move.targetNodeID:
		if index := slices.IndexFunc(shard.members, func(member *nodePlan) bool { return member.Id == move.sourceNodeID }); index >= 0 {
			return shard.members[index]
		}
	}
	return p.chooseSource(shard.members, p.getNode(learner))
}

// observeSwapMoves keeps a move while the shard has a learner on its source or on its target.
func (h *History) observeSwapMoves(view *ClusterView, now time.Time) {
	if len(h.swapMoves) == 0 {
		return
	}
	isActive := map[uint64]bool{}
	for _, shard := range view.Shards {
		move, found := h.swapMoves[shard.Descriptor.ShardId]
		if found && shard.Descriptor.FindReplicaOnNode(move.sourceNodeID) != nil && shard.Descriptor.FindReplicaOnNode(move.targetNodeID) != nil {
			isActive[shard.Descriptor.ShardId] = shard.Descriptor.IsJoint() || len(shard.Learners) > 0 && len(shard.Voters) > 2
		}
	}
	maps.DeleteFunc(h.swapMoves, func(shardID uint64, move swapMove) bool {
		return !isActive[shardID] || hasLasted(move.startedAt, h.policy.LearnerTimeout, now)
	})
}
