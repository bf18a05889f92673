package controller

import (
	"context"
	"slices"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/wire"
)

// checkNewShardKeys refuses a new namespace with a shard key until no node of an earlier release, which would ignore the
// shard key, can lead a data shard again.
func (s *Service) checkNewShardKeys(ctx context.Context, state *wire.ClusterState, requested *wire.ClusterConfig) error {
	namespace := adminclient.FindNewShardKey(state.Config, requested)
	if namespace == nil || wire.RuleShardKeys.IsActive(state.GetInitialEntryVersion()) {
		return nil
	}
	if err := adminclient.CheckShardKeyVersion(state, namespace); err != nil {
		return err
	}
	return checkShardsKnowShardKeys(s.collectView(ctx, state), namespace)
}

// checkShardsKnowShardKeys needs one replica of each shard, because only a committed entry raises its version.
func checkShardsKnowShardKeys(view *placement.ClusterView, namespace *wire.Namespace) error {
	knowsShardKeys := func(voter *placement.ReplicaView) bool {
		return wire.RuleShardKeys.IsActive(voter.Report.GetEntryVersion())
	}
	for _, shard := range view.Shards {
		if shardID := shard.Descriptor.ShardId; shardID != wire.MetadataShardID && !slices.ContainsFunc(shard.Voters, knowsShardKeys) {
			return wire.NewRequestError(wire.CodeConditionFailed,
				"namespace %q has a shard_key, but shard_id=%d has not reached entry_version=%d; upgrade and start its nodes first",
				namespace.Name, shardID, wire.RuleShardKeys.GetEntryVersion())
		}
	}
	return nil
}
