package kv

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// formatChanges returns one string per change, with its partition and mutations.
func formatChanges(changes []*wire.Change) (formatted []string) {
	for _, change := range changes {
		text := string(change.PartitionKey) + ":"
		for _, mutation := range change.Mutations {
			text += fmt.Sprintf(" %s %s=%s", mutation.Type.Name(), mutation.SortKey, mutation.Value)
			if mutation.IsPurge {
				text += "purge"
			}
		}
		formatted = append(formatted, text)
	}
	return formatted
}

func requireChanges(t *testing.T, changes []*wire.Change, expected ...string) {
	t.Helper()
	if actual := formatChanges(changes); !slices.Equal(actual, expected) {
		t.Fatalf("changes=%q, expected %q", actual, expected)
	}
}

func TestOnlyAppliedWritesOfTheNamespaceAreChanges(t *testing.T) {
	f := newFeedFixture(t)
	start := f.getChangePositions()
	put := withRequestID(newPut("p", "a", "1"), "once")
	failing := withOptions(newOperation(wire.OpAtomicBatch, "p", ""), &wire.OperationOptions{
		Operations: []*wire.Operation{newPut("", "b", "2"), withOptions(newPut("", "a", "3"), &wire.OperationOptions{IfAbsent: true})},
	})
	results := f.apply(put, put, withRequestID(failing, "failing"), newOperation(wire.OpDelete, "p", "absent"),
		withRequestID(newOperation(wire.OpResolve, "p", ""), "fenced"), newOperation(wire.OpDelete, "p", "a"))
	f.applyIn(testNamespaceID+1, newPut("p", "other", "4"))
	f.apply(newPut(wire.ImportPartitionKey, "batch", "5"))
	changes := f.readAllChanges(start)
	requireChanges(t, changes, "p: put a=1", "p: delete a=")
	if changes[0].Version != results[0].Version || changes[0].CommitTimeMs != f.timeMs {
		t.Errorf("change=%v, expected version=%d and commit_time_ms=%d", changes[0], results[0].Version, f.timeMs)
	}
}

func TestChangeHasTheRequestRecordOfABackup(t *testing.T) {
	f := newFeedFixture(t)
	command := f.newCommand(
		withRequestID(newPut("p", "a", "1"), "opaque"),
		withRequestID(withOptions(newOperation(wire.OpIncrement, "p", "a"), &wire.OperationOptions{Delta: 2}), newNativeID(f.timeMs, "p")),
		withRequestID(withOptions(newPut("p", "a", "2"), &wire.OperationOptions{IfAbsent: true}), newTimedID(f.timeMs, 1)),
		withRequestID(newOperation(wire.OpResolve, "p", ""), "fenced"))
	command.EntryVersion, command.LaterClockMs = wire.MaxEntryVersion, f.timeMs+5000
	_, err := f.commitCommand(command)
	requireNoError(t, err)
	_, details := f.listStoredChanges()
	backupRecords := f.readBackup().Records
	if len(details) != len(backupRecords) {
		t.Fatalf("record_count=%d, expected %d", len(details), len(backupRecords))
	}
	for _, detail := range details {
		actual := detail.Records[0]
		if detail.LaterClockMs != command.LaterClockMs || !slices.ContainsFunc(backupRecords, func(expected *wire.BackupRecord) bool {
			return bytes.Equal(actual.Keyed.Name, expected.Keyed.Name) && actual.Keyed.IdKind == expected.Keyed.IdKind &&
				bytes.Equal(actual.Keyed.OperationDigest, expected.Keyed.OperationDigest) && actual.Fence == expected.Fence &&
				actual.OperationType == expected.OperationType && actual.Keyed.MaxIdTimeMs/hourMs == expected.Keyed.MaxIdTimeMs/hourMs &&
				(actual.Result.EqualVT(expected.Result) ||
					actual.Result.Code != wire.CodeOK && actual.Result.Code == expected.Result.GetCode())
		}) {
			t.Errorf("details=%v, expected later_clock_ms=%d and one of records=%v", detail, command.LaterClockMs, backupRecords)
		}
	}
}

func TestPreparedProgramIsAChangeOnlyOnceItApplies(t *testing.T) {
	f := newFeedFixture(t)
	start := f.getChangePositions()
	commands := encodeCommands([]string{"set", "k", "1"}, []string{"incr", "k"})
	envelope := encodeCommands([]string{wire.RedisPrepareEnvelope, "k", "prepared", wire.PreparedWrite})
	write := withRequestID(newRawProgram("k", allWriteFlags, commands), "prepared")
	prepared := withRequestID(newRawProgram("k", allWriteFlags, append(envelope, commands...)), "prepared")
	if result := f.apply(prepared)[0]; result.Code != wire.CodeOK || len(result.Value) == 0 {
		t.Fatalf("result=%v, expected the replies of a trial run", result)
	}
	requireChanges(t, f.readAllChanges(start))
	f.apply(write)
	requireChanges(t, f.readAllChanges(start), "k: put =2")
}

