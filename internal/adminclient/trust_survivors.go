package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// gatewayFenceTimeout exceeds the time for which a gateway polls one storage node, which may be a lost one.
	gatewayFenceTimeout = 5 * time.Second
	// stepDownTimeout exceeds the time that a leader without a quorum needs to step down.
	stepDownTimeout = 5 * time.Second
	// recoveryPassInterval lets the shards of one pass elect leaders and apply their logs.
	recoveryPassInterval = time.Second
)

// RecoveryResult is what TrustSurvivors has changed.
type RecoveryResult struct {
	// Generation is 0 if nothing has changed.
	Generation   uint64
	RetiredNodes []*wire.Node
	Shards       []RecoveredShard
	// ReplicaCount is the number of replicas that stopped waiting or were reconfigured.
	ReplicaCount int
	// SilentGateways have not confirmed the retirements, so they may still use the lost nodes.
	SilentGateways []string
	// MayHaveLostConfig is true if a configuration change or revocation can have reached only processes that did not answer.
	MayHaveLostConfig bool
	// MissingNodeNames are down but not lost, and voters of a shard that stays unavailable until they return.
	MissingNodeNames []string
}

// RecoveredShard is a shard that has been sent its requests.
type RecoveredShard struct {
	ShardID uint64 `json:"shard_id"`
	// IsForced means that the shard keeps only the survivor's replica.
	IsForced bool `json:"forced"`
	// SurvivorName is the voter with the most up-to-date log, which ends at LastLogIndex.
	SurvivorName string `json:"survivor"`
	LastLogIndex uint64 `json:"last_log_index"`
}

// survivorRecovery is one run of TrustSurvivors.
type survivorRecovery struct {
	*survey
	result RecoveryResult
	// view has the state that the run publishes.
	view              *placement.ClusterView
	abandonedShardIDs []uint64
	publishedAt       time.Time
}

// TrustSurvivors makes every shard continue without lostNodeNames (names or hexadecimal IDs). Replicas stop waiting
// for those nodes, and a shard that has no quorum without them is reconfigured by force. Acknowledged writes that no
// surviving voter has are lost. It works without the metadata shard.
//
// It changes nothing unless a shard needs it, and every such shard has a plan or is in abandonedShardIDs. It then
// retires the lost nodes in a new generation, on the live nodes and the gateways, before any shard changes.
// The result is valid with an error too.
func TrustSurvivors(ctx context.Context, pool *transport.Pool, addresses []string, lostNodeNames []string, abandonedShardIDs ...uint64) (RecoveryResult, error) {
	surveyed, err := surveyCluster(ctx, pool, addresses)
	if err != nil {
		return RecoveryResult{}, err
	}
	r := &survivorRecovery{survey: surveyed, abandonedShardIDs: abandonedShardIDs}
	lostNodes, err := r.prepareView(ctx, lostNodeNames)
	if err != nil {
		return RecoveryResult{}, err
	}
	planned, err := placement.PlanRecovery(r.view, abandonedShardIDs, nil)
	// Only the retirement of its voters records that a shard is abandoned.
	abandonsShard := len(lostNodes) > 0 && slices.ContainsFunc(r.view.Shards, func(shard *placement.ShardView) bool {
		return shard.IsAbandoned() && slices.Contains(abandonedShardIDs, shard.Descriptor.ShardId)
	})
	if err != nil || len(planned) == 0 && !abandonsShard {
		return RecoveryResult{}, err
	}
	r.result.Generation, r.result.RetiredNodes = r.view.State.GetGeneration(), lostNodes
	r.result.MayHaveLostConfig = r.mayLackConfig(r.view)
	if slices.ContainsFunc(planned, func(recovery placement.ShardRecovery) bool { return recovery.Target == nil }) {
		// Those shards switch to this version, so no node of an earlier release may get their replicas.
		r.view.State.EntryVersion = max(r.view.State.EntryVersion, wire.EntryVersion4)
	}
	if err := r.publishState(ctx); err != nil {
		return r.result, err
	}
	err = r.recoverShards(ctx, planned)
	for _, node := range r.view.Nodes {
		if slices.ContainsFunc(r.view.Shards, func(shard *placement.ShardView) bool { return slices.Contains(shard.ListMissingVoters(), node) }) {
			r.result.MissingNodeNames = append(r.result.MissingNodeNames, node.Name)
		}
	}
	return r.result, err
}

