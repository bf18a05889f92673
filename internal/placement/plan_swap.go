package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// The calls that nodes serve are balanced by swaps: a node gives the leadership of a busy shard to another, and takes that of
// a quiet one in return. A swap keeps both nodes' counts, so the balancing of counts has nothing to undo, and it lowers
// the sum of the nodes' squared costs, so swaps end. A cost of 1 is a shard at its split threshold.
const (
	// Two nodes are imbalanced if their costs differ by minCostDifference and by minCostRatio.
	minCostDifference = 0.25
	minCostRatio      = 1.25
	// minSwapGain is the least part of the difference that a swap must remove.
	minSwapGain = 0.25
	// maxSwapCount bounds the swaps of one period of the load window.
	maxSwapCount = 8
	// maxSwapSourceCount bounds the search to the nodes with the highest costs.
	maxSwapSourceCount = 16
)

type weightedShard struct {
	*shardPlan
	cost float64
}

// nodeCost is the sum of the costs of the shards that a node leads.
type nodeCost struct {
	*nodePlan
	cost float64
	// shards are those that a swap may take.
	shards []weightedShard
	// isExcluded is true if a shard's cost is unknown or the node has a swap in this round.
	isExcluded bool
}

// swapLeaders balances the sustained calls that the nodes serve.
func (p *planner) swapLeaders() {
	nodes := p.computeNodeCosts()
	swapCount := 0
	for _, source := range nodes[:min(len(nodes), maxSwapSourceCount)] {
		for _, target := range slices.Backward(nodes) {
			if source.isExcluded || swapCount == maxSwapCount ||
				source.cost-target.cost < minCostDifference || source.cost < minCostRatio*target.cost {
				break
			}
			if target.isExcluded {
				continue
			}
			if heavy, light := p.chooseSwap(source, target); heavy != nil {
				p.transferLeadership(heavy, heavy.findVoter(target.nodePlan), "transfer leadership to balance load")
				p.transferLeadership(light, light.findVoter(source.nodePlan), "transfer leadership to balance load")
				source.isExcluded, target.isExcluded = true, true
				swapCount++
			}
		}
	}
}

// computeNodeCosts returns the nodes that may swap, the highest cost first.
func (p *planner) computeNodeCosts() []*nodeCost {
	nodes := make([]*nodeCost, len(p.nodes))
	for index, node := range p.nodes {
		nodes[index] = &nodeCost{nodePlan: node, isExcluded: !node.isStable}
	}
	for _, shard := range p.shards {
		if shard.Descriptor.ShardId == wire.MetadataShardID || shard.Leader == nil {
			continue
		}
		rates, isKnown := p.history.load.getSustainedRates(shard.Descriptor.ShardId)
		node, cost := nodes[p.getProjectedLeader(shard).index], rates.Calls/p.limits.MaxCallRate()
		node.cost += cost
		node.isExcluded = node.isExcluded || !isKnown
		if shard.isSettled() {
			node.shards = append(node.shards, weightedShard{shard, cost})
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node *nodeCost) bool { return node.isExcluded })
	slices.SortStableFunc(nodes, func(a, b *nodeCost) int { return cmp.Compare(b.cost, a.cost) })
	return nodes
}

// listTransferable returns the shards of source that target can lead.
func (p *planner) listTransferable(source, target *nodeCost) []weightedShard {
	return slices.DeleteFunc(slices.Clone(source.shards), func(shard weightedShard) bool {
		return !slices.Contains(shard.members, target.nodePlan) || !p.acceptsTransfer(shard.shardPlan) ||
			!p.canLead(shard.shardPlan, shard.findVoter(target.nodePlan))
	})
}

// chooseSwap returns the shards of source and target whose exchange leaves the least difference, or nil.
func (p *planner) chooseSwap(source, target *nodeCost) (heavy, light *shardPlan) {
	returnable := p.listTransferable(target, source)
	difference := source.cost - target.cost
	bestDifference := (1 - minSwapGain) * difference
	for _, given := range p.listTransferable(source, target) {
		for _, taken := range returnable {
			if remaining := math.Abs(difference - 2*(given.cost-taken.cost)); remaining < bestDifference {
				heavy, light, bestDifference = given.shardPlan, taken.shardPlan, remaining
			}
		}
	}
	return heavy, light
}
