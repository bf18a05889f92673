package raftlog

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func (f *fixture) expireSegmentsFor(duration time.Duration) {
	for range duration / time.Minute {
		time.Sleep(time.Minute)
		requireNoError(f, f.store.ExpireSegments(time.Now()))
		synctest.Wait()
	}
}

func (f *fixture) hasFileWith(data []byte) bool {
	names, err := f.memFS.List(testDirectory)
	requireNoError(f, err)
	for _, name := range names {
		content, err := f.memFS.UnsafeGetFileDataBuffer(f.memFS.PathJoin(testDirectory, name))
		if requireNoError(f, err); bytes.Contains(content, data) {
			return true
		}
	}
	return false
}

func TestAppliedEntryLeavesDiskWithinOneDay(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"idle":    func(*fixture) {},
		"restart": func(f *fixture) { f.reopenStore() },
		// Segments are then dropped for their size, and could be recycled.
		"low limit": func(f *fixture) { f.store.LimitRetainBytes(f.store.SizeBytes(), f.store.SizeBytes()) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.options.SegmentBytes, f.options.RetainBytes = 64<<10, 4<<20
				f.reopenStore()
				// Segments then expire one at a time, and each could become the spare.
				f.expireSegmentsFor(3 * time.Hour)
				applied, stuck := f.store.Create(1, 1), f.store.Create(2, 1)
				f.appendEntries(stuck, 5, false)
				// A later segment would overwrite only the start of a recycled file.
				entry, secret := makeEntry(1, 1, 16<<10), []byte("a deleted value")
				entry.Data = append(entry.Data, secret...)
				applied.Append(HardState{Term: 1, Commit: 1}, []*raftpb.Entry{entry}, nil)
				applied.SetApplied(1)
				applied.Retain(1)
				f.expireSegmentsFor(19 * time.Hour)
				requireEqual(f, "the entry is kept after 19 hours", f.hasFileWith(secret), true)
				interrupt(f)
				f.store.Logs()[0].SetApplied(1)
				f.expireSegmentsFor(5 * time.Hour)
				requireEqual(f, "the entry is kept after 24 hours", f.hasFileWith(secret), false)
				f.crashAndReopen()
				f.requireFirstIndex(f.store.Logs()[0], 2)
				f.requireFirstIndex(f.store.Logs()[1], 1)
				f.requireEntries(f.store.Logs()[1], 5)
				requireNoError(f, errors.Join(f.failures...))
			})
		})
	}
}