// prepareView builds the next generation's state, and returns the nodes that it retires.
func (r *survivorRecovery) prepareView(ctx context.Context, lostNodeNames []string) ([]*wire.Node, error) {
	state, err := r.buildNewestState()
	if err != nil {
		return nil, err
	}
	reports := CollectReports(ctx, r.pool, r.listStorageAddresses(), clientCallTimeout)
	view := placement.NewClusterView(state, reports)
	lostNodes, err := ResolveLostNodes(view, lostNodeNames)
	if err != nil {
		return nil, err
	}
	for _, node := range lostNodes {
		node.State = wire.NodeState_NODE_STATE_RETIRED
	}
	admitEmptyNodes(view, reports)
	generation := state.GetGeneration()
	var descriptors []*wire.ShardDescriptor
	for _, shard := range view.Shards {
		// An earlier release raised a shard's generation without the state's.
		descriptors, generation = append(descriptors, shard.Descriptor), max(generation, shard.Descriptor.GetGeneration())
		for _, replica := range slices.Concat(shard.Voters, shard.Learners, shard.Strays) {
			generation = max(generation, replica.Report.GetTerm()/wire.ForcedTermMargin)
		}
	}
	state.Shards = topology.MergeShards(state.Shards, descriptors)
	topology.AdvanceGeneration(state, wire.ChooseGeneration(generation, time.Now()))
	r.view = placement.NewClusterView(state, reports)
	return lostNodes, ctx.Err()
}

// ResolveLostNodes returns the nodes of view.state that names select and that are not retired yet. A wiped node has
// a live identity and a lost one with the same name.
func ResolveLostNodes(view *placement.ClusterView, names []string) ([]*wire.Node, error) {
	if len(names) == 0 {
		return nil, wire.NewRequestError(wire.CodeInvalidArgument, "the list of lost nodes is empty")
	}
	var lostNodes []*wire.Node
	for _, name := range names {
		matches := slices.DeleteFunc(slices.Clone(view.Nodes), func(node *placement.NodeView) bool { return node.IsLive() || !topology.MatchesNode(node.Node, name) })
		if len(matches) == 0 {
			return nil, wire.NewRequestError(wire.CodeInvalidArgument, "node %q is live or unknown; only a node that is down can be declared lost", name)
		}
		matches = slices.DeleteFunc(matches, (*placement.NodeView).IsRetired)
		// A superseded identity without replicas matters to no shard.
		isUnused := func(node *placement.NodeView) bool { return node.IsSuperseded() && node.MemberShardCount == 0 }
		if placement.CountMatches(matches, isUnused) < len(matches) {
			matches = slices.DeleteFunc(matches, isUnused)
		}
		if len(matches) > 1 {
			return nil, wire.NewRequestError(wire.CodeInvalidArgument, "node %q has several data directories that are down; name each lost one by its node ID, such as %016x or %016x",
				name, matches[0].Id, matches[1].Id)
		}
		if len(matches) == 0 || slices.Contains(lostNodes, matches[0].Node) {
			continue
		}
		for _, observer := range view.Nodes {
			if peer := placement.FindPeerReport(observer, matches[0]); peer != nil && peer.UnreachableMs == 0 {
				return nil, wire.NewRequestError(wire.CodeInvalidArgument, "node %q is live for node %q; only a node that is down can be declared lost", name, observer.Name)
			}
		}
		if view.State.FindNode(matches[0].Id) == nil {
			// Only a descriptor has it.
			view.State.Nodes = append(view.State.Nodes, matches[0].Node)
		}
		lostNodes = append(lostNodes, matches[0].Node)
	}
	return lostNodes, nil
}

// admitEmptyNodes adds to view.state, and to the cluster of their reports, the nodes that answer at the address of a lost
// node and belong to no cluster, if too few others can hold a second voter. Joining needs the metadata shard, which may need one too.
func admitEmptyNodes(view *placement.ClusterView, reports []*wire.NodeReport) {
	if placement.CountMatches(view.Nodes, (*placement.NodeView).AcceptsForcedVoter) >= 2 {
		return
	}
	for _, report := range reports {
		hasAddress := func(node *wire.Node) bool { return node.IsRetired() && node.Address == report.Node.Address }
		if report.ClusterId == 0 && slices.ContainsFunc(view.State.Nodes, hasAddress) && topology.ValidateNode(report.Node) == nil {
			topology.AdmitNode(view.State, report.Node)
			report.ClusterId = view.State.ClusterId
		}
	}
}

