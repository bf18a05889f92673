package kv

import (
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// A row that bypasses StageFragment shows whether TakeFragments reads the store.
func TestShardWithoutFragmentsSkipsTheirRead(t *testing.T) {
	f := newStagedFixture(t, "first")
	takeFragments := func(expectedCount uint32) {
		t.Helper()
		batch := f.shard.NewBatch()
		if count, err := batch.TakeFragments(func([]byte) {}); err != nil || count != expectedCount {
			t.Fatalf("count=%d, error=%v, expected count=%d", count, err, expectedCount)
		}
		requireNoError(t, batch.Commit())
	}
	takeFragments(1)

	batch := f.shard.NewBatch()
	batch.setFragmentRow(0, layout.Row{Version: 1, Value: []byte("hidden")})
	requireNoError(t, batch.Commit())
	takeFragments(0)

	batch = f.shard.NewBatch()
	batch.StageFragment(0, []byte("second"))
	requireNoError(t, batch.Commit())
	takeFragments(1)
}
