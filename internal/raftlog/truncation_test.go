package raftlog

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTruncationBoundsDiskUsageAndKeepsIdleLogs(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		flushCount := 0
		f.options.FlushState = func() error { flushCount++; return nil }
		f.reopenStore()
		idle, busy := f.store.Create(1, 7), f.store.Create(2, 1)
		idleState := HardState{Term: 5, Vote: 3, Commit: 1}
		idle.Append(HardState{Term: 5, Vote: 3}, []*raftpb.Entry{makeEntry(1, 4, 10)}, nil)
		idle.Append(idleState, nil, nil)
		idle.SetApplied(1)
		f.appendEntries(busy, 1000, true)
		f.requireDiskUsageAtMost(f.options.RetainBytes + 2*f.options.SegmentBytes)
		// The workload is 7 times RetainBytes and 55 segments.
		if flushCount < 5 || flushCount > 10 {
			f.Fatalf("flush_count=%d, expected about one per RetainBytes", flushCount)
		}
		busyFirst, _ := getBounds(busy)

		f.crashAndReopen()
		idle, busy = f.store.Logs()[0], f.store.Logs()[1]
		requireEqual(f, "hard_state", idle.HardState(), idleState)
		requireEqual(f, "replica_id", idle.ReplicaID(), 7)
		requireEqual(f, "base", idle.index.base, entryID{index: 1, term: 4})
		f.requireFirstIndex(busy, busyFirst)
		f.requireEntries(busy, 1000)
		requireEqual(f, "warnings about stale records of recycled files", f.warnings.String(), "")
	})
}

func TestTruncationForcesNoFlushOfFlushedEntries(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const flushedIndex = 500
		flushCount := 0
		f.options.FlushState = func() error { flushCount++; return nil }
		f.options.GetFlushedIndex = func(uint64, uint64) uint64 { return flushedIndex }
		f.reopenStore()
		l := f.store.Create(1, 1)
		f.appendEntries(l, flushedIndex, true)
		f.requireDiskUsageAtMost(f.options.RetainBytes + 2*f.options.SegmentBytes)
		requireEqual(f, "flush_count", flushCount, 0)
		f.appendEntries(l, flushedIndex, true)
		if flushCount == 0 {
			f.Fatalf("flush_count=0, expected a flush before entries above flushed_index=%d are dropped", flushedIndex)
		}
	})
}

func TestSteadyStateOnlyOverwritesRecycledFiles(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		f.appendEntries(l, 300, true)
		f.inject = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpRemove {
				return errorfs.ErrInjected
			}
			return nil
		}
		f.appendEntries(l, 300, true)
		requireNoError(f, errors.Join(f.failures...))
	})
}

func TestStuckShardDoesNotPinSegments(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		stuck, busy := f.store.Create(1, 1), f.store.Create(2, 1)
		f.appendEntries(stuck, 5, true)
		for range 30 {
			f.appendEntries(stuck, 1, false)
			f.appendEntries(busy, 30, true)
			f.requireDiskUsageAtMost(f.options.RetainBytes + 3*f.options.SegmentBytes)
		}
		for range 2 {
			f.requireFirstIndex(stuck, 6)
			f.requireEntries(stuck, 35)
			f.crashAndReopen()
			stuck, busy = f.store.Logs()[0], f.store.Logs()[1]
			f.appendEntries(busy, 200, true)
		}
		f.appendEntries(stuck, 1, true)
		f.appendEntries(busy, 200, true)
		f.requireFirstIndex(stuck, 37)
	})
}

func TestRelocationAtMostDoublesWrites(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const entryCount = 600 // 4 times RetainBytes.
		l := f.store.Create(1, 1)
		f.appendEntries(l, entryCount, false)
		if actual, limit := f.store.acceptedBytes.Load(), int64(2*entryCount*(fixtureEntryBytes+30)); actual > limit {
			f.Fatalf("written_bytes=%d exceeds %d", actual, limit)
		}
		f.crashAndReopen()
		f.requireFirstIndex(f.store.Logs()[0], 1)
		f.requireEntries(f.store.Logs()[0], entryCount)
	})
}

func TestRetainIsHonoredUpToItsLimit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		l.Retain(50)
		f.appendEntries(l, 500, true)
		if first, _ := getBounds(l); first == 1 || first > 50 {
			f.Fatalf("first_index=%d, expected 2 to 50", first)
		}
		for range 30 {
			f.appendEntries(l, 10, true)
			f.requireDiskUsageAtMost(retainHintFactor*f.options.RetainBytes + 2*f.options.SegmentBytes)
		}
		f.requireDiskUsageAtMost(f.options.RetainBytes + 2*f.options.SegmentBytes)
	})
}

func TestFlushStateErrorFailsTheStoreAndDropsNothing(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.options.FlushState = func() error { return errorfs.ErrInjected }
		f.reopenStore()
		f.appendEntries(f.store.Create(1, 1), 200, true)
		requireEqual(f, "OnFailure gets the error", errors.Is(errors.Join(f.failures...), errorfs.ErrInjected), true)
		f.crashAndReopen()
		f.requireFirstIndex(f.store.Logs()[0], 1)
	})
}

// deferTruncation returns a log of shard 1 with one uncommitted entry in the oldest segment of a
// store that exceeds RetainBytes, and a function that lets truncation start.
func deferTruncation(f *fixture) (l *Log, startTruncation func()) {
	l, busy := f.store.Create(1, 1), f.store.Create(2, 1)
	l.Append(HardState{Term: 1}, []*raftpb.Entry{makeEntry(1, 1, fixtureEntryBytes)}, nil)
	busy.Retain(1)
	f.appendEntries(busy, 170, true)
	return l, func() {
		busy.Retain(0)
		notify(f.store.wakeTruncator)
		synctest.Wait()
	}
}

func TestTruncationPersistsCommit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l, startTruncation := deferTruncation(f)
		l.Append(HardState{Term: 1, Commit: 1}, nil, nil)
		l.SetApplied(1)
		startTruncation()
		f.crashAndReopen()
		f.requireFirstIndex(f.store.Logs()[0], 2)
		requireEqual(f, "commit", f.store.Logs()[0].HardState().Commit, 1)
	})
}

func TestSegmentOutlivesUnsyncedRecordThatSupersedesIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l, startTruncation := deferTruncation(f)
		release := f.stallWrites()
		l.Destroy()
		startTruncation()
		clone := f.memFS.CrashClone(vfs.CrashCloneCfg{})
		close(release)
		requireNoError(f, f.store.Close())
		f.memFS = clone
		f.openStore()
		f.requireFirstIndex(f.store.Logs()[0], 1)
		f.requireEntries(f.store.Logs()[0], 1)
	})
}

func TestOverwriteDuringRelocationWins(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l, startTruncation := deferTruncation(f)
		release := f.stallWrites()
		startTruncation()
		replacement := []*raftpb.Entry{makeEntry(1, 2, 10)}
		l.Append(HardState{Term: 2}, replacement, nil)
		close(release)
		synctest.Wait()
		f.requireFirstEntries(l, replacement)
		f.crashAndReopen()
		f.requireFirstEntries(f.store.Logs()[0], replacement)
	})
}

func TestRetainYieldsToTheDiskLimit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l, limitBytes := f.store.Create(1, 1), f.options.RetainBytes
		f.store.LimitRetainBytes(limitBytes, 4*limitBytes)
		l.Retain(1)
		for range 100 {
			f.appendEntries(l, 10, true)
			f.requireDiskUsageAtMost(limitBytes + 3*f.options.SegmentBytes)
		}
	})
}
