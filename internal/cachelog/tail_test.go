package cachelog

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestTrimmedUpdateEndsAtTheArrival(t *testing.T) {
	for name, test := range map[string]struct {
		known, arrivedAt, required, pairsAt uint64
		// expectedValueCounts has an element for each batch.
		expectedValueCounts []int
		expectedPosition    uint64
	}{
		"no later batch":            {8, 10, 0, 1, []int{1, 1}, 10},
		"later batches":             {3, 5, 0, 1, []int{1, 1}, 5},
		"a confirmation is later":   {3, 5, 7, 1, []int{1, 1, 0, 0}, 7},
		"a confirmation is ahead":   {8, 9, 11, 1, []int{1, 0}, 10},
		"the pairs change later":    {3, 4, 0, 6, []int{1, 0, 0}, 6},
		"the gateway is ahead":      {7, 5, 0, 1, nil, 5},
		"the gateway has no batch":  {0, 5, 0, 1, nil, 5},
		"a gap and a later pairing": {0, 5, 0, 6, nil, 6},
	} {
		tail := &Tail{}
		for position := uint64(1); position <= 10; position++ {
			batch := &wire.CacheBatch{PartitionHashes: []uint64{position}, RowHashes: []uint64{0}, Values: []*wire.CachedRow{{}}}
			tail.Apply(&wire.CacheUpdate{Position: position, Batches: []*wire.CacheBatch{batch}, Pairs: PairSet{}.Encode(min(position, test.pairsAt))}, true)
		}
		update := tail.BuildUpdate(0, &wire.CachePosition{Position: test.known}, false)
		TrimUpdate(update, test.arrivedAt, test.required)
		var valueCounts []int
		for index, batch := range update.Batches {
			valueCounts = append(valueCounts, len(batch.Values))
			if expected := test.known + uint64(index) + 1; batch.PartitionHashes[0] != expected {
				t.Errorf("%s: batch %d has position=%d, expected %d", name, index, batch.PartitionHashes[0], expected)
			}
		}
		if update.Position != test.expectedPosition || !slices.Equal(valueCounts, test.expectedValueCounts) {
			t.Errorf("%s: position=%d and value_counts=%v, expected %d and %v",
				name, update.Position, valueCounts, test.expectedPosition, test.expectedValueCounts)
		}
		if slices.ContainsFunc(tail.batches, func(batch *wire.CacheBatch) bool { return len(batch.Values) == 0 }) {
			t.Errorf("%s: the tail has lost a value", name)
		}
	}
}
