package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// ShardSummary describes a data shard. The size and the rates are the replicas' latest estimates.
type ShardSummary struct {
	Descriptor *wire.ShardDescriptor
	// LeaderName is empty if no replica serves.
	LeaderName                      string
	VoterNames, LearnerNames        []string
	SizeBytes                       uint64
	CallsPerSecond, WritesPerSecond float64
}

// ListShards returns the data shards in hash order. It works without the metadata shard.
func ListShards(ctx context.Context, pool *transport.Pool, addresses []string) ([]ShardSummary, error) {
	view, err := fetchView(ctx, pool, addresses)
	if err != nil {
		return nil, err
	}
	var summaries []ShardSummary
	for _, shard := range view.Shards[1:] {
		rates := shard.SumRates()
		summary := ShardSummary{
			Descriptor: shard.Descriptor, VoterNames: listNodeNames(shard.Voters), LearnerNames: listNodeNames(shard.Learners),
			CallsPerSecond: rates.Calls, WritesPerSecond: rates.Writes,
		}
		summary.SizeBytes, _ = shard.GetSizeBytes()
		if shard.Leader != nil {
			summary.LeaderName = shard.Leader.Node.Name
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

func listNodeNames(replicas []*placement.ReplicaView) []string {
	names := []string{}
	for _, replica := range replicas {
		names = append(names, replica.Node.Name)
	}
	return names
}

// SplitShard splits a data shard at splitHash, or in the middle if that is 0, and returns the ID of the new
// shard. It works without the metadata shard. With a splitHash it is idempotent. A rejection is a *RequestError.
func SplitShard(ctx context.Context, pool *transport.Pool, addresses []string, shardID, splitHash uint64) (uint64, error) {
	for deadline := time.Now().Add(maxSplitWait); ; {
		childID, err := attemptSplit(ctx, pool, addresses, shardID, splitHash)
		if !errors.Is(err, errShardIsChanging) {
			return childID, err
		}
		if time.Now().After(deadline) || !contexttime.Sleep(ctx, 2*RetryDelay) {
			return 0, wire.NewRequestError(wire.CodeConditionFailed, "shard_id=%d has no leader, or is changing", shardID)
		}
	}
}

// maxSplitWait covers a transfer of the leadership, an election or a change of the replicas.
const maxSplitWait = 3 * time.Second

// errShardIsChanging means that no split was proposed.
var errShardIsChanging = errors.New("the shard has no leader, or is changing")

func attemptSplit(ctx context.Context, pool *transport.Pool, addresses []string, shardID, splitHash uint64) (uint64, error) {
	view, err := fetchView(ctx, pool, addresses)
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(view.Shards, func(shard *placement.ShardView) bool { return shard.Descriptor.ShardId == shardID })
	if index < 0 || shardID == wire.MetadataShardID {
		return 0, wire.NewRequestError(wire.CodeNotFound, "no data shard has shard_id=%d", shardID)
	}
	shard := view.Shards[index]
	if splitHash == 0 {
		splitHash = shard.Descriptor.HashRange.FindMiddleSplitPoint()
	}
	switch {
	case slices.ContainsFunc(shard.Descriptor.Splits, func(split *wire.Split) bool { return split.Child.HashRange.First == splitHash }):
		return wire.GetChildShardID(splitHash), nil
	case splitHash == 0:
		return 0, wire.NewRequestError(wire.CodeConditionFailed, "shard_id=%d is too narrow to split: it contains no multiple of 2^50", shardID)
	case len(view.Shards) > topology.MaxShardCount:
		return 0, wire.NewRequestError(wire.CodeConditionFailed, "the cluster has the limit of %d shards", topology.MaxShardCount)
	case shard.Leader == nil:
		return 0, errShardIsChanging
	}
	request := placement.NewSplitRequest(shard.Descriptor, splitHash)
	request.NodeId = shard.Leader.Node.Id
	// A retry would report a split whose response was lost as a failed condition.
	if _, err := CallAdmin(ctx, pool, shard.Leader.Node.Address, wire.Method_METHOD_SHARD_ADMIN, request); err != nil {
		if refusal, isRefused := errors.AsType[refusalError](err); isRefused && refusal.code == wire.CodeNotLeader {
			return 0, errShardIsChanging
		}
		return 0, fmt.Errorf("split shard_id=%d at split_hash=%016x: %w", shardID, splitHash, err)
	}
	return wire.GetChildShardID(splitHash), nil
}

// FetchAbandonedShards returns the shards that trust-survivors has abandoned, in hash order, and if there are any, the
// newest state that a live node has cached. It works without the metadata shard.
func FetchAbandonedShards(ctx context.Context, pool *transport.Pool, addresses []string) (shards []*wire.ShardDescriptor, state *wire.ClusterState, err error) {
	status, err := FetchStatus(ctx, pool, addresses)
	if err != nil || !slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Node.IsRetired() && node.ReplicaCount > 0 }) {
		return nil, nil, err
	}
	view, err := fetchView(ctx, pool, addresses)
	if err != nil {
		return nil, nil, err
	}
	for _, shard := range view.Shards {
		if shard.IsAbandoned() {
			shards = append(shards, shard.Descriptor)
		}
	}
	return shards, view.State, nil
}

// fetchView collects the reports of the nodes that the status shows as live.
func fetchView(ctx context.Context, pool *transport.Pool, addresses []string) (*placement.ClusterView, error) {
	status, err := FetchStatus(ctx, pool, addresses)
	if err != nil {
		return nil, err
	}
	state, err := fetchNewestState(ctx, pool, status)
	if err != nil {
		return nil, err
	}
	var liveAddresses []string
	for _, node := range status.Nodes {
		if node.Live {
			liveAddresses = append(liveAddresses, node.Node.Address)
		}
	}
	return placement.NewClusterView(state, CollectReports(ctx, pool, liveAddresses, clientCallTimeout)), nil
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
	return topology.RelocateNodes(newest, func(node *wire.Node) string {
		for _, listed := range status.Nodes {
			if listed.Live && listed.Node.Id == node.Id {
				return listed.Node.Address
			}
		}
		return node.Address
	}), nil
}
