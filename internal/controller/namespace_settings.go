package controller

import (
	"context"
	"slices"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/wire"
)

// checkNewSettings refuses a new shard key or default TTL until no node of an earlier release, which would ignore it, can
// lead a data shard again.
func (s *Service) checkNewSettings(ctx context.Context, state *wire.ClusterState, requested *wire.ClusterConfig) error {
	setting := adminclient.FindNewSetting(state.Config, requested)
	if setting == nil || setting.Rule.IsActive(state.GetInitialEntryVersion()) {
		return nil
	}
	if err := setting.CheckVersion(state); err != nil {
		return err
	}
	return checkShardsKnowSetting(s.collectView(ctx, state), setting)
}

// checkShardsKnowSetting needs one replica of each shard, because only a committed entry raises its version.
func checkShardsKnowSetting(view *placement.ClusterView, setting *adminclient.NewSetting) error {
	hasRule := func(voter *placement.ReplicaView) bool { return setting.Rule.IsActive(voter.Report.GetEntryVersion()) }
	for _, shard := range view.Shards {
		if shardID := shard.Descriptor.ShardId; shardID != wire.MetadataShardID && !slices.ContainsFunc(shard.Voters, hasRule) {
			return wire.NewRequestError(wire.CodeConditionFailed,
				"namespace %q has a %s, but shard_id=%d has not reached entry_version=%d; upgrade and start its nodes first",
				setting.Namespace, setting.Name, shardID, setting.Rule.GetEntryVersion())
		}
	}
	return nil
}
