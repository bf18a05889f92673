package kv

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

const testBackupID = 7

func (f *fixture) newRestoreStep(backupID uint64, step *wire.RestoreStep) *wire.Operation {
	step.BackupId = backupID
	value, err := step.MarshalVT()
	requireNoError(f.t, err)
	return &wire.Operation{Type: wire.OpRestore, Value: value, Options: &wire.OperationOptions{HashRange: f.shard.State().Shard.HashRange}}
}

func newLock(lock *wire.RestoreLock) *wire.RestoreStep {
	return &wire.RestoreStep{Action: &wire.RestoreStep_Lock{Lock: lock}}
}

func newLoad(entries *wire.BackupEntries) *wire.RestoreStep {
	return &wire.RestoreStep{Action: &wire.RestoreStep_Load{Load: entries}}
}

func newUnlock() *wire.RestoreStep {
	return &wire.RestoreStep{Action: &wire.RestoreStep_Unlock{Unlock: true}}
}

func newCancel() *wire.RestoreStep {
	return &wire.RestoreStep{Action: &wire.RestoreStep_Cancel{Cancel: true}}
}

func (f *fixture) requireStep(expected wire.Code, backupID uint64, step *wire.RestoreStep) {
	f.t.Helper()
	requireCode(f.t, f.apply(f.newRestoreStep(backupID, step))[0], expected)
}

// readRange returns the entries of hashRange, in reads of about one entry.
func (f *fixture) readRange(hashRange *wire.HashRange) *wire.BackupEntries {
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	reader, err := snapshot.NewRangeReader(&wire.OpenRangeRequest{HashRange: hashRange, AcceptsKeyedRecords: true})
	requireNoError(f.t, err)
	entries := &wire.BackupEntries{}
	for cursor := []byte(nil); ; {
		response, err := reader.ReadEntries(cursor, 1)
		requireNoError(f.t, err)
		requireNoError(f.t, entries.UnmarshalVT(response.Entries))
		if cursor = response.NextCursor; cursor == nil {
			return entries
		}
	}
}

func newRowEntries(partitionKey string) *wire.BackupEntries {
	return &wire.BackupEntries{Rows: []*wire.BackupRow{{NamespaceId: testNamespaceID, PartitionKey: []byte(partitionKey), Value: []byte("restored"), Version: 1}}}
}

// The boundary is inside a bucket, where the position of a record differs between the two shards.
func TestEntriesMoveBetweenShardsWithAnyBoundary(t *testing.T) {
	source, boundary := newFixture(t), wire.HashKey([]byte("partition-0"))
	var writes []*wire.Operation
	for index := range 60 {
		key := fmt.Sprint("partition-", index/3)
		id := []string{newNativeID(startTimeMs, key), newTimedID(startTimeMs, index), fmt.Sprint("opaque-", index)}[index%3]
		writes = append(writes, withOptions(withRequestID(newPut(key, formatSortKey(index), key), id), &wire.OperationOptions{TtlMs: uint64(index%2) * hourMs}))
	}
	expected := source.apply(writes...)
	empty, rowCount := newEmptyFixture(t), 0
	for _, target := range []*fixture{empty.withShard(1, 1, boundary-1), empty.withShard(2, boundary, math.MaxUint64)} {
		hashRange := target.shard.State().Shard.HashRange
		entries := source.readRange(hashRange)
		// The fence creates the shard's recentIDs, which the load must keep current.
		target.apply(withRequestID(newOperation(wire.OpResolve, "partition-0", ""), newTimedID(startTimeMs-hourMs, 0)))
		target.requireStep(wire.CodeOK, testBackupID, newLock(&wire.RestoreLock{MinLastVersion: 1000}))
		target.requireStep(wire.CodeOK, testBackupID, newLoad(entries))
		target.requireStep(wire.CodeOK, testBackupID, newUnlock())
		for index, result := range target.apply(writes...) {
			if hashRange.Contains(writes[index].RoutingHash(nil)) && !result.EqualVT(expected[index]) {
				t.Fatalf("the retry of %v returned %v, expected %v", writes[index], result, expected[index])
			}
		}
		if restored := target.readRange(hashRange); !slices.EqualFunc(restored.Rows, entries.Rows, (*wire.BackupRow).EqualVT) {
			t.Fatalf("restored rows = %v, expected %v", restored.Rows, entries.Rows)
		}
		rowCount += len(entries.Rows)
	}
	if rowCount != len(writes) {
		t.Fatalf("row_count=%d, expected %d", rowCount, len(writes))
	}
}

