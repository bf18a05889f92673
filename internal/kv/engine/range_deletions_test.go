package engine

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRangeDeletionsCauseFlushesInProportionToTheirBytes(t *testing.T) {
	// The engine's memtable holds about 200 of the keys.
	for name, test := range map[string]struct {
		firstKey, keysPerDeletion, deletionCount int
		expectedFlushCount                       int64
	}{
		"few small ranges":  {keysPerDeletion: 1, deletionCount: 5},
		"one large range":   {keysPerDeletion: 1000, deletionCount: 1, expectedFlushCount: 1},
		"many empty ranges": {firstKey: 5000, keysPerDeletion: 1, deletionCount: 2*maxMemTableTombstones + 100, expectedFlushCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := openSmallEngine(t, vfs.NewMem())
				overwriteKeys(t, e, 1000)
				initialCount := e.db.Metrics().Flush.Count
				for index := range test.deletionCount {
					start := test.firstKey + index*test.keysPerDeletion
					requireNoError(t, e.Commit(func(batch *pebble.Batch) error {
						return batch.DeleteRange(fmt.Appendf(nil, "key-%04d", start), fmt.Appendf(nil, "key-%04d", start+test.keysPerDeletion), nil)
					}))
					time.Sleep(time.Minute)
				}
				if flushCount := e.db.Metrics().Flush.Count - initialCount; flushCount != test.expectedFlushCount {
					t.Errorf("flush_count=%d, expected %d", flushCount, test.expectedFlushCount)
				}
			})
		})
	}
}
