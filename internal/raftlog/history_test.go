package raftlog

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

const historyEntryCount = 100

func (f *fixture) setFlushedIndex(index uint64) {
	f.options.GetFlushedIndex = func(uint64, uint64) uint64 { return index }
}

// reopenWithStalledHistory blocks the read of the first segment's records until the result is called.
func (f *fixture) reopenWithStalledHistory() (l *Log, finishHistory func()) {
	release, readCount := make(chan struct{}), 0
	f.inject = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, formatFileName(1, segmentSuffix)) {
			if readCount++; readCount > 1 { // The first read is of the header.
				<-release
			}
		}
		return nil
	}
	f.reopenStore()
	return f.store.Logs()[0], func() { close(release); synctest.Wait() }
}

func TestOpenDoesNotWaitForFlushedSegments(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const flushedIndex = 70
		f.appendEntries(f.store.Create(1, 1), historyEntryCount, false)
		f.setFlushedIndex(flushedIndex)
		l, finishHistory := f.reopenWithStalledHistory()
		entriesPerSegment := uint64(f.options.SegmentBytes / fixtureEntryBytes)
		if first, _ := getBounds(l); first > flushedIndex+1 || first < flushedIndex-entriesPerSegment {
			f.Errorf("first_index=%d, expected the start of the segment with flushed_index=%d", first, flushedIndex)
		}
		f.appendEntries(l, 5, true)
		finishHistory()
		f.requireFirstIndex(l, 1)
		f.requireEntries(l, historyEntryCount+5)

		f.appendEntries(l, 2*historyEntryCount, true)
		f.requireDiskUsageAtMost(f.options.RetainBytes + 3*f.options.SegmentBytes)
		f.requireEntries(l, 3*historyEntryCount+5)
	})
}

func TestHistoryDoesNotExtendResetLog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendEntries(f.store.Create(1, 1), historyEntryCount, false)
		f.setFlushedIndex(historyEntryCount)
		l, finishHistory := f.reopenWithStalledHistory()
		l.Reset(HardState{Term: 2}, 500, 2)
		finishHistory()
		f.requireFirstIndex(l, 501)
	})
}

// The state machine can be ahead of the durable commit index.
func TestOpenReplaysHistoryAboveTheCommitIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		for index := range uint64(historyEntryCount) {
			l.Append(HardState{Term: 1}, []*raftpb.Entry{makeEntry(index+1, 1, fixtureEntryBytes)}, nil)
		}
		f.setFlushedIndex(historyEntryCount)
		f.reopenStore()
		f.requireFirstIndex(f.store.Logs()[0], 1)
		f.requireEntries(f.store.Logs()[0], historyEntryCount)
	})
}

func TestDamagedHistoryIsDroppedAndLaterEntriesSurvive(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		f.appendEntries(l, historyEntryCount, false)
		f.corruptEntry(l, 30)
		f.setFlushedIndex(70)
		f.reopenStore()
		requireEqual(f, "has_warning", strings.Contains(f.warnings.String(), "; discarding the"), true)
		f.requireEntries(f.store.Logs()[0], historyEntryCount)

		f.warnings.Reset()
		f.options.GetFlushedIndex = nil
		f.crashAndReopen()
		requireEqual(f, "warnings", f.warnings.String(), "")
		f.requireEntries(f.store.Logs()[0], historyEntryCount)
	})
}