func TestRestoreLockRefusesClientsAndDelayedSteps(t *testing.T) {
	f, get := newFixture(t), newOperation(wire.OpGet, "p", "")
	requireCode(t, f.read(get), wire.CodeNotFound)
	f.requireStep(wire.CodeConditionFailed, testBackupID, newLoad(newRowEntries("p")))
	f.requireStep(wire.CodeOK, testBackupID, newLock(&wire.RestoreLock{MinRequestWatermarkMs: startTimeMs}))
	f.requireStep(wire.CodeConditionFailed, testBackupID+1, newLock(&wire.RestoreLock{ExpectedLastVersion: math.MaxUint64}))
	f.requireStep(wire.CodeInvalidArgument, testBackupID, newLoad(newRowEntries("")))
	f.requireStep(wire.CodeOK, testBackupID, newLoad(newRowEntries("p")))
	f.requireStep(wire.CodeOK, testBackupID, newCancel())
	requireNoError(t, f.store.Flush())
	for _, locked := range []*fixture{f, f.crash()} {
		requireCode(t, locked.read(get), wire.CodeUnavailable)
		requireCode(t, locked.read(newOperation(wire.OpScan, "p", "")), wire.CodeUnavailable)
		requireCode(t, locked.apply(withRequestID(newPut("p", "", "client"), "id"))[0], wire.CodeUnavailable)
	}
	f.requireStep(wire.CodeOK, testBackupID, newUnlock())
	requireCode(t, f.read(get), wire.CodeOK)
	requireCode(t, f.apply(withRequestID(newPut("p", "", "old"), newTimedID(startTimeMs-1, 0)))[0], wire.CodeRequestIDExpired)
	f.requireStep(wire.CodeConditionFailed, testBackupID, newLock(&wire.RestoreLock{}))
	f.requireStep(wire.CodeConditionFailed, testBackupID, newLoad(newRowEntries("p")))
}

func TestRestoreLockYieldsToAnEarlierWrite(t *testing.T) {
	f := newFixture(t)
	f.requireStep(wire.CodeOK, testBackupID, newLock(&wire.RestoreLock{}))
	f.requireStep(wire.CodeOK, testBackupID, newCancel())
	lock := &wire.RestoreLock{ExpectedLastVersion: f.shard.State().LastVersion}
	requireCode(t, f.apply(newPut("p", "", "client"))[0], wire.CodeOK)
	f.requireStep(wire.CodeConditionFailed, testBackupID, newLock(lock))
}

func TestDiscardDeletesCommittedAndPendingEntries(t *testing.T) {
	f := newFixture(t)
	requireCode(t, f.read(newOperation(wire.OpGet, "committed", "")), wire.CodeNotFound)
	f.requireStep(wire.CodeOK, testBackupID, newLock(&wire.RestoreLock{}))
	f.requireStep(wire.CodeOK, testBackupID, newLoad(newRowEntries("committed")))
	f.apply(f.newRestoreStep(testBackupID, newLoad(newRowEntries("pending"))),
		f.newRestoreStep(testBackupID+1, newLock(&wire.RestoreLock{DiscardedBackupId: testBackupID})))
	f.requireStep(wire.CodeOK, testBackupID+1, newUnlock())
	for _, key := range []string{"committed", "pending"} {
		requireCode(t, f.read(newOperation(wire.OpGet, key, "")), wire.CodeNotFound)
	}
}
