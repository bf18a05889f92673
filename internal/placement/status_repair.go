package placement

import (
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// estimateRepair returns nil unless a shard that lacks a copy of its rows is sending one.
func estimateRepair(view *ClusterView) *wire.RepairProgress {
	repair := &wire.RepairProgress{}
	for _, shard := range view.Shards {
		if shard.Leader == nil {
			continue
		}
		missingCount, sizeBytes := topology.ReplicationFactor, shard.getUsage(shard.Leader).GetSizeBytes()
		var copiedBytes, bytesPerSecond uint64
		for _, replica := range slices.Concat(shard.Voters, shard.Learners) {
			if snapshot := findSnapshotProgress(shard.Leader.Report, replica.id); snapshot != nil {
				copiedBytes += min(snapshot.CopiedBytes, sizeBytes)
				bytesPerSecond += snapshot.BytesPerSecond
			} else if replica.Report.GetShard() != nil {
				missingCount--
			}
		}
		if missingCount > 0 {
			missingBytes := uint64(missingCount) * sizeBytes
			repair.RemainingBytes += missingBytes - min(copiedBytes, missingBytes)
			repair.BytesPerSecond += bytesPerSecond
		}
	}
	if repair.BytesPerSecond == 0 {
		return nil
	}
	return repair
}

// describeSnapshotProgress returns "" unless replica is receiving a snapshot of a known size.
func describeSnapshotProgress(shard *ShardView, replica *ReplicaView) string {
	copiedBytes := findSnapshotProgress(shard.Leader.Report, replica.id).GetCopiedBytes()
	sizeBytes := shard.getUsage(shard.Leader).GetSizeBytes()
	if copiedBytes == 0 || sizeBytes == 0 {
		return ""
	}
	return fmt.Sprintf(" (%d%% copied)", min(100*copiedBytes/sizeBytes, 99))
}
