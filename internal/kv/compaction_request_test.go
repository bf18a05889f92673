package kv

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) compactAllTables() {
	requireNoError(f.t, f.store.Flush())
	requireNoError(f.t, f.store.db.Compact(context.Background(), []byte{0}, []byte{math.MaxUint8}, false))
}

// newErasureFixture has the row of put in the last level, among too many others for its deletion to start a compaction.
func newErasureFixture(t *testing.T, put *wire.Operation) *fixture {
	f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	f.apply(put)
	f.apply(generateOperations(2000, func(index int) *wire.Operation { return newPut(formatSortKey(index), "key", "") })...)
	if f.compactAllTables(); !f.hasTableWith(secret) {
		t.Fatal("no table has the value before the purge")
	}
	return f
}

func (f *fixture) requireErasureWithinCycle() {
	f.t.Helper()
	requireNoError(f.t, f.store.CompactDeletedData(context.Background(), f.timeMs+purgeCycleHours*hourMs))
	// Close waits for the deletion of obsolete files.
	if requireNoError(f.t, f.store.Close()); f.hasFileWith(secret) {
		f.t.Fatalf("a file has the purged value")
	}
}

func TestPurgeErasesExpiredRow(t *testing.T) {
	expiry := &wire.OperationOptions{TtlMs: 1000}
	f := newErasureFixture(t, withOptions(newPut(erasedKey, "row", secret), expiry))
	f.apply(generateOperations(2*minDeadRangeSteps, func(index int) *wire.Operation {
		return withOptions(newPut(erasedKey, formatSortKey(index), ""), expiry)
	})...)
	f.advanceTime(time.Minute)
	// The scan lets the shard remember the range as dead.
	f.read(newOperation(wire.OpScan, erasedKey, ""))
	f.apply(newPurge(erasedKey))
	f.requireErasureWithinCycle()
}

func TestReplicaThatMissesAPurgeErasesItsRows(t *testing.T) {
	t.Run("moved away", func(t *testing.T) {
		f := newErasureFixture(t, newPut(erasedKey, "row", secret))
		// The other half of the table keeps a compaction from dropping it whole.
		halves := []*fixture{f, f.splitInMiddle()}
		moved := halves[wire.HashKey([]byte(erasedKey))>>63]
		requireNoError(t, f.store.DestroyShard(moved.shard, &wire.Tombstone{ShardId: moved.shard.State().Shard.ShardId, ReplicaId: 1}))
		f.timeMs += hourMs
		f.requireErasureWithinCycle()
	})
	t.Run("replaced by a snapshot", func(t *testing.T) {
		leader, follower := newErasureFixture(t, newPut(erasedKey, "row", secret)), newErasureFixture(t, newPut(erasedKey, "row", secret))
		leader.apply(newPurge(erasedKey))
		requireNoError(t, follower.installChunks(leader.shard.State(), leader.readChunks(1<<20)))
		follower = follower.crash()
		follower.timeMs += hourMs
		follower.requireErasureWithinCycle()
	})
}

func TestPurgeErasesRowThatASnapshotHasPinned(t *testing.T) {
	// A purge of many rows writes a range tombstone.
	for _, rowCount := range []int{0, 2 * maxPointDeletions} {
		t.Run(fmt.Sprint("row_count=", rowCount), func(t *testing.T) { testPurgeUnderSnapshot(t, rowCount) })
	}
}

func testPurgeUnderSnapshot(t *testing.T, rowCount int) {
	f := newErasureFixture(t, newPut(erasedKey, "row", secret))
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut(erasedKey, formatSortKey(index), "") })...)
	snapshot := f.shard.NewSnapshot()
	f.apply(newPurge(erasedKey))
	f.compactAllTables()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := f.store.CompactDeletedData(ctx, f.timeMs+purgeCycleHours*hourMs); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error=%v, expected the compaction to wait for the snapshot", err)
	}
	snapshot.Close()
	f.requireErasureWithinCycle()
}

func TestPurgeCompactionIsDueWithinOneCycle(t *testing.T) {
	for _, hash := range []uint64{1, 1 << 63, math.MaxUint64} {
		dueHours := map[uint32]bool{}
		for timeMs := startTimeMs; timeMs < startTimeMs+purgeCycleHours*hourMs; timeMs += hourMs / 2 {
			hour := getPurgeCompactionHour(hash, timeMs)
			if dueHours[hour] = true; hour <= getHour(timeMs) || hour > getHour(timeMs)+purgeCycleHours || len(dueHours) > 2 {
				t.Fatalf("hash=%x, time_ms=%d: due_hours=%v, expected one in each cycle", hash, timeMs, dueHours)
			}
		}
	}
}

func TestPurgesShareOneRewriteEachHour(t *testing.T) {
	const passesPerHour, purgesPerPass = 6, 10
	f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	f.apply(generateOperations(5000, func(index int) *wire.Operation {
		return newPut(formatSortKey(index), "key", fmt.Sprintf("%x", sha256.Sum256([]byte(formatSortKey(index)))))
	})...)
	f.compactAllTables()
	rewriteCount := 0
	for pass := range purgeCycleHours * passesPerHour {
		f.timeMs += hourMs / passesPerHour
		f.apply(generateOperations(purgesPerPass, func(index int) *wire.Operation {
			return newPurge(formatSortKey(pass*purgesPerPass + index))
		})...)
		previousCount := f.store.db.Metrics().Flush.Count
		requireNoError(t, f.store.CompactDeletedData(t.Context(), f.timeMs))
		rewriteCount += int(f.store.db.Metrics().Flush.Count - previousCount)
	}
	if rewriteCount == 0 || rewriteCount > purgeCycleHours {
		t.Fatalf("rewrite_count=%d, expected at most one for each of %d hours", rewriteCount, purgeCycleHours)
	}
}
