package kv

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// erasedKey is incompressible, like secret.
const erasedKey = "u8Kd2Wq9ZpLx4TnB7vYc@example.com"

func newPurge(partitionKey string) *wire.Operation {
	return withOptions(newOperation(wire.OpDeleteRange, partitionKey, ""), &wire.OperationOptions{Purge: true})
}

// migrateAllRecords completes the migration that a change of the entry version has started.
func (f *fixture) migrateAllRecords() *fixture {
	for len(f.shard.State().RecordMigrationCursor) > 0 {
		_, err := f.commitCommand(&wire.Command{TimeMs: f.timeMs, EntryVersion: f.shard.State().EntryVersion, MigrateRecords: true})
		requireNoError(f.t, err)
	}
	return f
}

// newRestoredFixture returns a shard of another store with entries.
func (f *fixture) newRestoredFixture(entries *wire.BackupEntries) *fixture {
	restored := newFixture(f.t)
	restored.timeMs = f.timeMs
	restored.namespace = f.namespace
	restored.setEntryVersion(wire.MaxEntryVersion).loadBackup(entries)
	return restored
}

func (f *fixture) loadBackup(entries *wire.BackupEntries) {
	f.t.Helper()
	f.requireStep(wire.CodeOK, 1, newLock(&wire.RestoreLock{MinLastVersion: 1 << 40}))
	f.requireStep(wire.CodeOK, 1, newLoad(entries))
	f.requireStep(wire.CodeOK, 1, newUnlock())
}

func (f *fixture) readBackup() *wire.BackupEntries {
	return f.readRange(f.shard.State().Shard.HashRange)
}

func (f *fixture) hasInBackup(text string) bool {
	encoded, err := f.readBackup().MarshalVT()
	requireNoError(f.t, err)
	return bytes.Contains(encoded, []byte(text))
}

// A recordedWrite is a write with its first result.
type recordedWrite struct {
	operation *wire.Operation
	result    *wire.Result
}

// writeValuesToRecords leaves value in a small and a large reply and in a failure's message, with each kind of request ID.
func (f *fixture) writeValuesToRecords(partitionKey, value string, serial int) (writes []recordedWrite) {
	for kind := range 3 {
		for index, operation := range []*wire.Operation{
			newRawProgram(partitionKey, allWriteFlags, encodeCommands([]string{"set", partitionKey, value}, []string{"getdel", partitionKey})),
			newRawProgram(partitionKey, allWriteFlags, encodeCommands(
				[]string{"set", partitionKey, value + strings.Repeat("x", minSharedResultBytes)}, []string{"getdel", partitionKey})),
			withOptions(newPut(partitionKey, value, ""), &wire.OperationOptions{IfPresent: true}),
		} {
			// The times are those of the first and the last hour that the shard accepts, and the present.
			timeMs := []uint64{f.timeMs - 24*hourMs, f.timeMs + 2*hourMs, f.timeMs}[index]
			id := []string{newNativeID(timeMs, partitionKey), newTimedID(timeMs, serial+index), fmt.Sprint(partitionKey, serial+index)}[kind]
			writes = append(writes, recordedWrite{operation, f.apply(withRequestID(operation, id))[0]})
		}
	}
	return writes
}

func (f *fixture) requireOriginalResults(writes []recordedWrite) {
	f.t.Helper()
	for _, write := range writes {
		if write.result.Code == wire.CodeOK {
			f.requireApplied(write.operation, wire.CodeOK, string(write.result.Value))
		} else if retried := f.apply(write.operation)[0]; !retried.EqualVT(write.result) {
			f.t.Fatalf("request_id=%q: the retry has result=%v, expected %v", write.operation.RequestId, retried, write.result)
		}
	}
}

func (f *fixture) requireRedactedResults(writes []recordedWrite) {
	f.t.Helper()
	for _, write := range writes {
		if write.result.Code == wire.CodeOK {
			f.requireApplied(write.operation, wire.CodeResultExpired, "")
		} else if retried := f.apply(write.operation)[0]; retried.Code != write.result.Code || strings.Contains(retried.Detail.Message, secret) {
			f.t.Fatalf("request_id=%q: the retry has result=%v, expected only code=%s", write.operation.RequestId, retried, write.result.Code)
		}
	}
}

