package controller

import (
	"context"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// A retired identity quarantines its data, so only the shards' descriptors can prove that retirement is
// safe: a shard's availability can end, but a demotion stays committed. See journal/bug-retired-intact-disks.md.

// resolveSuccessors links each node that is down to the live identity with its name and address. The two are
// data directories of one process, and either can run next.
func (v *clusterView) resolveSuccessors() {
	liveByAddress := map[string]*nodeView{}
	for _, node := range v.nodes {
		if node.isLive() {
			liveByAddress[node.Address] = node
		}
	}
	for _, node := range v.nodes {
		if live := liveByAddress[node.Address]; live != nil && live.Name == node.Name && !node.isLive() {
			node.successor = live
		}
	}
	for _, shard := range v.shards {
		for _, voter := range shard.voters {
			if voter.node.isReplaced() && !shard.isAvailable() {
				voter.node.successor.displacesRequiredVoter = true
			}
		}
	}
}

// isReplaced reports whether another identity runs instead of the node, which is not retired yet.
func (n *nodeView) isReplaced() bool { return n.successor != nil && !n.IsRetired() }

func (n *nodeView) isRemoving() bool { return n.State == wire.NodeState_NODE_STATE_REMOVING }

// hasDeparted reports whether the node is not expected to return, so that its repair starts without a delay.
func (n *nodeView) hasDeparted() bool {
	return n.IsRetired() || n.isReplaced() || n.isRemoving() && !n.isLive()
}

// hasCurrentDescriptors is false while a shard may have voters that its descriptor in the view lacks.
// A shard whose voters are all retired cannot change.
func (v *clusterView) hasCurrentDescriptors() bool {
	return !slices.ContainsFunc(v.shards, func(shard *shardView) bool { return !shard.isAvailable() && !shard.isAbandoned() })
}

// isAbandoned reports whether all voters are retired, so that the shard stays unavailable for good.
func (s *shardView) isAbandoned() bool {
	return !slices.ContainsFunc(s.voters, func(voter *replicaView) bool { return !voter.node.IsRetired() })
}

// listRetirableNodes returns the removed nodes that are voters of no shard, and the replaced ones that are also
// no shard's third copy. A replaced node that returns before then catches up, and needs no rebuild.
func (v *clusterView) listRetirableNodes() []*wire.Node {
	var retirable []*wire.Node
	for _, node := range v.nodes {
		isRequiredBy := func(shard *shardView) bool {
			member := shard.descriptor.FindReplicaOnNode(node.Id)
			return member.IsVoter() || member != nil && !node.isRemoving() && len(shard.voters) < topology.ReplicationFactor
		}
		if (node.isRemoving() || node.isReplaced()) && v.hasCurrentDescriptors() && !slices.ContainsFunc(v.shards, isRequiredBy) {
			retirable = append(retirable, node.Node)
		}
	}
	return retirable
}

// retireNodes reports whether it retired a node. It skips one whose entry differs from that in retirable.
func (l *controlLoop) retireNodes(retirable []*wire.Node) bool {
	if len(retirable) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		for _, node := range state.Nodes {
			if slices.ContainsFunc(retirable, node.EqualVT) {
				node.State = wire.NodeState_NODE_STATE_RETIRED
			}
		}
		return nil
	})
	if err == nil {
		l.config.Logger.Info("identities retired", "nodes", retirable)
	} else if l.ctx.Err() == nil {
		l.config.Logger.Warn("retiring identities failed", "nodes", retirable, "error", err)
	}
	return err == nil
}

func promotesRemovingNode(planned step) bool {
	return planned.request.GetChangeReplicas().GetPromoteReplicaId() != 0 && planned.subject.State == wire.NodeState_NODE_STATE_REMOVING
}
