package controller

import (
	"context"
	"errors"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// A retired identity quarantines its data, so only the shards' descriptors can prove that retirement is
// safe: a shard's availability can end, but a demotion stays committed. See journal/bug-retired-intact-disks.md.

var errStaleView = errors.New("the cluster state has changed since the reports were collected")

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

// listRetirableNodes returns the removed nodes that are voters of no shard, and the replaced ones that are members of
// none, so that no promotion of theirs is in flight. A replaced node that returns before then catches up, and needs no
// rebuild. It also stays while a controller without entry version 4, which fences no promotion, can take over.
func (v *clusterView) listRetirableNodes() []*wire.Node {
	var retirable []*wire.Node
	for _, node := range v.nodes {
		isRequiredBy := func(shard *shardView) bool {
			member := shard.descriptor.FindReplicaOnNode(node.Id)
			return member.IsVoter() || member != nil && !node.isRemoving()
		}
		isCandidate := node.isRemoving() || node.isReplaced() && v.state.EntryVersion >= wire.EntryVersion4
		if isCandidate && v.hasCurrentDescriptors() && !slices.ContainsFunc(v.shards, isRequiredBy) {
			retirable = append(retirable, node.Node)
		}
	}
	return retirable
}

// retireNodes reports whether it retired a node. It commits only on view.state, which was read before the
// reports were collected, so fencePromotions invalidates a view of any age.
func (l *controlLoop) retireNodes(view *clusterView) bool {
	retirable := view.listRetirableNodes()
	if len(retirable) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		for _, candidate := range retirable {
			node := state.FindNode(candidate.Id)
			if state.Version != view.state.Version && !node.IsRetired() {
				return errStaleView
			}
			node.State = wire.NodeState_NODE_STATE_RETIRED
		}
		return nil
	})
	if err == nil {
		l.config.Logger.Info("identities retired", "nodes", retirable)
	} else if l.ctx.Err() == nil && !errors.Is(err, errStaleView) {
		l.config.Logger.Warn("retiring identities failed", "nodes", retirable, "error", err)
	}
	return err == nil
}

// fencePromotions raises the state's version if steps promote a node that another view can show as retirable,
// because a promotion changes only its shard. It returns steps without those promotions if the commit fails.
func (l *controlLoop) fencePromotions(steps []step) []step {
	if !slices.ContainsFunc(steps, isPromotion) {
		return steps
	}
	// This read follows the reports, so a node that becomes a candidate later is a member in every view of it.
	current := l.loadState()
	needsFence := func(planned step) bool {
		node := current.FindNode(planned.subject.Id)
		return isPromotion(planned) && node != nil && (node.IsRetired() || isRetirementCandidate(current, node))
	}
	if !slices.ContainsFunc(steps, needsFence) {
		return steps
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.StepTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		if slices.ContainsFunc(steps, func(planned step) bool { return needsFence(planned) && state.FindNode(planned.subject.Id).IsRetired() }) {
			return errStaleView
		}
		state.Version++
		return nil
	})
	if err == nil {
		return steps
	}
	if l.ctx.Err() == nil {
		l.config.Logger.Warn("fencing promotions failed", "error", err)
	}
	return slices.DeleteFunc(slices.Clone(steps), needsFence)
}

// isRetirementCandidate reports whether node is removing, or can be replaced by another identity in state.
func isRetirementCandidate(state *wire.ClusterState, node *wire.Node) bool {
	return node.State == wire.NodeState_NODE_STATE_REMOVING || slices.ContainsFunc(state.Nodes, func(other *wire.Node) bool {
		return other.Id != node.Id && !other.IsRetired() && other.Name == node.Name && other.Address == node.Address
	})
}

func isPromotion(planned step) bool {
	return planned.request.GetChangeReplicas().GetPromoteReplicaId() != 0
}

func promotesRemovingNode(planned step) bool {
	return isPromotion(planned) && planned.subject.State == wire.NodeState_NODE_STATE_REMOVING
}
