package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/wire"
)

// statePollInterval separates the polls of a node that has no live peer.
const statePollInterval = time.Second

// selectCluster sets selector.ClusterID to the cluster of most addresses.
func (n *Node) selectCluster(selector *seeds.Selector[struct{}], addresses []string) error {
	_, err := selector.Select(n.scope.Context(), n.pool.Network(), addresses, func(ctx context.Context, address string) (uint64, struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout)
		defer cancel()
		report := &wire.NodeReport{}
		err := n.pool.Get(address).Call(ctx, wire.Method_METHOD_NODE_REPORT, &wire.NodeReportRequest{}, report)
		if err == nil && report.ClusterId == 0 {
			err = fmt.Errorf("address=%s belongs to no cluster", address)
		}
		return report.ClusterId, struct{}{}, err
	})
	return err
}

// waitForClusterID returns the node's own cluster or, on an empty disk, that of most seeds. If they select none after
// a quarantine, it returns the previous cluster once one of its nodes answers. It returns 0 if the node closes first.
func (n *Node) waitForClusterID() uint64 {
	var selector seeds.Selector[struct{}]
	var loggedConflict string
	for interval := minJoinInterval; n.ClusterState() == nil; interval = min(2*interval, maxJoinInterval) {
		err := n.selectCluster(&selector, n.config.Seeds)
		if err == nil {
			return selector.ClusterID
		}
		if previousID := n.previousState.GetClusterId(); previousID != 0 && n.selectCluster(&seeds.Selector[struct{}]{ClusterID: previousID}, n.listJoinAddresses()) == nil {
			return previousID
		}
		if errors.Is(err, seeds.ErrConflict) && err.Error() != loggedConflict {
			loggedConflict = err.Error()
			n.logger.Warn("the node joins no cluster; correct --seeds or the nodes at those addresses", "error", err)
		}
		if n.logger.Debug("the seeds select no cluster", "error", err); !n.scope.Sleep(interval) {
			return 0
		}
	}
	return n.ClusterState().ClusterId
}

// checkSeeds warns if the disk belongs to another cluster than most seeds, as after a start with the wrong ones.
func (n *Node) checkSeeds() {
	ownID := n.ClusterState().GetClusterId()
	if ownID == 0 {
		return
	}
	var selector seeds.Selector[struct{}]
	if err := n.selectCluster(&selector, n.config.Seeds); errors.Is(err, seeds.ErrConflict) {
		n.logger.Warn("correct --seeds or the nodes at those addresses", "error", err)
	} else if err == nil && selector.ClusterID != ownID {
		n.logger.Warn("the node stays in the cluster of its data directory, which is not that of most seeds; correct --seeds, or drain and remove the node there",
			"cluster_id", wire.ClusterID(ownID), "seed_cluster_id", wire.ClusterID(selector.ClusterID))
	}
}

// runStatePoller asks each known address in turn for a newer cluster state while no peer is live. Peers push the state
// otherwise. A node whose peers have all been replaced would never learn that, or that it has been removed.
func (n *Node) runStatePoller() {
	for index := 0; n.scope.Sleep(statePollInterval); index++ {
		if n.ClusterState() == nil || n.hasLivePeer() {
			continue
		}
		addresses := slices.DeleteFunc(n.listJoinAddresses(), func(address string) bool { return address == n.config.Address })
		if len(addresses) == 0 {
			continue
		}
		address := addresses[index%len(addresses)]
		if err := n.pollClusterState(address); err != nil {
			n.logger.Debug("cluster state poll failed", "address", address, "error", err)
		}
	}
}

func (n *Node) hasLivePeer() bool {
	for _, peer := range n.peers.List() {
		if peer.IsLive() {
			return true
		}
	}
	return false
}

func (n *Node) pollClusterState(address string) error {
	ctx, cancel := context.WithTimeout(n.scope.Context(), joinTimeout)
	defer cancel()
	request, response := &wire.WatchClusterStateRequest{KnownVersion: n.ClusterState().Version}, &wire.WatchClusterStateResponse{}
	err := n.pool.Get(address).Call(ctx, wire.Method_METHOD_WATCH_CLUSTER_STATE, request, response)
	// A response without the topology changes no membership, and the controller pushes the rest.
	if err != nil || response.State == nil || response.TopologyUnchanged {
		return err
	}
	return n.adoptClusterState(response.State, nil).Err()
}
