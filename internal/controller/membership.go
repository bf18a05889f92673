package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// commitChange updates the cluster state and pushes the result to the nodes in the background.
func (s *Service) commitChange(ctx context.Context, mutate func(*wire.ClusterState) error) (*wire.ClusterState, error) {
	previous, next, err := s.metadata.updateState(ctx, mutate)
	if err != nil {
		return nil, err
	}
	if next.Version != previous.Version {
		// The previous addresses include a node that this change retires.
		addresses := append(topology.ListAddresses(previous), topology.ListAddresses(next)...)
		slices.Sort(addresses)
		s.goroutines.Go(func() { s.pushState(s.ctx, next, topology.NewDelta(previous, next), slices.Compact(addresses)) })
	}
	return next, nil
}

func (s *Service) joinNode(ctx context.Context, request *wire.JoinRequest) (*wire.ClusterState, error) {
	joiner := request.Node
	if err := topology.ValidateNode(joiner); err != nil {
		return nil, wire.NewRequestError(wire.CodeInvalidArgument, "%v", err)
	}
	cached := s.config.Node.ClusterState()
	if request.ClusterId != 0 && request.ClusterId != cached.ClusterId {
		return nil, wire.NewRequestError(wire.CodeInvalidArgument, "node %q has cluster_id=%016x, but this cluster has cluster_id=%016x",
			joiner.Name, request.ClusterId, cached.ClusterId)
	}
	mutate := func(state *wire.ClusterState) error {
		if !needsAdmission(state, joiner) {
			return nil
		}
		// The check follows the read and the put is conditional, so a join that was delayed cannot
		// admit an identity that has left the address in the meantime.
		report, err := s.verifyJoiner(ctx, joiner)
		// The state makes a discarded node quarantine its data.
		if err == nil && !state.IsDiscardedNode(joiner.Id, report.ClusterStateVersion) {
			topology.AdmitNode(state, joiner)
		}
		return err
	}
	if needsAdmission(cached, joiner) {
		return s.commitChange(ctx, mutate)
	}
	// A known node must get an answer without the metadata shard: after an interrupted bootstrap, that
	// shard has no quorum until the node has the state.
	ctx, cancel := context.WithTimeout(ctx, s.config.ReportTimeout)
	defer cancel()
	if state, err := s.commitChange(ctx, mutate); err == nil {
		return state, nil
	}
	return s.config.Node.ClusterState(), nil
}

func needsAdmission(state *wire.ClusterState, joiner *wire.Node) bool {
	known := state.FindNode(joiner.Id)
	return known == nil || !known.IsRetired() && !haveSameAttributes(known, joiner)
}

func haveSameAttributes(a, b *wire.Node) bool {
	return a.GetAddress() == b.GetAddress() && a.GetName() == b.GetName() && a.GetZone() == b.GetZone()
}

func (s *Service) verifyJoiner(ctx context.Context, joiner *wire.Node) (*wire.NodeReport, error) {
	// The channel to a node that has just started may still be in its dial backoff.
	ctx, cancel := context.WithTimeout(ctx, s.config.ReportTimeout)
	defer cancel()
	report, err := adminclient.WaitForReport(ctx, s.pool, joiner.Address)
	if err != nil {
		return nil, fmt.Errorf("node %q is not reachable: %w", joiner.Name, err)
	}
	if present := report.GetNode(); present.GetId() != joiner.Id || !haveSameAttributes(present, joiner) {
		return nil, wire.NewRequestError(wire.CodeConditionFailed, "address=%s belongs to node %q with node_id=%016x, not to node %q with node_id=%016x",
			joiner.Address, present.GetName(), present.GetId(), joiner.Name, joiner.Id)
	}
	return report, nil
}

func (s *Service) administerCluster(ctx context.Context, request *wire.ClusterAdminRequest) (*wire.ClusterState, error) {
	if clusterID := s.config.Node.ClusterState().ClusterId; request.ClusterId != 0 && request.ClusterId != clusterID {
		return nil, fmt.Errorf("the node belongs to cluster_id=%016x, expected %016x", clusterID, request.ClusterId)
	}
	if _, isRemoval := request.Action.(*wire.ClusterAdminRequest_RemoveNode); isRemoval {
		return s.commitRemoval(ctx, request)
	}
	return s.commitChange(ctx, func(state *wire.ClusterState) error {
		if err := fenceWithoutView(state, request); err != nil {
			return err
		}
		original := state.CloneVT()
		// A request that changes nothing passes on any version, because it may be the retry of one that has applied.
		if err := s.applyAction(ctx, state, request); err != nil || state.EqualVT(original) {
			return err
		}
		return checkStateVersion(original, request.ExpectedStateVersion)
	})
}

// fenceWithoutView checks the version of an action on a node that cannot have applied yet. A view takes ReportTimeout beside a
// silent node, under updateLock, and every commit fences all the requests that wait for that lock.
func fenceWithoutView(state *wire.ClusterState, request *wire.ClusterAdminRequest) error {
	var hasResult func(*wire.Node) bool
	switch action := request.Action.(type) {
	case *wire.ClusterAdminRequest_DrainNode:
		hasResult = func(node *wire.Node) bool {
			return topology.MatchesNode(node, action.DrainNode) && node.State == wire.NodeState_NODE_STATE_DRAINING
		}
	case *wire.ClusterAdminRequest_UndrainNode:
		hasResult = func(node *wire.Node) bool {
			return topology.MatchesNode(node, action.UndrainNode) && node.State == wire.NodeState_NODE_STATE_ACTIVE
		}
	case *wire.ClusterAdminRequest_RemoveNode:
		hasResult = func(node *wire.Node) bool {
			return topology.MatchesNode(node, action.RemoveNode) && (node.IsRemoving() || node.IsRetired())
		}
	}
	if hasResult == nil || slices.ContainsFunc(state.Nodes, hasResult) {
		return nil
	}
	return checkStateVersion(state, request.ExpectedStateVersion)
}

