package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// forcedStateVersionMargin makes a cluster state that bypasses the metadata shard supersede every
// version that only the lost nodes know.
const forcedStateVersionMargin = 1 << 20

// survivorRecovery is one run of TrustSurvivors.
type survivorRecovery struct {
	pool        *transport.Pool
	lostNodeIDs []uint64
	view        *clusterView
	// emptyNodes answer at the address of a lost node and belong to no cluster.
	emptyNodes []*wire.Node
	// addedReplicaCounts has the new voters of this run, by node ID.
	addedReplicaCounts map[uint64]int
}

// TrustSurvivors makes every shard continue without lostNodeNames (names or hexadecimal IDs), and
// returns the number of replicas that accepted. Replicas stop waiting for those nodes, and a shard
// that has no quorum without them is reconfigured by force. Acknowledged writes that no surviving
// voter has are lost. It works without the metadata shard, refuses a node that is live, and is idempotent.
func TrustSurvivors(ctx context.Context, pool *transport.Pool, addresses []string, lostNodeNames []string) (int, error) {
	status, err := FetchStatus(ctx, pool, addresses)
	if err != nil {
		return 0, err
	}
	r := &survivorRecovery{pool: pool, addedReplicaCounts: map[uint64]int{}}
	if r.lostNodeIDs, err = resolveLostNodes(status, lostNodeNames); err != nil {
		return 0, err
	}
	state, err := fetchNewestState(ctx, pool, status)
	if err != nil {
		return 0, err
	}
	if err := r.collectView(ctx, state); err != nil {
		return 0, err
	}
	if err := r.admitEmptyNodes(ctx); err != nil {
		return 0, err
	}
	return r.recoverShards(ctx)
}

// recoverShards makes another pass for the children that a forced reconfiguration has split off on its
// survivor. Before that they have no surviving voter with data, or are unknown.
func (r *survivorRecovery) recoverShards(ctx context.Context) (replicaCount int, err error) {
	isRecovered := map[uint64]bool{}
	for {
		var failures []error
		hasForced := false
		for _, shard := range r.view.shards {
			shardID := shard.descriptor.ShardId
			if isRecovered[shardID] {
				continue
			}
			acceptedCount, err := r.recoverShard(ctx, shard)
			replicaCount += acceptedCount
			if isRecovered[shardID] = err == nil; err != nil {
				failures = append(failures, fmt.Errorf("shard_id=%d: %w", shardID, err))
			}
			hasForced = hasForced || err == nil && !r.hasSurvivingQuorum(shard)
		}
		if !hasForced {
			return replicaCount, errors.Join(failures...)
		}
		// A child's replica reports its data a moment after its parent's response.
		sleepContext(ctx, 2*retryDelay)
		if err := r.collectView(ctx, r.view.state); err != nil {
			return replicaCount, err
		}
	}
}

// resolveLostNodes returns every identity that matches a name and is not live. A wiped node has a
// live identity and a lost one with the same name.
func resolveLostNodes(status *wire.ClusterStatus, names []string) ([]uint64, error) {
	if len(names) == 0 {
		return nil, newRequestError(wire.CodeInvalidArgument, "the list of lost nodes is empty")
	}
	var nodeIDs []uint64
	for _, name := range names {
		previousCount := len(nodeIDs)
		for _, node := range status.Nodes {
			if !node.Live && matchesNode(node.Node, name) {
				nodeIDs = append(nodeIDs, node.Node.Id)
			}
		}
		if len(nodeIDs) == previousCount {
			return nil, newRequestError(wire.CodeInvalidArgument, "node %q is live or unknown; only a node that is down can be declared lost", name)
		}
	}
	return nodeIDs, nil
}

// fetchNewestState returns the highest version that a live node has cached, with the addresses of status.
func fetchNewestState(ctx context.Context, pool *transport.Pool, status *wire.ClusterStatus) (*wire.ClusterState, error) {
	var newest *wire.ClusterState
	for _, node := range status.Nodes {
		if !node.Live {
			continue
		}
		response := &wire.WatchClusterStateResponse{}
		callCtx, cancel := context.WithTimeout(ctx, clientCallTimeout)
		err := pool.Get(node.Node.Address).Call(callCtx, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("fetch the cluster state from node %q: %w", node.Node.Name, err)
		}
		if response.State.GetVersion() > newest.GetVersion() {
			newest = response.State
		}
	}
	if newest == nil {
		return nil, errors.New("no live node has a cluster state")
	}
	return relocateNodes(newest, func(node *wire.Node) string {
		for _, listed := range status.Nodes {
			if listed.Live && listed.Node.Id == node.Id {
				return listed.Node.Address
			}
		}
		return node.Address
	}), nil
}

func (r *survivorRecovery) isLost(nodeID uint64) bool { return slices.Contains(r.lostNodeIDs, nodeID) }

func (r *survivorRecovery) hasSurvivingQuorum(shard *shardView) bool {
	return shard.descriptor.HasQuorum(func(member *wire.Replica) bool { return !r.isLost(member.NodeId) })
}

func (r *survivorRecovery) collectView(ctx context.Context, state *wire.ClusterState) error {
	reports := collectReports(ctx, r.pool, listAddresses(state), clientCallTimeout)
	r.view, r.emptyNodes = newClusterView(state, reports), nil
	for _, report := range reports {
		if r.isLost(report.Node.Id) {
			return newRequestError(wire.CodeInvalidArgument, "node %q is live; only a node that is down can be declared lost", report.Node.Name)
		}
		isReplaced := func(node *wire.Node) bool { return r.isLost(node.Id) && node.Address == report.Node.Address }
		if report.ClusterId == 0 && slices.ContainsFunc(state.Nodes, isReplaced) && topology.ValidateNode(report.Node) == nil {
			r.emptyNodes = append(r.emptyNodes, report.Node)
		}
	}
	return nil
}

