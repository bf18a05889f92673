package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// A retired identity quarantines its data, so only the shards' descriptors can prove that retirement is
// safe: a shard's availability can end, but a demotion stays committed. See journal/bugs/retired-intact-disks.md.

var errStaleView = errors.New("the cluster state has changed since the reports were collected")

// retireNodes reports whether it retired a node or announced that. It commits only on view.state, which was read before
// the reports were collected, so fencePromotions invalidates a view of any age. The retirement of a replaced node
// needs a second view, which follows its announcement, so that no other node's promotion needs the fence.
func (l *controlLoop) retireNodes(view *placement.ClusterView) bool {
	retirable := view.ListRetirableNodes()
	if len(retirable) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		for _, candidate := range retirable {
			switch node := state.FindNode(candidate.Id); {
			case node.IsRetired():
			case state.Version != view.State.Version:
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
func (l *controlLoop) fencePromotions(steps []placement.Step) []placement.Step {
	if !slices.ContainsFunc(steps, isPromotion) {
		return steps
	}
	// This read follows the reports, so a node that becomes a candidate later is a member in every view of it.
	current, isCurrent := l.loadState()
	storedShards := topology.NewShardMap(current.Shards)
	needsFence := func(planned placement.Step) bool {
		node := current.FindNode(planned.Subject.Id)
		if !isPromotion(planned) || node == nil || node.IsRetired() {
			return isPromotion(planned) && node != nil
		}
		// Every view that can still commit starts from a descriptor that is no older than the stored one.
		isStored := storedShards[planned.Request.ShardId].FindReplicaOnNode(node.Id).GetId() == planned.Request.GetChangeReplicas().PromoteReplicaId
		// The cache can lack an announcement.
		return !isStored && (isRetirementCandidate(node) || !isCurrent && hasOtherIdentity(current, node))
	}
	if !slices.ContainsFunc(steps, needsFence) {
		return steps
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.StepTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		if slices.ContainsFunc(steps, func(planned placement.Step) bool {
			return needsFence(planned) && state.FindNode(planned.Subject.Id).IsRetired()
		}) {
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

func isPromotion(planned placement.Step) bool {
	return planned.Request.GetChangeReplicas().GetPromoteReplicaId() != 0
}
