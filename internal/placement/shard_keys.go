package placement

import "github.com/kiwave/kvgate/internal/wire"

// listOversizedShardKeys returns the shard keys that keep a shard from a split although it is above a limit. It uses the
// current load, because only the leader of the metadata shard knows the sustained one.
func listOversizedShardKeys(view *ClusterView) (oversized []*wire.OversizedShardKey) {
	config := view.State.GetConfig()
	for _, shard := range view.Shards {
		addKey := func(key *wire.ShardKeyUsage) {
			if namespace := config.FindNamespaceByID(key.GetNamespaceId()); namespace != nil {
				named := &wire.OversizedShardKey{ShardId: shard.Descriptor.ShardId, Namespace: namespace.Name, Usage: key}
				oversized = append(oversized, named)
			}
		}
		usage := shard.getUsage(shard.Leader)
		if sizeBytes, _ := shard.GetSizeBytes(); sizeBytes > config.GetShards().MaxSizeBytes() {
			addKey(usage.GetLargestShardKey())
		}
		if shard.SumRates().Calls > config.GetShards().MaxCallRate() {
			addKey(usage.GetBusiestShardKey())
		}
	}
	return oversized
}