func TestViewerTellsThePartitionsOfAShardKeyApart(t *testing.T) {
	runOnPartitionPairs(t, func(t *testing.T, f *fixture, first, second string) {
		start := f.setFeeds(f.namespace.id).getChangePositions()
		f.apply(newPut(first, "a", "1"), newPut(second, "a", "2"), newPurge(second))
		changes, _ := f.readChanges(start, first, math.MaxInt32)
		requireChanges(t, changes, first+": put a=1")
	})
}

func TestPurgeHidesEarlierChangesAndTheirBytesExpire(t *testing.T) {
	f := newFeedFixture(t)
	start := f.getChangePositions()
	for range 3 {
		f.apply(newPut("erased", "secret", "secret"), newListPush("erased"))
		f.advanceTime(7 * time.Hour)
	}
	f.apply(newPurge("erased"), newPut("erased", "later", "1"))
	requireChanges(t, f.readAllChanges(start), "erased: delete_prefix =purge", "erased: put later=1")
	f.advanceTime(25 * time.Hour)
	if changes, _ := f.listStoredChanges(); len(changes) > 0 {
		t.Errorf("changes=%v remain after 25 hours, expected none", changes)
	}
}

func TestCursorExpiresOnlyOnceAChangeAfterItIsDeleted(t *testing.T) {
	for name, expire := range map[string]func(*fixture){
		"watermark": func(f *fixture) { f.advanceTime(23 * time.Hour) },
		"trim": func(f *fixture) {
			_, err := f.commitCommand(&wire.Command{EntryVersion: wire.MaxEntryVersion, FirstKeptChangeHour: getHour(f.timeMs)})
			requireNoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFeedFixture(t)
			start := f.getChangePositions()
			f.apply(newPut("p", "a", "old"))
			middle := f.getChangePositions()
			f.advanceTime(2 * time.Hour)
			f.apply(newPut("p", "a", "new"))
			expire(f)
			requireCode(t, f.readChangePage(start, "", math.MaxInt32), wire.CodeCursorExpired)
			requireChanges(t, f.readAllChanges(middle), "p: put a=new")
			stored, _ := f.listStoredChanges()
			requireChanges(t, stored, "p: put a=new")
		})
	}
}

func TestTrimWithinAnHourKeepsLaterChanges(t *testing.T) {
	const partitionCount = 50
	for _, earlierHourCount := range []int{0, 1} {
		f := newFeedFixture(t)
		putAll := func(value string) []*wire.ChangePosition {
			f.apply(generateOperations(partitionCount, func(index int) *wire.Operation { return newPut(formatSortKey(index), "a", value) })...)
			return f.getChangePositions()
		}
		if earlierHourCount > 0 {
			putAll("earlier")
			f.advanceTime(time.Hour)
		}
		first, second := putAll("old"), putAll("old")
		putAll("new")
		previousBytes := f.shard.State().ChangeHourBytes
		_, err := f.commitCommand(&wire.Command{EntryVersion: wire.MaxEntryVersion, LastExpiredChangeVersion: second[0].Version})
		requireNoError(t, err)
		requireCode(t, f.readChangePage(first, "", math.MaxInt32), wire.CodeCursorExpired)
		stored, _ := f.listStoredChanges()
		if readCount := len(f.readAllChanges(second)); readCount != partitionCount || len(stored) != partitionCount {
			t.Errorf("read_count=%d and stored_count=%d, expected %d", readCount, len(stored), partitionCount)
		}
		if sizeBytes := f.shard.State().ChangeHourBytes; sizeBytes != previousBytes/3 {
			t.Errorf("change_hour_bytes=%d, expected a third of %d", sizeBytes, previousBytes)
		}
	}
}

func TestCursorIsInvalidAfterVersionsAreSkipped(t *testing.T) {
	f := newFeedFixture(t)
	start := f.getChangePositions()
	ahead := []*wire.ChangePosition{{First: 1, Last: math.MaxUint64, Version: start[0].Version + 1}}
	requireCode(t, f.readChangePage(ahead, "", math.MaxInt32), wire.CodeCursorInvalid)
	_, err := f.commitCommand(&wire.Command{EntryVersion: wire.MaxEntryVersion, MinLastVersion: 1 << 40})
	requireNoError(t, err)
	requireCode(t, f.readChangePage(start, "", math.MaxInt32), wire.CodeCursorInvalid)
	requireChanges(t, f.readAllChanges(f.getChangePositions()))
}

