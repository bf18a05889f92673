package placement

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// resolveMemberships counts each node's shards. An abandoned shard cannot change, so its descriptor is current,
// and a removed node does not wait to leave it.
func (v *ClusterView) resolveMemberships() {
	v.HasCurrentDescriptors = true
	for _, shard := range v.Shards {
		v.HasCurrentDescriptors = v.HasCurrentDescriptors && (shard.IsAvailable() || shard.IsAbandoned())
		for _, voter := range shard.Voters {
			voter.Node.MemberShardCount++
			voter.Node.voterShardCount++
		}
		for _, learner := range shard.Learners {
			learner.Node.MemberShardCount += toInt(!learner.Node.IsRemoving() || !shard.IsAbandoned())
		}
	}
}

// resolveSuccessors links each node that is down to the live identity with its name and address. The two are
// data directories of one process, and either can run next. If all are down, the last one that has replicas, or else
// the last one, represents those without replicas. It is no successor, because one of those may be about to report.
func (v *ClusterView) resolveSuccessors() {
	type endpoint struct{ name, address string }
	computeRank := func(node *NodeView) int { return 2*toInt(node.IsLive()) + toInt(node.MemberShardCount > 0) }
	currentByEndpoint := map[endpoint]*NodeView{}
	for _, node := range v.Nodes {
		key := endpoint{node.Name, node.Address}
		if current := currentByEndpoint[key]; !node.IsRetired() && (current == nil || computeRank(node) >= computeRank(current)) {
			currentByEndpoint[key] = node
		}
	}
	for _, node := range v.Nodes {
		current := currentByEndpoint[endpoint{node.Name, node.Address}]
		if current != nil && current != node && !node.IsLive() && (current.IsLive() || node.MemberShardCount == 0) {
			node.Representative = current
			if current.IsLive() {
				node.successor = current
			}
		}
	}
	for _, shard := range v.Shards {
		for _, voter := range shard.Voters {
			if voter.Node.isReplaced() && !shard.IsAvailable() {
				voter.Node.successor.displacesRequiredVoter = true
			}
		}
	}
}

// isReplaced reports whether another identity runs instead of the node, which is not retired yet.
func (n *NodeView) isReplaced() bool { return n.successor != nil && !n.IsRetired() }

// IsSuperseded reports whether the node's name means another identity to an operator. It holds for a replaced node.
func (n *NodeView) IsSuperseded() bool { return n.Representative != nil && !n.IsRetired() }

// HasDeparted reports whether the node is not expected to return, so that its repair starts without a delay.
func (n *NodeView) HasDeparted() bool {
	return n.IsRetired() || n.isReplaced() || n.IsRemoving() && !n.IsLive()
}

// IsAbandoned reports whether all voters are retired, so that the shard stays unavailable for good.
func (s *ShardView) IsAbandoned() bool {
	return !slices.ContainsFunc(s.Voters, func(voter *ReplicaView) bool { return !voter.Node.IsRetired() })
}

// ListRetirableNodes returns the removed and the replaced nodes that are members of no shard, so that config_index
// refuses any promotion of theirs that is in flight. A replaced node that returns before then catches up, and needs no
// rebuild.
func (v *ClusterView) ListRetirableNodes() []*wire.Node {
	var retirable []*wire.Node
	for _, node := range v.Nodes {
		isCandidate := node.IsRemoving() || node.isReplaced()
		if isCandidate && v.HasCurrentDescriptors && node.MemberShardCount == 0 {
			retirable = append(retirable, node.Node)
		}
	}
	return retirable
}
