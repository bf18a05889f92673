package kv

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
		const tableCount = 40
		memory := vfs.NewMem()
		store := openStore(t, Options{FS: memory})
		for index := range tableCount {
			// These keys sort after all of the store's own, and disjoint tables are never merged.
			requireNoError(t, errors.Join(store.db.Set([]byte{0xfe, byte(index)}, nil, pebble.NoSync), store.db.Flush()))
		}
		requireNoError(t, store.Close())
		directory := memory.PathJoin(testDirectory, databaseDirectoryName)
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
		// Open closes a store that it cannot load.
		if _, err := Open(testDirectory, Options{FS: slowOpenFS{memory}}); !IsCorruption(err) || damagedCount < tableCount {
			t.Fatalf("error=%v with damaged_count=%d, expected corruption and at least %d tables", err, damagedCount, tableCount)
		}
		if elapsed := time.Since(startedAt); elapsed > 5*backgroundRetryDelay {
			t.Errorf("virtual elapsed=%s for damaged_count=%d, expected at most %s", elapsed, damagedCount, 5*backgroundRetryDelay)
		}
	})
}

// A slowOpenFS lets the statistics job start before Open finds the damage.
type slowOpenFS struct {
	vfs.FS
}

func (fs slowOpenFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		time.Sleep(time.Millisecond)
	}
	return fs.FS.Open(name, options...)
}
