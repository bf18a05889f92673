package storage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	joinTimeout     = 2 * time.Second
	minJoinInterval = 100 * time.Millisecond
	maxJoinInterval = time.Second
)

func (n *Node) describeSelf() *wire.Node {
	return &wire.Node{Id: n.id, Name: n.config.Name, Zone: n.config.Zone, Address: n.config.Address}
}

// checkClusterID rejects a gateway that has outlived its cluster, whose addresses another now uses.
// Clients would otherwise discover it, and read and write in two clusters. 0 matches every cluster.
func (n *Node) checkClusterID(clusterID uint64) error {
	if ownID := n.ClusterState().GetClusterId(); clusterID != 0 && ownID != 0 && clusterID != ownID {
		return fmt.Errorf("node belongs to cluster_id=%016x, not %016x; restart the gateway to move it", ownID, clusterID)
	}
	return nil
}

// runJoin registers this node's identity and address. It also tells a restarted node that its
// identity was retired in the meantime.
func (n *Node) runJoin() {
	clusterID := n.waitForClusterID()
	for interval := minJoinInterval; n.scope.Sleep(interval); interval = min(2*interval, maxJoinInterval) {
		for _, address := range n.listJoinAddresses() {
			err := n.joinThrough(address, clusterID)
			if err == nil {
				return
			}
			n.logger.Debug("join failed", "address", address, "error", err)
		}
	}
}

func (n *Node) listJoinAddresses() []string {
	addresses := slices.Clone(n.config.Seeds)
	for _, member := range cmp.Or(n.ClusterState(), n.previousState).GetNodes() {
		if address := n.FindAddress(member); !member.IsRetired() && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// joinThrough joins no other cluster than the node's own or, if it has none, clusterID.
func (n *Node) joinThrough(address string, clusterID uint64) error {
	ctx, cancel := context.WithTimeout(n.scope.Context(), joinTimeout)
	defer cancel()
	request := &wire.JoinRequest{Node: n.describeSelf(), ClusterId: cmp.Or(n.ClusterState().GetClusterId(), clusterID)}
	response := &wire.AdminResponse{}
	if err := n.pool.Get(address).Call(ctx, wire.Method_METHOD_JOIN, request, response); err != nil {
		return err
	}
	if err := response.Err(); err != nil {
		return err
	}
	return n.adoptClusterState(response.State, nil).Err()
}

func (n *Node) handlePushClusterState(_ *transport.Call, state *wire.ClusterState) *wire.AdminResponse {
	return n.adoptClusterState(state, nil)
}

func (n *Node) handlePushClusterDelta(_ *transport.Call, delta *wire.ClusterStateDelta) *wire.AdminResponse {
	known, version := n.ClusterState(), delta.State.GetVersion()
	if known != nil && known.ClusterId == delta.State.GetClusterId() && known.Version >= version {
		return &wire.AdminResponse{}
	}
	state := topology.ApplyDelta(known, delta)
	if state == nil {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "the delta of version=%d does not apply to version=%d", version, known.GetVersion())
	}
	return n.adoptClusterState(state, nil)
}

// sendClusterState sends the most recent change, and the whole state if the recipient needs more.
func (n *Node) sendClusterState(ctx context.Context, channel *transport.Channel) {
	response := &wire.AdminResponse{}
	if delta := n.clusterDelta.Load(); delta != nil {
		if err := channel.Call(ctx, wire.Method_METHOD_PUSH_CLUSTER_DELTA, delta, response); ctx.Err() != nil || err == nil && response.Err() == nil {
			return
		}
	}
	// A failure needs no handling: the next heartbeat shows the old version again.
	_ = channel.Call(ctx, wire.Method_METHOD_PUSH_CLUSTER_STATE, n.ClusterState(), &wire.AdminResponse{})
}

func (n *Node) handleBootstrap(_ *transport.Call, request *wire.BootstrapRequest) *wire.AdminResponse {
	if request.Incarnation != n.incarnation {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "incarnation=%016x is not this process", request.Incarnation)
	}
	return n.adoptClusterState(request.State, n.replicas.Bootstrap)
}

// adoptClusterState persists and publishes state if it is newer than the known one. If it is the
// node's first state, initialize (by default RecoverFirstReplicas) runs before any peer message is accepted.
func (n *Node) adoptClusterState(state *wire.ClusterState, initialize func(*wire.ClusterState) error) *wire.AdminResponse {
	n.membershipLock <- struct{}{}
	defer func() { <-n.membershipLock }()

	known := n.ClusterState()
	switch {
	case known != nil && known.ClusterId != state.GetClusterId():
		return wire.NewAdminFailure(wire.CodeConditionFailed, "node belongs to cluster_id=%016x, not %016x",
			known.ClusterId, state.GetClusterId())
	case known != nil && known.Version >= state.Version:
		return &wire.AdminResponse{}
	case state.IsDiscardedNode(n.id, known.GetVersion()):
		n.scope.Fail(fmt.Errorf("%w: node_id=%016x joined before generation=%d, which lacks it", ErrRejoin, n.id, state.GetGeneration()))
		return &wire.AdminResponse{}
	case state.FindNode(n.id) == nil:
		return wire.NewAdminFailure(wire.CodeInvalidArgument, "node_id=%016x is not in the cluster state", n.id)
	case state.FindNode(n.id).IsRetired():
		n.scope.Fail(fmt.Errorf("%w: node_id=%016x is retired", ErrRejoin, n.id))
		return &wire.AdminResponse{}
	}
	// The cluster ID is durable before any replica exists, so a node never holds the replicas of
	// one cluster while it is free to join another.
	err := n.saveClusterState(state)
	if err == nil && known == nil {
		if initialize == nil {
			initialize = n.replicas.RecoverFirstReplicas
		}
		if err = initialize(state); err != nil {
			n.scope.Fail(err)
		}
	}
	if err != nil {
		return wire.NewAdminFailure(wire.CodeUnavailable, "persist cluster state version=%d: %v", state.Version, err)
	}
	if known != nil {
		n.clusterDelta.Store(topology.NewDelta(known, state))
	}
	n.publishClusterState(state)
	n.replicas.TickAll()
	return &wire.AdminResponse{}
}

func (n *Node) publishClusterState(state *wire.ClusterState) {
	weights := make(map[string]uint32)
	for _, tenant := range state.GetConfig().GetTenants() {
		weights[tenant.Name] = tenant.Weight
	}
	n.admission.SetTenantWeights(weights)
	if n.config.OnConfig != nil {
		n.config.OnConfig(state.GetConfig())
	}
	n.peers.ObserveClusterState(state)
	n.shardHistory.Store(n.shardHistory.Load().Extend(state))
	n.clusterState.store(state)
}

// announcementInterval separates the announcements of a node whose address the cluster state lacks.
const announcementInterval = 500 * time.Millisecond

// runAnnouncer tells every known address where this node is, and asks the metadata shard to record it, for as
// long as the cluster state has another address.
func (n *Node) runAnnouncer() {
	for isRunning := true; isRunning; isRunning = n.scope.Sleep(announcementInterval) {
		if recorded := n.ClusterState().FindNode(n.id); recorded == nil || recorded.Address == n.config.Address {
			continue
		}
		var calls sync.WaitGroup
		for _, address := range n.listJoinAddresses() {
			calls.Go(func() { n.peers.AnnounceAddress(address) })
		}
		// This process's controller reaches the metadata shard through FindAddress.
		if err := n.joinThrough(n.config.Address, 0); err != nil {
			n.logger.Debug("the new address is not recorded yet", "error", err)
		}
		calls.Wait()
	}
}
