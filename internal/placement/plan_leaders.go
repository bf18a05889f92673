package placement

import (
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// rebalanceLeaders moves leaders off unhealthy nodes, then evens out the leaders of the data shards.
func (p *planner) rebalanceLeaders() {
	var balanceable []*shardPlan
	for _, shard := range p.shards {
		if !p.acceptsTransfer(shard) {
			continue
		}
		if !shard.Leader.Node.mayKeepLeaders() || !p.reachesReplicas(shard, p.getNode(shard.Leader)) {
			if successor := p.chooseLeader(shard); successor != nil && p.getNode(successor).isStable {
				p.transferLeadership(shard, successor, "transfer leadership off an unhealthy node")
			}
		} else if shard.candidate == nil && shard.Descriptor.ShardId != wire.MetadataShardID {
			balanceable = append(balanceable, shard)
		}
	}
	// Large differences go first, so that few leaders move twice.
	maxLeaderCount := slices.MaxFunc(p.nodes, func(a, b *nodePlan) int { return a.leaderCount - b.leaderCount }).leaderCount
	for minDifference := maxLeaderCount; minDifference > 0; minDifference /= 2 {
		for _, shard := range balanceable {
			if !shard.hasStep {
				p.balanceLeader(shard, minDifference)
			}
		}
	}
	if slices.ContainsFunc(p.nodes, func(node *nodePlan) bool { return node.isStable && isImbalanced(maxLeaderCount, node.leaderCount) }) {
		p.relayLeader(balanceable)
	}
}

// relayLeader evens out two nodes that no single transfer connects, with two transfers through a third
// node whose count stays the same. It plans one such pair, and only when no other transfer is recent.
func (p *planner) relayLeader(shards []*shardPlan) {
	if len(p.history.transfers) > 0 || slices.ContainsFunc(shards, func(shard *shardPlan) bool { return shard.hasStep }) {
		return
	}
	// exits has, for each node, the shard whose transfer reaches the node with the fewest leaders.
	type transfer struct {
		shard     *shardPlan
		successor *ReplicaView
	}
	exits := make(map[*nodePlan]transfer)
	for _, shard := range shards {
		successor, known := p.chooseLeader(shard), exits[p.getNode(shard.Leader)]
		if successor != nil && p.getNode(successor).acceptsBalancing() &&
			(known.shard == nil || p.getNode(successor).leaderCount < p.getNode(known.successor).leaderCount) {
			exits[p.getNode(shard.Leader)] = transfer{shard, successor}
		}
	}
	for _, shard := range shards {
		for _, voter := range shard.Voters {
			exit := exits[p.getNode(voter)]
			if voter == shard.Leader || exit.shard == nil || !p.getNode(voter).acceptsBalancing() || !p.canLead(shard, voter) ||
				!isImbalanced(p.getNode(shard.Leader).leaderCount, p.getNode(exit.successor).leaderCount) {
				continue
			}
			p.transferLeadership(exit.shard, exit.successor, "transfer leadership to balance leaders")
			p.transferLeadership(shard, voter, "transfer leadership to balance leaders")
			return
		}
	}
}

// acceptsBalancing reports whether a transfer that is not urgent may end at the node. Writes wait during a
// transfer, and the backlogs of a node's other shards can occupy all its workers for seconds.
func (n *nodePlan) acceptsBalancing() bool {
	return n.isStable && !n.isCatchingUp
}

// canLead requires that the voter has applied its own promotion. It would otherwise ignore the transfer, and
// writes would wait for the timeout. A voter behind a cut link only succeeds a leader that cannot stay.
func (p *planner) canLead(shard *shardPlan, voter *ReplicaView) bool {
	return shard.isReady(voter) && voter.Report.Shard.FindReplica(voter.id).IsVoter() &&
		shard.isReachable(voter) && !p.isCorrupt(shard, voter) &&
		(p.reachesReplicas(shard, p.getNode(voter)) || !shard.Leader.Node.mayKeepLeaders() || p.isCorrupt(shard, shard.Leader))
}

func (p *planner) balanceLeader(shard *shardPlan, minDifference int) {
	source := p.getNode(shard.Leader)
	lowersImbalance := func(target *nodePlan) bool {
		return target.acceptsBalancing() && source.leaderCount-target.leaderCount >= minDifference && isImbalanced(source.leaderCount, target.leaderCount)
	}
	if !slices.ContainsFunc(shard.members, lowersImbalance) {
		return
	}
	successor := p.chooseLeader(shard)
	if successor != nil && lowersImbalance(p.getNode(successor)) && p.getNode(successor).newLeaderCount < p.policy.MaxMovesPerNode {
		p.transferLeadership(shard, successor, "transfer leadership to balance leaders")
	}
}

// getProjectedLeader counts a recent transfer as complete, because reports may not show it yet.
func (p *planner) getProjectedLeader(shard *shardPlan) *nodePlan {
	if transfer, found := p.history.transfers[shard.Descriptor.ShardId]; found {
		for _, voter := range shard.Voters {
			if voter.Node.Id == transfer.targetNodeID {
				return p.getNode(voter)
			}
		}
	}
	return p.getNode(shard.Leader)
}

// acceptsTransfer spaces a shard's transfers by StableDelay. A leader drops proposals during a
// transfer, so one that keeps failing must not be repeated in every round.
func (p *planner) acceptsTransfer(shard *shardPlan) bool {
	_, isRecent := p.history.transfers[shard.Descriptor.ShardId]
	return !isRecent && shard.acceptsStep()
}

// chooseLeader returns the ready follower that is best suited to lead, or nil.
func (p *planner) chooseLeader(shard *shardPlan) *ReplicaView {
	var best *ReplicaView
	var bestCost [2]int
	for _, voter := range shard.Voters {
		node := p.getNode(voter)
		if voter == shard.Leader || !p.canLead(shard, voter) {
			continue
		}
		cost := [2]int{toInt(!node.isStable) + toInt(!node.isHealthy()), node.leaderCount}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = voter, cost
		}
	}
	return best
}

