package kv

import (
	"testing"
	"testing/synctest"

	"github.com/kiwave/kvgate/internal/wire"
)

// Each creation flushes a table with the states of the new shard and of the previous one. A stall would deadlock the bubble.
func TestShardsCreatedInTurnNeverStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newEmptyFixture(t)
		for index := range uint64(102) {
			f.withShard(index+1, (index+1)*wire.BucketSize, (index+2)*wire.BucketSize-1).setEntryVersion(wire.MaxEntryVersion)
			if pressure := f.store.WritePressure(); pressure != "" {
				t.Fatalf("shard_count=%d has pressure=%q, expected none", index+1, pressure)
			}
		}
	})
}
