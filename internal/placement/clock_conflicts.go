package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// listClockConflicts describes the pairs of voters whose clocks disagree. Such a shard starts TTLs only while its third voter runs.
func listClockConflicts(view *ClusterView) []string {
	conflicts := map[[2]*NodeView]string{}
	for _, shard := range view.Shards {
		if shard.Descriptor.ShardId == wire.MetadataShardID {
			continue // It has no TTLs.
		}
		for index, voter := range shard.Voters {
			for _, other := range shard.Voters[:index] {
				ahead, behind := voter.Node, other.Node
				// Either node may be down, or may not have measured the conflict yet.
				leadMs := cmp.Or(FindPeerReport(behind, ahead).GetClockConflictMs(), -FindPeerReport(ahead, behind).GetClockConflictMs())
				if leadMs < 0 {
					ahead, behind, leadMs = behind, ahead, -leadMs
				}
				if leadMs != 0 {
					conflicts[[2]*NodeView{ahead, behind}] = fmt.Sprintf("the clock of %s is %s ahead of that of %s", ahead.Name, time.Duration(leadMs)*time.Millisecond, behind.Name)
				}
			}
		}
	}
	return slices.Sorted(maps.Values(conflicts))
}
