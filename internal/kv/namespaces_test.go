package kv

import (
	"fmt"
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const otherNamespaceID = testNamespaceID + 1

// applyIn is apply for any namespace, at the highest entry version.
func (f *fixture) applyIn(namespaceID uint32, operations ...*wire.Operation) []*wire.Result {
	f.t.Helper()
	command := f.newCommand(operations...)
	command.EntryVersion = wire.MaxEntryVersion
	command.Requests[0].NamespaceId = namespaceID
	results, err := f.commitCommand(command)
	requireNoError(f.t, err)
	return results[0]
}

func (f *fixture) dropNamespace(id uint32) {
	_, err := f.commitCommand(&wire.Command{TimeMs: f.timeMs, EntryVersion: wire.MaxEntryVersion,
		DroppedNamespaces: wire.NewNamespaceSet(id)})
	requireNoError(f.t, err)
}

// deleteDroppedKeys runs up to stepCount steps of a few keys.
func (f *fixture) deleteDroppedKeys(stepCount int) {
	for ; stepCount > 0 && len(f.shard.State().DropCursor) > 0; stepCount-- {
		found, err := f.shard.FindDroppedKeys(500)
		requireNoError(f.t, err)
		requireNoError(f.t, f.shard.DeleteDroppedKeys(found))
	}
}

// fillNamespace writes rows, lists, and records of every kind of request ID.
func (f *fixture) fillNamespace(namespaceID uint32) {
	for index := range 30 {
		key := fmt.Sprint("partition-", index)
		id := []string{newNativeID(startTimeMs, key), newTimedID(startTimeMs, index), fmt.Sprint("opaque-", index)}[index%3]
		increment := withOptions(newOperation(wire.OpIncrement, key, "count"), &wire.OperationOptions{Delta: 1})
		for _, result := range f.applyIn(namespaceID, withRequestID(increment, id), newListPush("list-"+key)) {
			requireCode(f.t, result, wire.CodeOK)
		}
	}
}

func newListPush(key string) *wire.Operation {
	return rediscmd.NewWriteTransaction([]byte(key), [][]byte{[]byte("rpush"), []byte(key), []byte("element")})
}

func TestDropDeletesEveryKeyOfItsNamespaceAcrossARestart(t *testing.T) {
	f := newFixture(t)
	f.fillNamespace(otherNamespaceID)
	keptCount := f.countStoredKeys()
	f.fillNamespace(testNamespaceID)
	get := newOperation(wire.OpGet, "partition-0", "count")
	requireCode(t, f.read(get), wire.CodeOK)
	f.dropNamespace(testNamespaceID)
	requireCode(t, f.read(get), wire.CodeUnavailable)
	for _, result := range f.applyIn(testNamespaceID, get, withRequestID(newPut("late", "", ""), "late"), newListPush("late")) {
		requireCode(t, result, wire.CodeUnavailable)
	}

	checksum, receiver := f.computeChecksum(), newEmptyFixture(t)
	requireNoError(t, receiver.installChunks(f.shard.State(), f.readChunks(1<<10)))
	f.deleteDroppedKeys(3)
	requireNoError(t, f.store.Flush())
	if f = f.crash(); f.countStoredKeys() <= keptCount {
		t.Fatal("the deletion has ended before the restart")
	}
	f.deleteDroppedKeys(1000)
	for _, replica := range []*fixture{f, receiver} {
		if count := replica.countStoredKeys(); count != keptCount || replica.computeChecksum() != checksum {
			t.Errorf("key_count=%d and checksum=%x, expected %d and %x", count, replica.computeChecksum(), keptCount, checksum)
		}
	}
}

func TestDropDuringAStepRestartsTheDeletion(t *testing.T) {
	f := newFixture(t)
	f.fillNamespace(testNamespaceID)
	f.fillNamespace(otherNamespaceID)
	f.dropNamespace(testNamespaceID)
	found, err := f.shard.FindDroppedKeys(1 << 20)
	requireNoError(t, err)
	f.dropNamespace(otherNamespaceID)
	requireNoError(t, f.shard.DeleteDroppedKeys(found))
	if f.deleteDroppedKeys(1000); f.countStoredKeys() != 0 {
		t.Fatalf("key_count=%d, expected 0", f.countStoredKeys())
	}
}

func TestReadThatOverlapsADropDoesNotReportAnAbsentRow(t *testing.T) {
	f := newFixture(t)
	f.fillNamespace(testNamespaceID)
	requireNoError(t, f.store.Flush())
	f = f.crash()
	calls := f.newCalls(newOperation(wire.OpLookup, "partition-2", ""))
	calls[0].Operation.RequestId = []byte("opaque-2")
	pending, err := f.store.StartRead(nil, testNamespaceID, calls, wire.MaxResponseBytes)
	requireNoError(t, err)
	f.dropNamespace(testNamespaceID)
	f.deleteDroppedKeys(1000)
	requireNoError(t, pending.Finish())
	requireCode(t, calls[0].Result, wire.CodeUnavailable)
}

func (f *fixture) requireNamespaceStep(expected wire.Code, step *wire.NamespaceRestoreStep) {
	f.t.Helper()
	step.RestoreId = testNamespaceID
	operation := f.newRestoreStep(testBackupID, &wire.RestoreStep{Action: &wire.RestoreStep_NamespaceStep{NamespaceStep: step}})
	requireCode(f.t, f.applyIn(testNamespaceID, operation)[0], expected)
}

func (f *fixture) newNamespaceLoad(rows []*wire.BackupRow) *wire.NamespaceRestoreStep {
	encoded, err := (&wire.BackupEntries{Rows: rows}).MarshalVT()
	requireNoError(f.t, err)
	return &wire.NamespaceRestoreStep{Action: &wire.NamespaceRestoreStep_Load{Load: encoded}}
}

func TestRestoreWritesOnlyItsNamespaceAndOnlyUntilItFinishes(t *testing.T) {
	source, f := newFixture(t), newFixture(t)
	source.applyIn(testNamespaceID, newListPush("list"))
	rows := source.readRange(source.shard.State().Shard.HashRange).Rows
	header, element := f.newNamespaceLoad(rows[:1]), f.newNamespaceLoad(rows[1:])
	start := &wire.NamespaceRestoreStep{Action: &wire.NamespaceRestoreStep_Start{
		Start: &wire.RestoreStart{LoadedNamespaces: wire.NewNamespaceSet(testNamespaceID), MinLastVersion: 100},
	}}
	finish := &wire.NamespaceRestoreStep{Action: &wire.NamespaceRestoreStep_Finish{Finish: true}}
	f.requireNamespaceStep(wire.CodeConditionFailed, element)
	f.requireNamespaceStep(wire.CodeOK, start)
	f.requireNamespaceStep(wire.CodeOK, element)
	if count := f.findExpired().CountDeadKeys(); count > 0 {
		t.Fatalf("%d keys are dead before their header is loaded", count)
	}
	f.requireNamespaceStep(wire.CodeOK, header)
	f.requireNamespaceStep(wire.CodeConditionFailed,
		f.newNamespaceLoad([]*wire.BackupRow{{NamespaceId: otherNamespaceID, PartitionKey: []byte("p"), Version: 1}}))
	requireCode(t, f.applyIn(otherNamespaceID, newPut("p", "", ""))[0], wire.CodeOK)
	requireCode(t, f.read(newOperation(wire.OpGet, "p", "")), wire.CodeUnavailable)
	f.requireNamespaceStep(wire.CodeConditionFailed, finish)
	f.requireNamespaceStep(wire.CodeOK,
		&wire.NamespaceRestoreStep{Action: &wire.NamespaceRestoreStep_MarkLoaded{MarkLoaded: &wire.RestoreMark{}}})
	f.requireNamespaceStep(wire.CodeOK, finish)

	// Delayed copies of the steps change nothing.
	f.requireNamespaceStep(wire.CodeOK, start)
	f.requireNamespaceStep(wire.CodeConditionFailed, header)
	requireCode(t, f.read(newOperation(wire.OpGet, "p", "")), wire.CodeNotFound)
	f.dropNamespace(testNamespaceID)
	f.requireNamespaceStep(wire.CodeConditionFailed, start)
}

func TestDropOfAReplacedNamespaceScansOnlyRecords(t *testing.T) {
	f := newFixture(t)
	f.applyIn(otherNamespaceID, withRequestID(newOperation(wire.OpDelete, "p", ""), "opaque"))
	start := &wire.RestoreStart{
		LoadedNamespaces: wire.NewNamespaceSet(testNamespaceID), ReplacedNamespaces: wire.NewNamespaceSet(otherNamespaceID),
	}
	f.requireNamespaceStep(wire.CodeOK, &wire.NamespaceRestoreStep{Action: &wire.NamespaceRestoreStep_Start{Start: start}})
	requireCode(t, f.applyIn(otherNamespaceID, newPut("p", "", ""))[0], wire.CodeUnavailable)
	if f.dropNamespace(otherNamespaceID); f.shard.State().DropCursor[0] == tableRows {
		t.Error("the deletion starts at the rows")
	}
	if f.deleteDroppedKeys(10); f.countStoredKeys() != 0 {
		t.Errorf("key_count=%d, expected 0", f.countStoredKeys())
	}
}
