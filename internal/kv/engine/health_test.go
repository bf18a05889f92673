package engine

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Close waits for Pebble's pass over the statistics of every table, and the node can rejoin only afterwards.
func TestCloseAfterCorruptionHasNoDelayPerTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directory, tableCount = "store", 40
		memory := vfs.NewMem()
		store, err := Open(directory, Options{FS: memory, CacheBytes: 2 << 20})
		requireNoError(t, err)
		for index := range tableCount {
			// Disjoint tables are never merged.
			requireNoError(t, errors.Join(store.db.Set([]byte{0xfe, byte(index)}, nil, pebble.NoSync), store.db.Flush()))
		}
		requireNoError(t, store.Close())
		names, err := memory.List(directory)
		requireNoError(t, err)
		damagedCount := 0
		for _, name := range names {
			if content, err := memory.UnsafeGetFileDataBuffer(memory.PathJoin(directory, name)); err == nil && strings.HasSuffix(name, ".sst") {
				clear(content)
				damagedCount++
			}
		}
		startedAt := time.Now()
		store, err = Open(directory, Options{FS: slowOpenFS{memory}})
		requireNoError(t, err)
		_, _, err = store.db.Get([]byte{0xfe, 0})
		if err = errors.Join(err, store.Close()); !IsCorruption(err) || damagedCount < tableCount {
			t.Fatalf("error=%v with damaged_count=%d, expected corruption and at least %d tables", err, damagedCount, tableCount)
		}
		if elapsed := time.Since(startedAt); elapsed > 5*backgroundRetryDelay {
			t.Errorf("virtual elapsed=%s for damaged_count=%d, expected at most %s", elapsed, damagedCount, 5*backgroundRetryDelay)
		}
	})
}

// A slowOpenFS lets the statistics job start before the read finds the damage.
type slowOpenFS struct {
	vfs.FS
}

func (fs slowOpenFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		time.Sleep(time.Millisecond)
	}
	return fs.FS.Open(name, options...)
}
