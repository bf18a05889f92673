package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// A retired identity quarantines its data, so only the shards' descriptors can prove that retirement is
// safe: a shard's availability can end, but a demotion stays committed. See journal/bugs/retired-intact-disks.md.

var errStaleView = errors.New("the cluster state has changed since the reports were collected")

// resolveMemberships counts each node's shards. An abandoned shard cannot change, so its descriptor is current,
// and a removed node does not wait to leave it.
func (v *clusterView) resolveMemberships() {
	v.hasCurrentDescriptors = true
	for _, shard := range v.shards {
		v.hasCurrentDescriptors = v.hasCurrentDescriptors && (shard.isAvailable() || shard.isAbandoned())
		for _, voter := range shard.voters {
			voter.node.memberShardCount++
			voter.node.voterShardCount++
		}
		for _, learner := range shard.learners {
			learner.node.memberShardCount += toInt(!learner.node.IsRemoving() || !shard.isAbandoned())
		}
	}
}

// resolveSuccessors links each node that is down to the live identity with its name and address. The two are
// data directories of one process, and either can run next. If all are down, the last one that has replicas, or else
// the last one, represents those without replicas. It is no successor, because one of those may be about to report.
func (v *clusterView) resolveSuccessors() {
	type endpoint struct{ name, address string }
	computeRank := func(node *nodeView) int { return 2*toInt(node.isLive()) + toInt(node.memberShardCount > 0) }
	currentByEndpoint := map[endpoint]*nodeView{}
	for _, node := range v.nodes {
		key := endpoint{node.Name, node.Address}
		if current := currentByEndpoint[key]; !node.IsRetired() && (current == nil || computeRank(node) >= computeRank(current)) {
			currentByEndpoint[key] = node
		}
	}
	for _, node := range v.nodes {
		current := currentByEndpoint[endpoint{node.Name, node.Address}]
		if current != nil && current != node && !node.isLive() && (current.isLive() || node.memberShardCount == 0) {
			node.representative = current
			if current.isLive() {
				node.successor = current
			}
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

// isSuperseded reports whether the node's name means another identity to an operator. It holds for a replaced node.
func (n *nodeView) isSuperseded() bool { return n.representative != nil && !n.IsRetired() }

// hasDeparted reports whether the node is not expected to return, so that its repair starts without a delay.
func (n *nodeView) hasDeparted() bool {
	return n.IsRetired() || n.isReplaced() || n.IsRemoving() && !n.isLive()
}

// isAbandoned reports whether all voters are retired, so that the shard stays unavailable for good.
func (s *shardView) isAbandoned() bool {
	return !slices.ContainsFunc(s.voters, func(voter *replicaView) bool { return !voter.node.IsRetired() })
}

// listRetirableNodes returns the removed and the replaced nodes that are members of no shard, so that config_index
// refuses any promotion of theirs that is in flight. A replaced node that returns before then catches up, and needs no
// rebuild.
func (v *clusterView) listRetirableNodes() []*wire.Node {
	var retirable []*wire.Node
	for _, node := range v.nodes {
		isCandidate := node.IsRemoving() || node.isReplaced()
		if isCandidate && v.hasCurrentDescriptors && node.memberShardCount == 0 {
			retirable = append(retirable, node.Node)
		}
	}
	return retirable
}

// retireNodes reports whether it retired a node or announced that. It commits only on view.state, which was read before
// the reports were collected, so fencePromotions invalidates a view of any age. The retirement of a replaced node
// needs a second view, which follows its announcement, so that no other node's promotion needs the fence.
func (l *controlLoop) retireNodes(view *clusterView) bool {
	retirable := view.listRetirableNodes()
	if len(retirable) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		for _, candidate := range retirable {
			switch node := state.FindNode(candidate.Id); {
			case node.IsRetired():
			case state.Version != view.state.Version:
				return errStaleView
			case isRetirementCandidate(node):
				node.State = wire.NodeState_NODE_STATE_RETIRED
			default:
				node.RetirementAnnounced = true
			}
		}
		return nil
	})
	if retired := slices.DeleteFunc(slices.Clone(retirable), func(node *wire.Node) bool { return !isRetirementCandidate(node) }); err == nil && len(retired) > 0 {
		l.config.Logger.Info("identities retired", "nodes", retired)
	} else if err != nil && l.ctx.Err() == nil && !errors.Is(err, errStaleView) {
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
	current, isCurrent := l.loadState()
	storedShards := topology.NewShardMap(current.Shards)
	needsFence := func(planned step) bool {
		node := current.FindNode(planned.subject.Id)
		if !isPromotion(planned) || node == nil || node.IsRetired() {
			return isPromotion(planned) && node != nil
		}
		// Every view that can still commit starts from a descriptor that is no older than the stored one.
		isStored := storedShards[planned.request.ShardId].FindReplicaOnNode(node.Id).GetId() == planned.request.GetChangeReplicas().PromoteReplicaId
		// The cache can lack an announcement.
		return !isStored && (isRetirementCandidate(node) || !isCurrent && hasOtherIdentity(current, node))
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
		// Once syncShards has stored the learners, a retry needs no fence.
		l.shardsSyncedAt = time.Time{}
		return steps
	}
	if l.ctx.Err() == nil {
		l.config.Logger.Warn("fencing promotions failed", "error", err)
	}
	return slices.DeleteFunc(slices.Clone(steps), needsFence)
}

// isRetirementCandidate reports whether a view of the state that has node can retire it.
func isRetirementCandidate(node *wire.Node) bool {
	return node.IsRemoving() || node.RetirementAnnounced
}

// hasOtherIdentity reports whether another identity in state can replace node.
func hasOtherIdentity(state *wire.ClusterState, node *wire.Node) bool {
	return slices.ContainsFunc(state.Nodes, func(other *wire.Node) bool {
		return other.Id != node.Id && !other.IsRetired() && other.Name == node.Name && other.Address == node.Address
	})
}

func isPromotion(planned step) bool {
	return planned.request.GetChangeReplicas().GetPromoteReplicaId() != 0
}
