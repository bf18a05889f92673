package scenario

import (
	"context"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// separateShards returns two filters of partition keys: for the shards without a replica on a disturbed
// storage node, and for the shards that such a node leads now. Both are nil unless
// burst.disturbance.separate_shards is set.
func (b *testbed) separateShards(ctx context.Context) (isUndisturbed, hasDisturbedLeader func(string) bool, err error) {
	if b.spec.Burst == nil || !b.spec.Burst.Disturbance.SeparateShards {
		return nil, nil, nil
	}
	manifest, err := localcluster.ReadManifest(b.cluster.manifestPath)
	if err != nil {
		return nil, nil, err
	}
	pool, err := manifest.OpenAdminPool()
	if err != nil {
		return nil, nil, err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var replicated, led []*wire.HashRange
	for _, node := range b.listDisturbedNodes(manifest, b.spec.Burst.Disturbance.StorageNodes) {
		report := &wire.NodeReport{}
		if err := pool.Get(node.Address).Call(ctx, wire.Method_METHOD_NODE_REPORT, &wire.NodeReportRequest{}, report); err != nil {
			return nil, nil, fmt.Errorf("fetch the report of %s: %w", node.Name, err)
		}
		for _, replica := range report.Replicas {
			if replica.Shard != nil && replica.ShardId != wire.MetadataShardID {
				if replicated = append(replicated, replica.Shard.HashRange); replica.Serving {
					led = append(led, replica.Shard.HashRange)
				}
			}
		}
	}
	merged := wire.MergeHashRanges(replicated)
	if len(led) == 0 || (merged[0].Contains(0) && merged[0].Contains(^uint64(0))) {
		return nil, nil, fmt.Errorf("burst.disturbance.separate_shards=true needs a shard that a disturbed node leads and a shard without "+
			"a replica on one; they lead %d shards and hold %d replicas", len(led), len(replicated))
	}
	shardKey := b.spec.Workload.GetNamespace().ShardKey
	return func(partition string) bool { return !containsPartition(merged, shardKey, partition) },
		func(partition string) bool { return containsPartition(led, shardKey, partition) }, nil
}

func containsPartition(ranges []*wire.HashRange, shardKey *wire.ShardKey, partition string) bool {
	hash := shardKey.HashPartition([]byte(partition))
	return slices.ContainsFunc(ranges, func(hashRange *wire.HashRange) bool { return hashRange.Contains(hash) })
}

// listDisturbedNodes returns nodeCount consecutive storage nodes, of which the seed selects the first.
func (b *testbed) listDisturbedNodes(manifest *localcluster.Manifest, nodeCount int) []localcluster.NodeInfo {
	nodes := listNodes(manifest, localcluster.RoleStorage)
	first := int(b.Seed % uint64(len(nodes)))
	return slices.Concat(nodes[first:], nodes[:first])[:min(nodeCount, len(nodes))]
}
