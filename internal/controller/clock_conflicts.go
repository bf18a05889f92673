package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// listClockConflicts describes the pairs of voters whose clocks disagree. Such a shard starts TTLs only while its third voter runs.
func listClockConflicts(view *clusterView) []string {
	conflicts := map[[2]*nodeView]string{}
	for _, shard := range view.shards {
		if shard.descriptor.ShardId == wire.MetadataShardID {
			continue // It has no TTLs.
		}
		for index, voter := range shard.voters {
			for _, other := range shard.voters[:index] {
				ahead, behind := voter.node, other.node
				// Either node may be down, or may not have measured the conflict yet.
				leadMs := cmp.Or(findPeerReport(behind, ahead).GetClockConflictMs(), -findPeerReport(ahead, behind).GetClockConflictMs())
				if leadMs < 0 {
					ahead, behind, leadMs = behind, ahead, -leadMs
				}
				if leadMs != 0 {
					conflicts[[2]*nodeView{ahead, behind}] = fmt.Sprintf("the clock of %s is %s ahead of that of %s", ahead.Name, time.Duration(leadMs)*time.Millisecond, behind.Name)
				}
			}
		}
	}
	return slices.Sorted(maps.Values(conflicts))
}