// vacateLeadership transfers leadership so that the leader can be demoted. It waits for a healthy
// follower to become stable. If both followers are unhealthy it accepts a draining one, or a shard
// whose voters are all draining could never move.
func (p *planner) vacateLeadership(shard *shardPlan) {
	successor := p.chooseLeader(shard)
	if successor == nil || !p.acceptsTransfer(shard) {
		return
	}
	if node := p.getNode(successor); node.isStable || node.isDraining() && !node.Report.DiskFull {
		p.transferLeadership(shard, successor, "transfer leadership before a demotion")
	}
}

func (p *planner) transferLeadership(shard *shardPlan, successor *ReplicaView, description string) {
	request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_TransferLeadershipTo{TransferLeadershipTo: successor.id}}
	p.addStep(shard, shard.Leader.Node, successor.Node, request, description)
	shard.hasStep = true
	if shard.Descriptor.ShardId != wire.MetadataShardID {
		p.getNode(shard.Leader).leaderCount--
		p.getNode(successor).leaderCount++
		p.getNode(successor).newLeaderCount++
	}
}

// changeSender lets the other voter of a shard that waits for its repair lead, if that has a free slot. Only leaders send snapshots.
func (p *planner) changeSender(shard *shardPlan) {
	if len(shard.Voters) >= topology.ReplicationFactor || !p.acceptsTransfer(shard) {
		return
	}
	successor := p.chooseLeader(shard)
	if successor != nil && p.getNode(successor).isStable && p.getNode(successor).sending.acceptsTransfer(shard, p.policy) {
		p.getNode(successor).sending.addTransfer(shard)
		p.transferLeadership(shard, successor, "transfer leadership to spread a repair")
	}
}
