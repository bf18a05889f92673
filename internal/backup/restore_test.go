package backup

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyPartsThatEveryShardHasLoadedAreSkipped(t *testing.T) {
	parts := []*part{{First: 1, Last: 10}, {First: 11, Last: 20}, {First: 21, Last: 30}, {First: 31, Last: 40}}
	newShard := func(first, last, backupID uint64, loaded ...*wire.HashRange) *wire.OpenRangeResponse {
		restore := &wire.RestoreState{BackupId: backupID, Locked: true, LoadedRanges: loaded}
		return &wire.OpenRangeResponse{HashRange: &wire.HashRange{First: first, Last: last}, State: &wire.ShardState{Restore: restore}}
	}
	r := &restoration{backupID: 7, source: &Reader{manifest: manifest{Parts: parts}}, shards: []*wire.OpenRangeResponse{
		newShard(16, 25, 7, &wire.HashRange{First: 16, Last: 25}),
		newShard(1, 15, 7, &wire.HashRange{First: 11, Last: 15}),
		newShard(26, 30, 7),
		newShard(31, 40, 8, &wire.HashRange{First: 31, Last: 40}),
	}}
	if pending, loaded := r.findPendingParts(); !slices.Equal(pending, []*part{parts[0], parts[2], parts[3]}) || len(loaded) != 1 {
		t.Fatalf("pending=%v and loaded=%v, expected only the second part to be loaded", pending, loaded)
	}
}
