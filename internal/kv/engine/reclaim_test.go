package engine

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's estimate of the bytes that a tombstone frees omits level 0.
func TestPacedReclamationFreesDeletedRowsOfLevel0(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 200
		const valueBytes = keyCount * pinnedValueBytes
		e := openSmallEngine(t, vfs.NewMem())
		overwriteKeys(t, e, keyCount)
		requireNoError(t, e.CommitDurably(func(batch *pebble.Batch) error { return batch.DeleteRange([]byte("key-"), []byte("key."), nil) }))
		synctest.Wait()
		if level0Bytes := e.db.Metrics().Levels[0].TablesSize; level0Bytes < valueBytes {
			t.Fatalf("level0_bytes=%d, expected the value_bytes=%d of the deleted rows", level0Bytes, valueBytes)
		}
		for foundTable := true; foundTable; synctest.Wait() {
			var err error
			foundTable, err = e.ReclaimSpace(t.Context(), nil, false, 0)
			requireNoError(t, err)
		}
		if tableBytes := e.db.Metrics().Total().TablesSize; tableBytes > valueBytes/10 {
			t.Fatalf("table_bytes=%d after the deletion of all value_bytes=%d", tableBytes, valueBytes)
		}
	})
}
