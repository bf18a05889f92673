package backup

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyPartsThatEveryShardHasLoadedAreSkipped(t *testing.T) {
	parts := []*part{{First: 1, Last: 10}, {First: 11, Last: 20}, {First: 21, Last: 30}, {First: 31, Last: 40}}
	newShard := func(first, last uint64, restoreID uint32, loaded ...*wire.HashRange) *wire.OpenRangeResponse {
		namespaces := &wire.ShardNamespaces{Restores: []*wire.ShardRestore{{RestoreId: restoreID, LoadedRanges: loaded}}}
		return &wire.OpenRangeResponse{HashRange: &wire.HashRange{First: first, Last: last},
			State: &wire.ShardState{Namespaces: namespaces}}
	}
	survey := &shardSurvey{shards: []*wire.OpenRangeResponse{
		newShard(1, 15, 7, &wire.HashRange{First: 11, Last: 15}),
		newShard(16, 25, 7, &wire.HashRange{First: 16, Last: 30}),
		newShard(26, 30, 7),
		newShard(31, 40, 8, &wire.HashRange{First: 31, Last: 40}),
	}}
	if pending := survey.selectPendingParts(7, parts); !slices.Equal(pending, []*part{parts[0], parts[2], parts[3]}) {
		t.Fatalf("pending=%v, expected only the second part to be loaded", pending)
	}
}

func TestWorkersDivideHashesAndPartsExactly(t *testing.T) {
	for _, count := range []int{1, 2, 7, 120, wire.MaxWorkerCount} {
		var shares, selected []*part
		for number := range count {
			var worker Worker
			requireNoError(t, worker.Set(fmt.Sprintf("%d/%d", (number+1)%count, count)))
			shares = append(shares, &part{First: Hex(worker.getHashRange().First), Last: Hex(worker.getHashRange().Last)})
		}
		requireNoError(t, checkTiling(shares, newFullRange()))
		for number := 1; number <= 5; number++ {
			selected = append(selected, selectShare(Worker{Number: number, Count: 5}, shares)...)
		}
		slices.SortFunc(selected, func(a, b *part) int { return cmp.Compare(a.First, b.First) })
		requireNoError(t, checkTiling(selected, newFullRange()))
	}
	for _, text := range []string{"", "3", "5/4", "-1/4", "0/0", "1/4097", "1/2/3", "a/b"} {
		if err := new(Worker).Set(text); err == nil {
			t.Errorf("worker=%q is accepted", text)
		}
	}
}