// applyAction applies any action but a removal to state.
func (s *Service) applyAction(ctx context.Context, state *wire.ClusterState, request *wire.ClusterAdminRequest) error {
	switch action := request.Action.(type) {
	case *wire.ClusterAdminRequest_DrainNode:
		return placement.SetNodeState(s.collectView(ctx, state), action.DrainNode, wire.NodeState_NODE_STATE_DRAINING)
	case *wire.ClusterAdminRequest_UndrainNode:
		return placement.SetNodeState(s.collectView(ctx, state), action.UndrainNode, wire.NodeState_NODE_STATE_ACTIVE)
	case *wire.ClusterAdminRequest_ApplyConfig:
		if err := s.checkNewSettings(ctx, state, action.ApplyConfig); err != nil {
			return err
		}
		return reviseConfig(state, action.ApplyConfig, request.ExpectedRevision)
	case *wire.ClusterAdminRequest_ChangeAccess:
		return s.reviseAccess(ctx, state, action.ChangeAccess)
	case *wire.ClusterAdminRequest_DismissGateways:
		dismissGateways(state, action.DismissGateways.GetAddresses())
		return nil
	case *wire.ClusterAdminRequest_ChangeNamespaces:
		return changeNamespaces(state, action.ChangeNamespaces)
	case *wire.ClusterAdminRequest_RecordBackupUnixMs:
		state.LastBackupUnixMs = max(state.LastBackupUnixMs, action.RecordBackupUnixMs)
		return nil
	case *wire.ClusterAdminRequest_ReadState:
		return nil
	default:
		return wire.NewRequestError(wire.CodeInvalidArgument, "the cluster administration request has no known action")
	}
}

// commitRemoval commits the state removing first, under which the node's promotions are fenced, and
// then retires the node if new reports allow it.
func (s *Service) commitRemoval(ctx context.Context, request *wire.ClusterAdminRequest) (*wire.ClusterState, error) {
	nodeID, nameOrID := uint64(0), request.GetRemoveNode()
	marked, err := s.commitChange(ctx, func(state *wire.ClusterState) error {
		if err := fenceWithoutView(state, request); err != nil {
			return err
		}
		view := s.collectView(ctx, state)
		node, err := placement.ResolveNode(view, nameOrID)
		if err != nil {
			return err
		}
		if !node.IsRemoving() && !node.IsRetired() {
			if err := checkStateVersion(state, request.ExpectedStateVersion); err != nil {
				return err
			}
		}
		err = removeNode(view, nameOrID)
		// The name can belong to a new identity by the time of a retry.
		nodeID, nameOrID = node.Id, fmt.Sprintf("%016x", node.Id)
		return err
	})
	if err != nil || marked.FindNode(nodeID).IsRetired() {
		return marked, err
	}
	retired, err := s.commitChange(ctx, func(state *wire.ClusterState) error {
		if !state.FindNode(nodeID).IsRemoving() {
			return nil
		}
		return removeNode(s.collectView(ctx, state), nameOrID)
	})
	if err != nil {
		s.config.Logger.Info("the retirement is left to the controller", "node", nameOrID, "error", err)
		return marked, nil
	}
	return retired, nil
}

// removeNode marks a node in view.state as removing, and with it the identities without replicas that it supersedes. It retires one
// that is removing already and is a member of no shard: a shard can lose a second voter before the demotion commits.
func removeNode(view *placement.ClusterView, nameOrID string) error {
	node, err := placement.ResolveNode(view, nameOrID)
	if err != nil || node.IsRetired() {
		return err
	}
	replicaCount := 0
	for _, shard := range view.Shards {
		replica := shard.Descriptor.FindReplicaOnNode(node.Id)
		if replica == nil {
			continue
		}
		replicaCount++
		if !node.IsLive() && replica.IsVoter() && !shard.IsAvailable() {
			return wire.NewRequestError(wire.CodeConditionFailed, "node %q is a voter of shard_id=%d, which is unavailable and may need that disk; restore the shard first",
				nameOrID, shard.Descriptor.ShardId)
		}
	}
	if node.IsLive() && replicaCount > 0 {
		return wire.NewRequestError(wire.CodeConditionFailed, "node %q is live and has %d replicas; drain it and wait until it has none", nameOrID, replicaCount)
	}
	if node.IsRemoving() && node.MemberShardCount == 0 && (node.IsLive() || view.HasCurrentDescriptors) {
		node.State = wire.NodeState_NODE_STATE_RETIRED
		return nil
	}
	for _, other := range view.Nodes {
		if other == node || other.Representative == node && !other.IsRetired() && other.MemberShardCount == 0 {
			other.MarkRemoving()
		}
	}
	return nil
}

// checkStateVersion accepts any state if expectedVersion is 0.
func checkStateVersion(state *wire.ClusterState, expectedVersion uint64) error {
	if expectedVersion != 0 && expectedVersion != state.Version {
		return wire.NewRequestError(wire.CodeRequestFenced, "the cluster state has version=%d, expected %d", state.Version, expectedVersion)
	}
	return nil
}
