package controller

import (
	"context"
	"fmt"
	"slices"
	"strconv"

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
		addresses := append(listAddresses(previous), listAddresses(next)...)
		slices.Sort(addresses)
		s.goroutines.Go(func() { s.pushState(s.ctx, next, topology.NewDelta(previous, next), slices.Compact(addresses)) })
	}
	return next, nil
}

func (s *Service) joinNode(ctx context.Context, request *wire.JoinRequest) (*wire.ClusterState, error) {
	joiner := request.Node
	if err := topology.ValidateNode(joiner); err != nil {
		return nil, newRequestError(wire.CodeInvalidArgument, "%v", err)
	}
	cached := s.config.Node.ClusterState()
	if request.ClusterId != 0 && request.ClusterId != cached.ClusterId {
		return nil, newRequestError(wire.CodeInvalidArgument, "node %q has cluster_id=%016x, but this cluster has cluster_id=%016x",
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
			admitNode(state, joiner)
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
	report, err := waitForReport(ctx, s.pool, joiner.Address)
	if err != nil {
		return nil, fmt.Errorf("node %q is not reachable: %w", joiner.Name, err)
	}
	if present := report.GetNode(); present.GetId() != joiner.Id || !haveSameAttributes(present, joiner) {
		return nil, newRequestError(wire.CodeConditionFailed, "address=%s belongs to node %q with node_id=%016x, not to node %q with node_id=%016x",
			joiner.Address, present.GetName(), present.GetId(), joiner.Name, joiner.Id)
	}
	return report, nil
}

// admitNode adds joiner or updates its attributes. It retires no earlier identity with the same name and
// address, whose data directory may only be unmounted. See retirement.go. The drain of that identity continues,
// because a failing disk that is being drained can make its node quarantine the data.
func admitNode(state *wire.ClusterState, joiner *wire.Node) {
	if known := state.FindNode(joiner.Id); known != nil {
		known.Name, known.Zone, known.Address = joiner.Name, joiner.Zone, joiner.Address
		return
	}
	admitted := &wire.Node{Id: joiner.Id, Name: joiner.Name, Zone: joiner.Zone, Address: joiner.Address}
	for _, earlier := range slices.Backward(state.Nodes) {
		if earlier.Name == joiner.Name && earlier.Address == joiner.Address && !earlier.IsRetired() {
			if earlier.State == wire.NodeState_NODE_STATE_DRAINING && !earlier.IsRemoving() {
				admitted.State = earlier.State
			}
			break
		}
	}
	state.Nodes = append(state.Nodes, admitted)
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
			return matchesNode(node, action.DrainNode) && node.State == wire.NodeState_NODE_STATE_DRAINING
		}
	case *wire.ClusterAdminRequest_UndrainNode:
		hasResult = func(node *wire.Node) bool {
			return matchesNode(node, action.UndrainNode) && node.State == wire.NodeState_NODE_STATE_ACTIVE
		}
	case *wire.ClusterAdminRequest_RemoveNode:
		hasResult = func(node *wire.Node) bool {
			return matchesNode(node, action.RemoveNode) && (node.IsRemoving() || node.IsRetired())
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
		return setNodeState(s.collectView(ctx, state), action.DrainNode, wire.NodeState_NODE_STATE_DRAINING)
	case *wire.ClusterAdminRequest_UndrainNode:
		return setNodeState(s.collectView(ctx, state), action.UndrainNode, wire.NodeState_NODE_STATE_ACTIVE)
	case *wire.ClusterAdminRequest_ApplyConfig:
		if err := s.checkNewShardKeys(ctx, state, action.ApplyConfig); err != nil {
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
		return newRequestError(wire.CodeInvalidArgument, "the cluster administration request has no known action")
	}
}

// setNodeState changes a node in view.state.
func setNodeState(view *clusterView, nameOrID string, nodeState wire.NodeState) error {
	node, err := resolveNode(view, nameOrID)
	if err != nil {
		return err
	}
	if node.IsRetired() {
		return newRequestError(wire.CodeConditionFailed, "node %q is retired", nameOrID)
	}
	if nodeState == wire.NodeState_NODE_STATE_DRAINING && node.State != nodeState {
		// The identities at one address are one node.
		remainingAddresses := map[string]bool{}
		for _, other := range view.nodes {
			if other.Address != node.Address && !other.isSuperseded() && other.State == wire.NodeState_NODE_STATE_ACTIVE {
				remainingAddresses[other.Address] = true
			}
		}
		if remainingCount := len(remainingAddresses); remainingCount < topology.ReplicationFactor {
			return newRequestError(wire.CodeConditionFailed, "draining node %q would leave %d active nodes, but each shard needs %d; add a node first",
				nameOrID, remainingCount, topology.ReplicationFactor)
		}
	}
	node.State, node.RemovalRequested = nodeState, false
	return nil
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
		node, err := resolveNode(view, nameOrID)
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
func removeNode(view *clusterView, nameOrID string) error {
	node, err := resolveNode(view, nameOrID)
	if err != nil || node.IsRetired() {
		return err
	}
	replicaCount := 0
	for _, shard := range view.shards {
		replica := shard.descriptor.FindReplicaOnNode(node.Id)
		if replica == nil {
			continue
		}
		replicaCount++
		if !node.isLive() && replica.IsVoter() && !shard.isAvailable() {
			return newRequestError(wire.CodeConditionFailed, "node %q is a voter of shard_id=%d, which is unavailable and may need that disk; restore the shard first",
				nameOrID, shard.descriptor.ShardId)
		}
	}
	if node.isLive() && replicaCount > 0 {
		return newRequestError(wire.CodeConditionFailed, "node %q is live and has %d replicas; drain it and wait until it has none", nameOrID, replicaCount)
	}
	if node.IsRemoving() && node.memberShardCount == 0 && (node.isLive() || view.hasCurrentDescriptors) {
		node.State = wire.NodeState_NODE_STATE_RETIRED
		return nil
	}
	for _, other := range view.nodes {
		if other == node || other.representative == node && !other.IsRetired() && other.memberShardCount == 0 {
			other.MarkRemoving()
		}
	}
	return nil
}

// resolveNode returns the one node in view.state that matches nameOrID. It returns a retired or superseded node only
// if no other node matches.
func resolveNode(view *clusterView, nameOrID string) (*nodeView, error) {
	var match *nodeView
	for _, node := range view.nodes[:len(view.state.Nodes)] {
		switch {
		case !matchesNode(node.Node, nameOrID):
		case match == nil || match.IsRetired() || match.isSuperseded() && !node.IsRetired():
			match = node
		case !node.IsRetired() && !node.isSuperseded():
			return nil, newRequestError(wire.CodeInvalidArgument, "node %q is ambiguous: use the node ID %016x or %016x", nameOrID, match.Id, node.Id)
		}
	}
	if match == nil {
		return nil, newRequestError(wire.CodeNotFound, "no node has the name or ID %.128q", nameOrID)
	}
	return match, nil
}

func matchesNode(node *wire.Node, nameOrID string) bool {
	nodeID, err := strconv.ParseUint(nameOrID, 16, 64)
	return node.GetName() == nameOrID || err == nil && node.GetId() == nodeID
}
