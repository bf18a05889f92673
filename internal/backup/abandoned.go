package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/wire"
)

// fetchInitialState also sets abandonedShards and finalConfig. It accepts a cached state only if the metadata shard is
// abandoned. One that is merely unavailable may have committed a namespace or a revocation that no live node knows.
func (c *Cluster) fetchInitialState(ctx context.Context, addresses []string) (*wire.ClusterState, error) {
	// After a failure, an abandoned shard is treated like any other that is unavailable.
	shards, cached, _ := adminclient.FetchAbandonedShards(ctx, c.pool, addresses)
	if c.abandonedShards = shards; len(shards) > 0 && shards[0].ShardId == wire.MetadataShardID {
		c.abandonedShards, c.finalConfig = shards[1:], cached.Config
		return cached, nil
	}
	return c.administer(ctx, addresses, cached.GetClusterId(), newReadStateRequest())
}

// ListAbandonedShardIDs returns the data shards that Options.SkipsAbandonedShards leaves out.
func (c *Cluster) ListAbandonedShardIDs() (shardIDs []uint64) {
	for _, shard := range c.abandonedShards {
		shardIDs = append(shardIDs, shard.ShardId)
	}
	return shardIDs
}

// checkReadable returns a conflict if a copy of the cluster would be incomplete, and the options do not allow that.
func (c *Cluster) checkReadable() error {
	if len(c.abandonedShards) > 0 && !c.options.SkipsAbandonedShards {
		return fmt.Errorf("%w: shard_ids=%v are abandoned, so their keys are lost; to copy the other shards, add --skip-abandoned-shards",
			ErrConflict, c.ListAbandonedShardIDs())
	}
	return nil
}

// checkWritable returns a conflict if a restore could lock shards but never finish.
func (c *Cluster) checkWritable() error {
	if len(c.abandonedShards) > 0 || c.finalConfig != nil {
		return fmt.Errorf("%w: the cluster has an abandoned shard; restore into a new cluster", ErrConflict)
	}
	return nil
}

// excludeAbandonedShards returns the pieces of ranges that can be read, and an empty part for each other piece.
func (c *Cluster) excludeAbandonedShards(ranges []*wire.HashRange) (readable []*wire.HashRange, skipped []*part) {
	for _, rest := range ranges {
		for _, shard := range c.abandonedShards {
			if rest == nil || shard.HashRange.Last < rest.First || shard.HashRange.First > rest.Last {
				continue
			}
			if shard.HashRange.First > rest.First {
				readable = append(readable, &wire.HashRange{First: rest.First, Last: shard.HashRange.First - 1})
			}
			first, last := max(rest.First, shard.HashRange.First), min(rest.Last, shard.HashRange.Last)
			skipped = append(skipped, &part{First: Hex(first), Last: Hex(last), AbandonedShardID: shard.ShardId})
			rest = cutRange(rest, last)
		}
		if rest != nil {
			readable = append(readable, rest)
		}
	}
	return readable, skipped
}

// listAbandonedShardIDs returns the shards that parts, which are in hash order, leave out.
func listAbandonedShardIDs(parts []*part) (shardIDs []uint64) {
	for _, listed := range parts {
		if listed.AbandonedShardID != 0 {
			shardIDs = append(shardIDs, listed.AbandonedShardID)
		}
	}
	return slices.Compact(shardIDs)
}