// publishState makes the live nodes and the gateways ignore the lost nodes, and any state that those have.
func (r *survivorRecovery) publishState(ctx context.Context) error {
	var group errgroup.Group
	for _, node := range r.view.Nodes {
		if !node.IsLive() {
			continue
		}
		group.Go(func() error {
			_, err := retryAdmin(ctx, r.pool, []string{node.Address}, wire.Method_METHOD_PUSH_CLUSTER_STATE, r.view.State)
			// A node whose disk fails must not hold up the others. Its replicas accept no request without the state.
			if err != nil && !node.Report.DiskFull && !node.Report.DiskStalled {
				return fmt.Errorf("push the cluster state to node %q: %w", node.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.publishedAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, gatewayFenceTimeout)
	defer cancel()
	gatewayAddresses := r.listRunningGateways()
	for _, address := range gatewayAddresses {
		// A gateway may be polling a lost node. WaitForRevision reports a failed call.
		group.Go(func() error {
			_, _ = CallAdmin(ctx, r.pool, address, wire.Method_METHOD_PUSH_CLUSTER_STATE, r.view.State)
			return nil
		})
	}
	r.result.SilentGateways = WaitForRevision(ctx, r.pool, gatewayAddresses, r.view.State.Config.Revision)
	cancel()
	return group.Wait()
}

// recoverShards makes further passes for the replicas that a pass creates: the children that a survivor splits
// off, and the voters that an older disk lacks.
func (r *survivorRecovery) recoverShards(ctx context.Context, planned []placement.ShardRecovery) error {
	var failures []error
	var attempted []placement.ShardRecovery
	for len(planned) > 0 {
		for _, recovery := range planned {
			if err := r.recoverShard(ctx, recovery); err != nil {
				failures = append(failures, fmt.Errorf("shard_id=%d: %w", recovery.Shard.Descriptor.ShardId, err))
			}
		}
		attempted = append(attempted, planned...)
		contexttime.Sleep(ctx, recoveryPassInterval)
		r.view = placement.NewClusterView(r.view.State, CollectReports(ctx, r.pool, r.listStorageAddresses(), clientCallTimeout))
		// Only a descriptor lists the other nodes. They have joined since the first pass, or were irrelevant to it.
		r.view.Nodes = r.view.Nodes[:len(r.view.State.Nodes)]
		var err error
		if planned, err = placement.PlanRecovery(r.view, r.abandonedShardIDs, attempted); err != nil {
			failures = append(failures, err)
		}
	}
	return errors.Join(append(failures, ctx.Err())...)
}

func (r *survivorRecovery) recoverShard(ctx context.Context, recovery placement.ShardRecovery) error {
	var lostNodeIDs []uint64
	for _, node := range r.view.Nodes {
		if node.IsRetired() {
			lostNodeIDs = append(lostNodeIDs, node.Id)
		}
	}
	shard := recovery.Shard
	request := &wire.ShardAdminRequest{
		ShardId: shard.Descriptor.ShardId,
		Action:  &wire.ShardAdminRequest_TrustSurvivors{TrustSurvivors: &wire.TrustSurvivors{LostNodeIds: lostNodeIDs, Generation: r.result.Generation}},
	}
	if recovery.Target != nil {
		request.Action = &wire.ShardAdminRequest_ForceReconfiguration{ForceReconfiguration: &wire.ForceReconfiguration{
			LostNodeIds: lostNodeIDs, Generation: r.result.Generation, Replaced: shard.Descriptor, TargetNodeId: recovery.Target.Id, OverridesQuorum: shard.HasSurvivingQuorum(),
		}}
	}
	for _, recipient := range slices.Concat(recovery.Recipients, recovery.OtherVoters) {
		request.NodeId = recipient.Node.Id
		if err := r.sendRequest(ctx, recipient.Node, request); err != nil {
			return fmt.Errorf("node %q: %w", recipient.Node.Name, err)
		}
		if slices.Contains(recovery.Recipients, recipient) {
			r.result.ReplicaCount++
		}
	}
	if slices.ContainsFunc(r.result.Shards, func(recovered RecoveredShard) bool { return recovered.ShardID == request.ShardId }) {
		return nil
	}
	recovered := RecoveredShard{ShardID: request.ShardId, IsForced: recovery.Target != nil}
	if survivor := shard.FindBestSurvivor(); survivor != nil {
		recovered.SurvivorName, recovered.LastLogIndex = survivor.Node.Name, survivor.Report.LastLogIndex
	}
	r.result.Shards = append(r.result.Shards, recovered)
	return nil
}

// sendRequest outlasts the refusals of a survivor that still leads.
func (r *survivorRecovery) sendRequest(ctx context.Context, node *placement.NodeView, request *wire.ShardAdminRequest) error {
	for {
		_, err := retryAdmin(ctx, r.pool, []string{node.Address}, wire.Method_METHOD_SHARD_ADMIN, request)
		if _, isRejected := errors.AsType[*wire.RequestError](err); err == nil || isRejected || ctx.Err() != nil || time.Since(r.publishedAt) > stepDownTimeout {
			return err
		}
	}
}
