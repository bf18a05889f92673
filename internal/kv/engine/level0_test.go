package engine

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func flushKeys(t *testing.T, e *Engine, indexes ...int) {
	t.Helper()
	err := e.CommitDurably(func(batch *pebble.Batch) (err error) {
		for _, index := range indexes {
			err = errors.Join(err, batch.Set(fmt.Appendf(nil, "key-%04d", index), nil, nil))
		}
		return err
	})
	requireNoError(t, err)
}

// Each table shares one key with the previous one, as those of appends to a partition or of shards created in turn do.
func TestTablesThatOverlapOnlyTheirNeighborsAreNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := openSmallEngine(t, vfs.NewMem())
		for index := range 3 * int(stallSublevelCount) {
			flushKeys(t, e, index, index+1)
			synctest.Wait()
			if e.HasBacklog() || e.WritePressure() != "" {
				t.Fatalf("table_count=%d: has_backlog=%t and pressure=%q, expected neither", index+1, e.HasBacklog(), e.WritePressure())
			}
		}
		time.Sleep(2 * chainCompactionInterval)
		if count := e.db.Metrics().Levels[0].Sublevels; count > compactionSublevelCount+maxExcessSublevels {
			t.Errorf("sublevel_count=%d, expected the chain to be compacted", count)
		}
	})
}

func TestOverlappingTablesAreCountedAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableCount = compactionSublevelCount - 1
		fs := vfs.NewMem()
		e := openSmallEngine(t, fs)
		for index := range tableCount {
			flushKeys(t, e, index, tableCount)
		}
		requireNoError(t, e.Close())
		if count := openSmallEngine(t, fs).Statistics().Level0SublevelCount; count != tableCount {
			t.Errorf("sublevel_count=%d, expected %d", count, tableCount)
		}
	})
}