func TestOlderFeedSettingsAreIgnored(t *testing.T) {
	f := newFeedFixture(t).setFeeds(testNamespaceID, testNamespaceID+1)
	start := f.getChangePositions()
	_, err := f.commitCommand(&wire.Command{EntryVersion: wire.MaxEntryVersion, Feeds: &wire.FeedSettings{Revision: 1}})
	requireNoError(t, err)
	f.apply(newPut("p", "a", "1"))
	requireChanges(t, f.readAllChanges(start), "p: put a=1")
}

func TestDropFreesTheChanges(t *testing.T) {
	f := newFeedFixture(t)
	start := f.getChangePositions()
	f.fillNamespace(testNamespaceID)
	f.dropNamespace(testNamespaceID)
	requireCode(t, f.readChangePage(start, "", math.MaxInt32), wire.CodeUnavailable)
	f.deleteDroppedKeys(math.MaxInt)
	if keyCount := f.countStoredKeys(); keyCount != 0 {
		t.Errorf("key_count=%d, expected 0", keyCount)
	}
}

func TestLargeWriteContinuesInBoundedChanges(t *testing.T) {
	f := newFeedFixture(t)
	start, value := f.getChangePositions(), strings.Repeat("v", 3<<20)
	puts := generateOperations(4, func(index int) *wire.Operation { return newPut("", formatSortKey(index), value) })
	requireCode(t, f.apply(withOptions(newOperation(wire.OpAtomicBatch, "p", ""), &wire.OperationOptions{Operations: puts}))[0],
		wire.CodeOK)
	changes := f.readAllChanges(start)
	for index, change := range changes {
		if len(changes) != len(puts) || !bytes.Equal(change.Mutations[0].SortKey, puts[index].SortKey) ||
			change.IsContinued != (index < len(puts)-1) || index > 0 && change.Version <= changes[index-1].Version {
			t.Fatalf("changes[%d] of %d has version=%d, is_continued=%t, expected the puts in order", index, len(changes),
				change.Version, change.IsContinued)
		}
	}
}

// The writer is faster than the consumer, whose cursor must still stay small and reach every bucket.
func TestSlowConsumerKeepsFewPositionsAndMissesNothingAcrossASplit(t *testing.T) {
	const roundCount, partitionCount = 30, 50
	parent := newFeedFixture(t)
	positions, counts := parent.getChangePositions(), map[string]int{}
	consume := func(changes []*wire.Change) {
		for _, change := range changes {
			if value := string(change.Mutations[0].Value); value != fmt.Sprint(counts[string(change.PartitionKey)]) {
				t.Fatalf("partition=%s has value=%s, expected %d", change.PartitionKey, value, counts[string(change.PartitionKey)])
			}
			counts[string(change.PartitionKey)]++
		}
	}
	for round := range roundCount {
		parent.apply(generateOperations(partitionCount,
			func(index int) *wire.Operation { return newPut(fmt.Sprint(index), "", fmt.Sprint(round)) })...)
		parent.advanceTime(20 * time.Minute)
		page, changes := parent.decodeChangePage(parent.readChangePage(positions, "", 8000))
		consume(changes)
		if positions = page.Positions; len(positions) > 3 {
			t.Fatalf("round=%d: positions=%v, expected at most 3", round, positions)
		}
	}
	child := parent.splitInMiddle()
	for _, f := range []*fixture{parent, child} {
		hashRange := f.shard.State().Shard.HashRange
		changes, _ := f.readChanges(wire.ClipPositions(positions, hashRange.First, hashRange.Last), "", 8000)
		consume(changes)
	}
	for index := range partitionCount {
		if count := counts[fmt.Sprint(index)]; count != roundCount {
			t.Errorf("partition=%d has change_count=%d, expected %d", index, count, roundCount)
		}
	}
}

func TestWaiterIsWokenOnlyByItsHash(t *testing.T) {
	f := newFeedFixture(t)
	version, woken := f.shard.State().LastVersion, make(chan string, 2)
	wait := func(key string) *ChangeWaiter {
		return f.shard.WaitForChange(testNamespaceID, wire.HashKey([]byte(key)), version, func() { woken <- key })
	}
	written, idle := wait("written"), wait("idle")
	f.apply(newPut("written", "", ""))
	if key := <-woken; key != "written" || written.Cancel() || !idle.Cancel() || wait("written") != nil {
		t.Errorf("partition=%s was woken, expected only the written one, and no further wait for it", key)
	}
}
