package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// MarkRelayedNodes sets NodeView.UnreachableController. It completes a view before the control loop publishes it.
func (v *ClusterView) MarkRelayedNodes(isRelayed func(address string) bool) {
	for _, shard := range v.Shards {
		if shard.Descriptor.ShardId != wire.MetadataShardID || shard.Leader == nil {
			continue
		}
		for _, node := range v.Nodes {
			if isRelayed(node.Address) {
				node.UnreachableController = shard.Leader.Node
			}
		}
	}
}

// hasCutLink reports whether target and a live node of members have missed each other's heartbeats for delay, in either
// direction, or are the controller's node and one that it reaches only through a relay.
func hasCutLink(members []*nodePlan, target *nodePlan, delay time.Duration) bool {
	isCut := func(observer, node *NodeView) bool {
		return node.UnreachableController == observer || isUnreachable(observer, node, delay, delay)
	}
	return slices.ContainsFunc(members, func(member *nodePlan) bool {
		return member != target && member.IsLive() && (isCut(member.NodeView, target.NodeView) || isCut(target.NodeView, member.NodeView))
	})
}

// reachesMembers reports whether no link between target and members is known to be cut for StableDelay. A shard with such a
// link between two voters stops when the third fails.
func (p *planner) reachesMembers(members []*nodePlan, target *nodePlan) bool {
	return !hasCutLink(members, target, p.policy.StableDelay)
}

// prefersAnotherTarget reports whether a repair's learner is not ready and behind a cut link, while a healthy node has working
// links to the voters. A new learner recovers only once it reaches every voter, and its links are unknown before it is added.
func (p *planner) prefersAnotherTarget(shard *shardPlan, learner *ReplicaView) bool {
	// The peers of a node that has just returned may not have reached it yet.
	target := p.getNode(learner)
	return !shard.isReady(learner) && target.hasLongRun && !p.reachesMembers(shard.members, target) && slices.ContainsFunc(p.nodes, func(node *nodePlan) bool {
		return node.isHealthy() && !slices.Contains(shard.members, node) && p.reachesMembers(shard.members, node)
	})
}
