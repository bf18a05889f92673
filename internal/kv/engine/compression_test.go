package engine

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble can move a table down without rewriting it, which would leave a sorted load uncompressed. Each flush also has a shard's state.
func TestOnlyLevelZeroStaysUncompressed(t *testing.T) {
	const keysPerFlush, flushCount, valueBytes = 100, 6 * compactionSublevelCount, 1000
	synctest.Test(t, func(t *testing.T) {
		e, err := Open("db", Options{FS: vfs.NewMem(), CacheBytes: 2 << 20})
		requireNoError(t, err)
		defer func() { requireNoError(t, e.Close()) }()
		value := bytes.Repeat([]byte{'v'}, valueBytes)
		for flushIndex := range flushCount {
			requireNoError(t, e.CommitDurably(func(batch *pebble.Batch) error {
				err := batch.Set([]byte("a-state"), nil, nil)
				for index := range keysPerFlush {
					err = errors.Join(err, batch.Set(fmt.Appendf(nil, "key-%04d-%04d", flushIndex, index), value, nil))
				}
				return err
			}))
			synctest.Wait()
			sizeBytes := e.db.Metrics().Total().TablesSize
			if flushIndex == 0 && sizeBytes < keysPerFlush*valueBytes || sizeBytes > (compactionSublevelCount+2)*keysPerFlush*valueBytes {
				t.Fatalf("size_bytes=%d after flush_index=%d, expected only the latest flushes at their full size", sizeBytes, flushIndex)
			}
		}
	})
}
