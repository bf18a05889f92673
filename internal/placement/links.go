package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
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

// findSilentLinks sets nodePlan.silences and nodePlan.lastingCuts.
func (p *planner) findSilentLinks(view *ClusterView) {
	for _, observer := range p.nodes {
		for _, peer := range observer.Report.GetPeers() {
			if judged := view.nodeByID[peer.NodeId]; peer.UnreachableMs != 0 && judged != nil && judged.IsLive() {
				node := p.nodes[judged.index]
				silence := max(observer.silences[node], time.Duration(peer.UnreachableMs)*time.Millisecond)
				observer.silences[node] = silence
				node.silences[observer] = silence
			}
		}
	}
	for _, node := range p.nodes {
		for other, silence := range node.silences {
			// The peers of a node that has just returned may not have reached it yet.
			if silence >= p.policy.ReplaceSilentDelay && node.hasLongRun && other.hasLongRun {
				node.lastingCuts = append(node.lastingCuts, other)
			}
		}
	}
}

// isCutFromZone reports whether node has lasting cuts to several nodes in the zone of other.
func isCutFromZone(node, other *nodePlan) bool {
	return node.zoneIndex != other.zoneIndex && countSameZone(node.lastingCuts, other) > 1
}

// hasLastingCut is false for a cut between two whole zones, around which a third of all data would move into the third zone.
func hasLastingCut(a, b *nodePlan) bool {
	return slices.Contains(a.lastingCuts, b) && (!isCutFromZone(a, b) || !isCutFromZone(b, a))
}

// hasCutLink reports whether target and a live node of members have missed each other's heartbeats for StableDelay, or are the
// controller's node and one that it reaches only through a relay. Nodes that are not peers exchange no heartbeats, so their
// link is presumed to be like the others into the same zone.
func (p *planner) hasCutLink(members []*nodePlan, target *nodePlan) bool {
	for _, member := range members {
		if member.UnreachableController == target.NodeView || target.UnreachableController == member.NodeView {
			return true
		}
		if len(member.silences)+len(target.silences) > 0 && (member.silences[target] >= p.policy.StableDelay ||
			(isCutFromZone(member, target) || isCutFromZone(target, member)) && !p.arePeers(member, target)) {
			return true
		}
	}
	return false
}

// hasSilentLink reports whether two of nodes have missed their last heartbeats.
func hasSilentLink(nodes []*nodePlan) bool {
	return slices.ContainsFunc(nodes, func(node *nodePlan) bool {
		return slices.ContainsFunc(nodes, func(other *nodePlan) bool { return node.silences[other] > 0 })
	})
}

// reachesReplicas reports whether node, as the leader, could replicate to the shard's voters and to the learners of its repair.
func (p *planner) reachesReplicas(shard *shardPlan, node *nodePlan) bool {
	for other, silence := range node.silences {
		replica := shard.Descriptor.FindReplicaOnNode(other.Id)
		isNeeded := replica.IsVoter() || replica != nil && len(shard.Voters) < topology.ReplicationFactor
		if isNeeded && silence >= p.policy.StableDelay && other.hasLongRun {
			return false
		}
	}
	return true
}

// prefersAnotherTarget reports whether a repair's learner is not ready and behind a cut link, while a healthy node has working
// links to the voters. A learner's links are unknown before it is added.
func (p *planner) prefersAnotherTarget(shard *shardPlan, learner *ReplicaView) bool {
	target := p.getNode(learner)
	return !shard.isReady(learner) && target.hasLongRun && p.hasCutLink(shard.members, target) &&
		slices.ContainsFunc(p.nodes, func(node *nodePlan) bool {
			return node.isHealthy() && !slices.Contains(shard.members, node) && !p.hasCutLink(shard.members, node)
		})
}
