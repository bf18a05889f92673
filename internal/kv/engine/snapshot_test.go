package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const pinnedValueBytes, allowanceKeyCount = 1 << 10, 256

func openSmallEngine(t *testing.T, fs vfs.FS) *Engine {
	t.Helper()
	e, err := Open("db", Options{FS: fs, DiskReserveBytes: 16 * allowanceKeyCount * pinnedValueBytes})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, e.Close()) })
	return e
}

// overwriteKeys flushes incompressible values for the first keyCount keys.
func overwriteKeys(t *testing.T, e *Engine, keyCount int) {
	t.Helper()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, pinnedValueBytes)
	requireNoError(t, e.CommitDurably(func(batch *pebble.Batch) (err error) {
		for index := range keyCount {
			_, _ = random.Read(value) // It cannot fail.
			err = errors.Join(err, batch.Set(fmt.Appendf(nil, "key-%04d", index), value, nil))
		}
		return err
	}))
}

// reclaimAllSpace returns the size of the tables that remain.
func reclaimAllSpace(t *testing.T, e *Engine) (tableBytes int64) {
	t.Helper()
	// The first pass may only leave markers in the memtable.
	for range 2 {
		for foundTable := true; foundTable; {
			var err error
			foundTable, err = e.ReclaimSpace(t.Context(), nil, true, 0)
			requireNoError(t, err)
		}
		requireNoError(t, e.Flush())
	}
	synctest.Wait()
	return e.db.Metrics().Total().TablesSize
}

func openSnapshot(t *testing.T, e *Engine) *Snapshot {
	t.Helper()
	snapshot, err := e.NewSnapshot()
	requireNoError(t, err)
	t.Cleanup(snapshot.Close)
	return snapshot
}

func TestSpaceReturnsFromLastLevelAfterSnapshotCloses(t *testing.T) {
	for _, reopens := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const keyCount = 500
			fs := vfs.NewMem()
			e := openSmallEngine(t, fs)
			overwriteKeys(t, e, keyCount)
			liveBytes, snapshot := reclaimAllSpace(t, e), openSnapshot(t, e)
			overwriteKeys(t, e, keyCount)
			if tableBytes := reclaimAllSpace(t, e); tableBytes < liveBytes*19/10 {
				t.Fatalf("table_bytes=%d, expected twice live_bytes=%d while the snapshot is open", tableBytes, liveBytes)
			}
			if snapshot.Close(); reopens {
				requireNoError(t, e.Close())
				e = openSmallEngine(t, fs)
			}
			if tableBytes := reclaimAllSpace(t, e); tableBytes > liveBytes*11/10 {
				t.Errorf("reopens=%t: table_bytes=%d, expected about live_bytes=%d", reopens, tableBytes, liveBytes)
			}
			for index := range keyCount {
				_, closer, err := e.db.Get(fmt.Appendf(nil, "key-%04d", index))
				requireNoError(t, err)
				requireNoError(t, closer.Close())
			}
		})
	}
}

func TestRevocationDoublesTheAllowanceOfTheRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := openSmallEngine(t, vfs.NewMem())
		for index, step := range []struct {
			delay                time.Duration
			keyCount             int
			expectedRevokedCount int
		}{
			{0, allowanceKeyCount / 2, 0},
			{0, allowanceKeyCount * 3 / 2, 1},
			{0, allowanceKeyCount * 3 / 2, 0},
			{0, allowanceKeyCount * 3, 1},
			{revocationRetryWindow, allowanceKeyCount * 3 / 2, 1},
		} {
			overwriteKeys(t, e, step.keyCount)
			reclaimAllSpace(t, e)
			time.Sleep(step.delay)
			snapshot := openSnapshot(t, e)
			overwriteKeys(t, e, step.keyCount)
			requireNoError(t, e.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
			synctest.Wait()

			requireNoError(t, snapshot.Acquire())
			revokedCount := e.RevokeSnapshots()
			// A read in progress outlasts the revocation.
			_, closer, err := snapshot.Reader().Get([]byte("key-0000"))
			requireNoError(t, err)
			requireNoError(t, closer.Close())
			snapshot.Release()
			if openCount := e.db.Metrics().Snapshots.Count; revokedCount != step.expectedRevokedCount || openCount != 1-revokedCount {
				t.Fatalf("step %d: revoked_count=%d and open_count=%d, expected revoked_count=%d", index, revokedCount, openCount, step.expectedRevokedCount)
			}
			if revokedCount > 0 && !errors.Is(snapshot.Acquire(), ErrSnapshotRevoked) {
				t.Fatalf("step %d: a revoked snapshot is readable", index)
			}
			snapshot.Close()
		}
	})
}