func TestPurgeRedactsEarlierResultsOfItsPartition(t *testing.T) {
	for _, entryVersion := range []uint32{wire.EntryVersion1, wire.EntryVersion3, wire.EntryVersion4, wire.MaxEntryVersion} {
		for _, origin := range []string{"unmigrated", "migrated", "old backup", "new backup"} {
			t.Run(fmt.Sprintf("entry_version=%d/%s", entryVersion, origin), func(t *testing.T) {
				f := newFixture(t).setEntryVersion(entryVersion)
				erased, kept := f.writeValuesToRecords(erasedKey, secret, 0), f.writeValuesToRecords("other", "kept", 10)
				f.apply(newPut(erasedKey, "row", secret))
				oldBackup := f.readBackup()
				switch f.setEntryVersion(wire.MaxEntryVersion); origin {
				case "migrated":
					f.migrateAllRecords()
				case "old backup":
					f = f.newRestoredFixture(oldBackup)
				case "new backup":
					f = f.newRestoredFixture(f.readBackup())
				}
				if f.requireOriginalResults(erased); !f.hasInBackup(secret) {
					t.Fatal("the backup lacks the value before the purge")
				}
				purge := withRequestID(newPurge(erasedKey), "purge")
				requireCode(t, f.apply(purge)[0], wire.CodeOK)
				kept = append(kept, f.writeValuesToRecords(erasedKey, "later", 20)...)
				f.requireApplied(purge, wire.CodeOK, "")
				requireCode(t, f.apply(withRequestID(newOperation(wire.OpDeleteRange, erasedKey, ""), "purge"))[0], wire.CodeRequestIDConflict)
				fromSnapshot := newEmptyFixture(t)
				requireNoError(t, fromSnapshot.installChunks(f.shard.State(), f.readChunks(1<<10)))
				for _, replica := range []*fixture{f, f.newRestoredFixture(f.readBackup()), fromSnapshot.migrateAllRecords()} {
					if replica.hasInBackup(secret) || replica.hasInBackup(erasedKey) {
						t.Fatalf("backup=%v has the erased key or value", replica.readBackup())
					}
					replica.requireRedactedResults(erased)
					replica.requireOriginalResults(kept)
				}
			})
		}
	}
}

// While two clocks disagree, the later one admits IDs of any later hour.
func TestPurgeCoversIDsOfWrongClock(t *testing.T) {
	f, laterMs := newFixture(t), startTimeMs+1000*hourMs
	increment := newIdentifiedIncrement(newTimedID(laterMs, 1))
	command := f.newCommand(increment)
	command.EntryVersion, command.LaterClockMs = wire.MaxEntryVersion, laterMs
	_, err := f.commitCommand(command)
	requireNoError(t, err)
	f.apply(newPurge("user"))
	f.advanceTime(1000 * time.Hour)
	f.requireApplied(increment, wire.CodeResultExpired, "")
}

func TestPurgeWritesTheSameKeysForAnyNumberOfRecords(t *testing.T) {
	countAddedKeys := func(recordCount int) int {
		f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
		f.apply(generateOperations(recordCount, func(index int) *wire.Operation {
			return newIdentifiedIncrement(newTimedID(f.timeMs, index))
		})...)
		batch := f.shard.NewBatch()
		_, err := batch.Apply(f.shard.State().AppliedIndex+1, 1, f.newCommand(newPurge("user")), false)
		requireNoError(t, err)
		return batch.view.pendingRecords.sortRecords().Len()
	}
	if few, many := countAddedKeys(1), countAddedKeys(5000); few != many {
		t.Errorf("a purge wrote %d keys with one record and %d with many", few, many)
	}
}

func TestPurgedBytesLeaveTheTables(t *testing.T) {
	for _, entryVersion := range []uint32{wire.EntryVersion4, wire.MaxEntryVersion} {
		for _, isCompacted := range []bool{false, true} {
			f := newFixture(t).setEntryVersion(entryVersion)
			f.writeValuesToRecords(erasedKey, secret, 0)
			f.apply(newPut(erasedKey, "row", secret))
			// The other rows make the deleted ones too small a part of their file to trigger an automatic compaction.
			f.apply(generateOperations(2000, func(index int) *wire.Operation { return newPut(formatSortKey(index), "key", "") })...)
			if isCompacted {
				requireNoError(t, f.store.Flush())
				requireNoError(t, f.store.db.Compact(t.Context(), []byte{0}, []byte{math.MaxUint8}, false))
			}
			f.setEntryVersion(wire.MaxEntryVersion).migrateAllRecords().apply(newPurge(erasedKey))
			requireNoError(t, f.store.CompactDeletedData(t.Context(), f.timeMs))
			f.advanceTime(27 * time.Hour)
			requireNoError(t, f.store.CompactDeletedData(t.Context(), f.timeMs))
			requireNoError(t, f.store.Flush())
			// Close waits for the deletion of obsolete files.
			requireNoError(t, f.store.Close())
			for _, text := range []string{secret, erasedKey} {
				if f.hasTableWith(text) {
					t.Errorf("entry_version=%d, is_compacted=%t: a table has %q", entryVersion, isCompacted, text)
				}
			}
		}
	}
}
