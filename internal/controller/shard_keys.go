package controller

import (
	"context"
	"slices"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// findNewShardKey returns a namespace of requested that has a shard key and that current lacks, or nil.
func findNewShardKey(current, requested *wire.ClusterConfig) *wire.Namespace {
	for _, namespace := range requested.GetNamespaces() {
		if namespace.ShardKey != nil && current.FindNamespace(namespace.Name) == nil {
			return namespace
		}
	}
	return nil
}

func checkShardKeyVersion(state *wire.ClusterState, namespace *wire.Namespace) error {
	if wire.RuleShardKeys.IsActive(state.EntryVersion) {
		return nil
	}
	return newRequestError(wire.CodeConditionFailed,
		"namespace %q has a shard_key, which the cluster's entry_version=%d lacks; upgrade every storage node first",
		namespace.Name, state.EntryVersion)
}

// checkShardKeySupport runs in the caller, because a node of an earlier release would create the namespace without its shard key.
func checkShardKeySupport(
	ctx context.Context, pool *transport.Pool, addresses []string, clusterID uint64, requested *wire.ClusterConfig,
) error {
	namespace := findNewShardKey(nil, requested)
	if namespace == nil {
		return nil
	}
	read := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}, ClusterId: clusterID}
	state, err := Administer(ctx, pool, addresses, read)
	if err != nil {
		return err
	}
	return checkShardKeyVersion(state, namespace)
}

// checkNewShardKeys refuses a new namespace with a shard key until no node of an earlier release, which would ignore the
// shard key, can lead a data shard again.
func (s *Service) checkNewShardKeys(ctx context.Context, state *wire.ClusterState, requested *wire.ClusterConfig) error {
	namespace := findNewShardKey(state.Config, requested)
	if namespace == nil || wire.RuleShardKeys.IsActive(state.GetInitialEntryVersion()) {
		return nil
	}
	if err := checkShardKeyVersion(state, namespace); err != nil {
		return err
	}
	return checkShardsKnowShardKeys(s.collectView(ctx, state), namespace)
}

// checkShardsKnowShardKeys needs one replica of each shard, because only a committed entry raises its version.
func checkShardsKnowShardKeys(view *clusterView, namespace *wire.Namespace) error {
	knowsShardKeys := func(voter *replicaView) bool { return wire.RuleShardKeys.IsActive(voter.report.GetEntryVersion()) }
	for _, shard := range view.shards {
		if shardID := shard.descriptor.ShardId; shardID != wire.MetadataShardID && !slices.ContainsFunc(shard.voters, knowsShardKeys) {
			return newRequestError(wire.CodeConditionFailed,
				"namespace %q has a shard_key, but shard_id=%d has not reached entry_version=%d; upgrade and start its nodes first",
				namespace.Name, shardID, wire.RuleShardKeys.GetEntryVersion())
		}
	}
	return nil
}

// listOversizedShardKeys returns the shard keys that keep a shard from a split although it is above a limit. It uses the
// current load, because only the leader of the metadata shard knows the sustained one.
func listOversizedShardKeys(view *clusterView) (oversized []*wire.OversizedShardKey) {
	config := view.state.GetConfig()
	for _, shard := range view.shards {
		addKey := func(key *wire.ShardKeyUsage) {
			if namespace := config.FindNamespaceByID(key.GetNamespaceId()); namespace != nil {
				named := &wire.OversizedShardKey{ShardId: shard.descriptor.ShardId, Namespace: namespace.Name, Usage: key}
				oversized = append(oversized, named)
			}
		}
		usage := shard.getUsage(shard.leader)
		if sizeBytes, _ := shard.getSizeBytes(); sizeBytes > config.GetShards().MaxSizeBytes() {
			addKey(usage.GetLargestShardKey())
		}
		if shard.sumRates().calls > config.GetShards().MaxCallRate() {
			addKey(usage.GetBusiestShardKey())
		}
	}
	return oversized
}