// admitEmptyNodes gives a cluster's only live node a second one. Joining needs the metadata shard,
// and that shard needs a second voter. Its next update stores the state that is pushed here.
func (r *survivorRecovery) admitEmptyNodes(ctx context.Context) error {
	liveNodes := slices.DeleteFunc(slices.Clone(r.view.nodes), func(node *nodeView) bool { return !node.isLive() })
	if len(liveNodes) != 1 || len(r.emptyNodes) == 0 || r.hasSurvivingQuorum(r.view.shards[0]) || r.checkOtherNodesLive() != nil {
		return nil
	}
	state := r.view.state.CloneVT()
	state.Version += forcedStateVersionMargin
	state.TopologyVersion = state.Version
	for _, node := range r.emptyNodes {
		admitNode(state, node)
	}
	for _, node := range slices.Concat([]*wire.Node{liveNodes[0].Node}, r.emptyNodes) {
		if _, err := retryAdmin(ctx, r.pool, []string{node.Address}, wire.Method_METHOD_PUSH_CLUSTER_STATE, state); err != nil {
			return fmt.Errorf("push the cluster state to node %q: %w", node.Name, err)
		}
	}
	return r.collectView(ctx, state)
}

// checkOtherNodesLive is a precondition of a forced reconfiguration: a node that does not report may
// hold a newer descriptor, under which the shard has a quorum or has been reconfigured already.
func (r *survivorRecovery) checkOtherNodesLive() error {
	for _, node := range r.view.nodes {
		if !node.isLive() && !node.IsRetired() && !r.isLost(node.Id) {
			return newRequestError(wire.CodeConditionFailed, "node %q is down too; start it, or name it as lost", node.Name)
		}
	}
	return nil
}

// recoverShard returns the number of replicas that accepted a request.
func (r *survivorRecovery) recoverShard(ctx context.Context, shard *shardView) (int, error) {
	recipients := slices.DeleteFunc(slices.Concat(shard.voters, shard.learners, shard.strays), func(replica *replicaView) bool {
		return !slices.ContainsFunc(replica.report.GetAwaitedNodeIds(), r.isLost)
	})
	request := &wire.ShardAdminRequest{
		ShardId: shard.descriptor.ShardId,
		Action:  &wire.ShardAdminRequest_TrustSurvivors{TrustSurvivors: &wire.TrustSurvivors{LostNodeIds: r.lostNodeIDs}},
	}
	if !r.hasSurvivingQuorum(shard) {
		survivor, forced, err := r.planForcedReconfiguration(shard)
		if err != nil {
			return 0, err
		}
		recipients = []*replicaView{survivor}
		request.Action = &wire.ShardAdminRequest_ForceReconfiguration{ForceReconfiguration: forced}
	}
	for index, recipient := range recipients {
		request.NodeId = recipient.node.Id
		if _, err := retryAdmin(ctx, r.pool, []string{recipient.node.Address}, wire.Method_METHOD_SHARD_ADMIN, request); err != nil {
			return index, fmt.Errorf("node %q: %w", recipient.node.Name, err)
		}
	}
	return len(recipients), nil
}

// planForcedReconfiguration selects the surviving voter with the most up-to-date log. Only a joint
// configuration can have several. The choice is deterministic, so a repeated run cannot start a second group.
func (r *survivorRecovery) planForcedReconfiguration(shard *shardView) (*replicaView, *wire.ForceReconfiguration, error) {
	if err := r.checkOtherNodesLive(); err != nil {
		return nil, nil, err
	}
	survivors := slices.DeleteFunc(slices.Clone(shard.voters), func(voter *replicaView) bool { return voter.report.GetShard() == nil })
	if len(survivors) == 0 {
		return nil, nil, newRequestError(wire.CodeConditionFailed, "no voter with data survives")
	}
	survivor := slices.MaxFunc(survivors, func(a, b *replicaView) int {
		return cmp.Or(cmp.Compare(a.report.LastLogTerm, b.report.LastLogTerm), cmp.Compare(a.report.LastLogIndex, b.report.LastLogIndex))
	})
	target := r.chooseTarget(survivor.node)
	if target == nil {
		return nil, nil, newRequestError(wire.CodeConditionFailed,
			"no healthy node can hold a second voter; start a node with an empty disk at the address of a lost node")
	}
	r.addedReplicaCounts[target.Id]++
	return survivor, &wire.ForceReconfiguration{LostNodeIds: r.lostNodeIDs, Replaced: shard.descriptor, TargetNodeId: target.Id}, nil
}

// chooseTarget returns the node for a new voter, or nil. It prefers another zone, then a node that
// is not draining, then the fewest replicas.
func (r *survivorRecovery) chooseTarget(survivor *nodeView) *nodeView {
	candidates := slices.DeleteFunc(slices.Clone(r.view.nodes), func(node *nodeView) bool {
		return node == survivor || !node.isLive() || node.report.DiskFull || node.report.DiskStalled
	})
	if len(candidates) == 0 {
		return nil
	}
	getCost := func(node *nodeView) []int {
		return []int{toInt(node.Zone == survivor.Zone), toInt(node.isDraining()), len(node.report.Replicas) + r.addedReplicaCounts[node.Id]}
	}
	return slices.MinFunc(candidates, func(a, b *nodeView) int { return slices.Compare(getCost(a), getCost(b)) })
}
