package raftlog

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTornTailIsDiscardedSilently(t *testing.T) {
	for keptBytes := int64(0); keptBytes < fixtureEntryBytes; keptBytes += 7 {
		runWithFixture(t, func(f *fixture) {
			l := f.store.Create(1, 1)
			f.appendEntries(l, 3, false)
			p := l.index.getPosition(3)
			f.editSegment(p.getSequence(), func(data []byte) { clear(data[p.getOffset()+keptBytes:]) })
			f.crashAndReopen()
			f.requireEntries(f.store.Logs()[0], 2)
			f.appendEntries(f.store.Logs()[0], 2, false)
			f.crashAndReopen()
			f.requireEntries(f.store.Logs()[0], 4)
			requireEqual(f, "warnings", f.warnings.String(), "")
		})
	}
}

// TestBitFlipEndsTheLogAtItsRecord flips one bit in each byte of three segments in turn.
func TestBitFlipEndsTheLogAtItsRecord(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.options.SegmentBytes = 450
		f.reopenStore()
		l := f.store.Create(1, 1)
		f.appendEntries(l, 6, false)
		requireNoError(f, f.store.Close())
		original := f.memFS
		entryBytes := l.index.getPosition(2) - l.index.getPosition(1)
		for _, lastInSegment := range []uint64{2, 4, 6} {
			end := l.index.getPosition(lastInSegment) + entryBytes
			for flipped := max(makePosition(end.getSequence(), 0), l.index.getPosition(1)); flipped < end; flipped++ {
				f.memFS = original.CrashClone(vfs.CrashCloneCfg{})
				f.editSegment(flipped.getSequence(), func(data []byte) { data[flipped.getOffset()] ^= 1 << (flipped % 8) })
				f.warnings.Reset()
				f.openStore()
				var expectedLast uint64
				for l.index.getPosition(expectedLast+1)+entryBytes <= flipped {
					expectedLast++
				}
				f.requireEntries(f.store.Logs()[0], expectedLast)
				requireEqual(f, "commit", f.store.Logs()[0].HardState().Commit, expectedLast)
				requireEqual(f, "has_warning", f.warnings.Len() > 0, expectedLast < 5)
				requireNoError(f, f.store.Close())
			}
		}
	})
}

func TestDiscardedRecordsStayDiscarded(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		f.appendEntries(l, 60, false)
		f.corruptEntry(l, 5)
		f.crashAndReopen()
		f.corruptEntry(l, 5) // Restores the bit.
		f.crashAndReopen()
		f.requireEntries(f.store.Logs()[0], 4)
	})
}

func TestMissingSegmentEndsTheLog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		f.appendEntries(l, 60, false)
		_, firstInSecondSegment := l.findRunLocked(1, 0)
		requireNoError(f, f.store.directory.removeFile(2, segmentSuffix))
		f.crashAndReopen()
		requireEqual(f, "has_warning", strings.Contains(f.warnings.String(), "missing segment"), true)
		f.appendEntries(f.store.Logs()[0], 1, false)
		f.crashAndReopen()
		f.requireEntries(f.store.Logs()[0], firstInSecondSegment)
	})
}

func TestLostRelocationOfUncommittedEntriesEmptiesTheLog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		stuck := f.store.Create(1, 1)
		stuck.Append(HardState{Term: 3, Vote: 2}, []*raftpb.Entry{makeEntry(1, 1, fixtureEntryBytes)}, nil)
		f.appendEntries(f.store.Create(2, 1), 200, true)
		f.corruptEntry(stuck, 1)
		for range 2 {
			f.crashAndReopen()
			stuck = f.store.Logs()[0]
			f.requireFirstIndex(stuck, 1)
			f.requireEntries(stuck, 0)
			requireEqual(f, "hard_state", stuck.HardState(), HardState{Term: 3, Vote: 2})
		}
	})
}

func TestOpenSyncsWhatAKilledProcessWrote(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.store.Create(1, 1)
		synctest.Wait()
		f.inject = func(operation errorfs.Op) error {
			if isFileSync(operation) {
				return errorfs.ErrInjected
			}
			return nil
		}
		f.appendEntries(l, 1, false)
		_ = f.store.Close()
		f.inject = nil
		f.openStore()
		f.requireEntries(f.store.Logs()[0], 1)
		f.crashAndReopen()
		f.requireEntries(f.store.Logs()[0], 1)
	})
}

func TestUnknownVersionIsAnErrorAndRemovesNothing(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendEntries(f.store.Create(1, 1), 60, false)
		requireNoError(f, f.store.Close())
		setVersion := func(version uint32) {
			f.editSegment(2, func(data []byte) {
				copy(data, appendSegmentHeader(nil, version, segmentHeader{})[:preambleBytes])
			})
		}
		setVersion(99)
		_, err := Open(testDirectory, f.options)
		if !errors.Is(err, ErrUnknownVersion) || !strings.Contains(err.Error(), "version=99") {
			f.Fatalf("error=%v, expected ErrUnknownVersion with version=99", err)
		}
		setVersion(formatVersion)
		f.openStore()
		f.requireEntries(f.store.Logs()[0], 60)
	})
}

// TestDamageBeforeVerifiedEndIsReported covers sealed segments with no record and with a few.
func TestDamageBeforeVerifiedEndIsReported(t *testing.T) {
	for _, entryCount := range []int{0, 3} {
		runWithFixture(t, func(f *fixture) {
			if entryCount > 0 {
				f.appendEntries(f.store.Create(1, 1), entryCount, false)
			}
			f.reopenStore()
			requireNoError(f, f.store.Close())
			original := f.memFS
			var content, nextContent []byte
			f.editSegment(1, func(data []byte) { content = data })
			f.editSegment(2, func(data []byte) { nextContent = data })
			verifiedEnd, err := FindVerifiedEnd(content, nextContent)
			requireNoError(f, err)
			unsealedEnd, err := FindVerifiedEnd(content, nil)
			requireNoError(f, err)
			requireEqual(f, "covers_last_record", verifiedEnd > unsealedEnd, entryCount > 0)
			for offset := range verifiedEnd {
				f.memFS = original.CrashClone(vfs.CrashCloneCfg{})
				f.editSegment(1, func(data []byte) { data[offset] ^= 0xff })
				f.warnings.Reset()
				f.openStore()
				requireEqual(f, "has_warning", f.warnings.Len() > 0, true)
				requireNoError(f, f.store.Close())
			}
		})
	}
}
