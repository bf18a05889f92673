package kv

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// listEntries returns the keys and values of table.
func (f *fixture) listEntries(table byte) (entries []keyedRecord) {
	requireNoError(f.t, f.store.engine.DrainBuffers())
	iterator, err := f.store.db.NewIter(makeTableBounds(table))
	requireNoError(f.t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		entries = append(entries, keyedRecord{bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())})
	}
	requireNoError(f.t, iterator.Close())
	return entries
}

// A permanent record is never written again, so a change of any digest would let old writes apply twice.
func TestPermanentRecordHasStableEncoding(t *testing.T) {
	f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	f.apply(withRequestID(newPut("user", "key", "value"), "order-7"))
	entry := f.listEntries(tableKeyedOpaqueRecords)[0]
	const expected = "263da000000000000000000001d8bf7e0d0dc363a0e552903265877753699a b1e059fe0002546e57dbde88d8db1801"
	if actual := hex.EncodeToString(entry.key) + " " + hex.EncodeToString(entry.encoded); actual != expected {
		t.Errorf("the record is %s, expected %s", actual, expected)
	}
}

func TestConversionKeepsEveryOutcomeAndNoKey(t *testing.T) {
	for _, entryVersion := range []uint32{wire.EntryVersion1, wire.EntryVersion3, wire.EntryVersion4} {
		parent := newFixture(t).setEntryVersion(entryVersion)
		writes := generateOperations(3*maxMigratedRecords, func(index int) *wire.Operation {
			return withRequestID(newPut(fmt.Sprint(erasedKey, index), "", ""), fmt.Sprint(secret, index))
		})
		expected := parent.apply(writes...)
		parent.apply(generateOperations(len(writes), func(index int) *wire.Operation {
			return newOperation(wire.OpDeleteRange, string(writes[index].PartitionKey), "")
		})...)
		parent.apply(withRequestID(newOperation(wire.OpResolve, "user", ""), "fenced"))
		_, err := parent.commitCommand(&wire.Command{TimeMs: parent.timeMs, EntryVersion: wire.MaxEntryVersion, MigrateRecords: true})
		requireNoError(t, err)
		shards := []*fixture{parent, parent.splitInMiddle()}
		findShard := func(operation *wire.Operation) *fixture {
			return shards[operation.RoutingHash(nil)>>63]
		}
		for _, isComplete := range []bool{false, true} {
			recordCount := 0
			for _, shard := range shards {
				if isComplete {
					shard.migrateAllRecords()
				}
				if recordCount += len(shard.readBackup().Records); shard.hasInBackup(erasedKey) || shard.hasInBackup(secret) {
					t.Fatalf("entry_version=%d, is_complete=%t: the backup has a partition key or a request ID", entryVersion, isComplete)
				}
			}
			if recordCount != len(writes)+1 {
				t.Fatalf("entry_version=%d, is_complete=%t: record_count=%d, expected %d", entryVersion, isComplete, recordCount, len(writes)+1)
			}
			for index := 0; index < len(writes); index += 50 {
				owner, other := findShard(writes[index]), writes[index].CloneVT()
				owner.requireApplied(writes[index], wire.CodeOK, "")
				other.Value = []byte("other")
				results := owner.apply(writes[index], other)
				if requireCode(t, results[1], wire.CodeRequestIDConflict); !results[0].EqualVT(expected[index]) {
					t.Fatalf("the retry has result=%v, expected %v", results[0], expected[index])
				}
			}
			fenced := newIdentifiedIncrement("fenced")
			requireCode(t, findShard(fenced).apply(fenced)[0], wire.CodeRequestFenced)
		}
		if entries := parent.listEntries(tableOpaqueRecords); len(entries) > 0 {
			t.Errorf("entry_version=%d: %d legacy records remain", entryVersion, len(entries))
		}
	}
}

// Restoring the old state reproduces a lookup that loaded it before the conversion, and opened its iterator afterwards.
func TestLookupNeverSeesConvertedRecordAsAbsent(t *testing.T) {
	f := newFixture(t).setEntryVersion(wire.EntryVersion4)
	f.apply(newIdentifiedIncrement("opaque"))
	oldState := f.shard.State()
	f.setEntryVersion(wire.MaxEntryVersion).migrateAllRecords()
	f.shard.state.Store(oldState)
	requireCode(t, f.read(withRequestID(newOperation(wire.OpLookup, "user", ""), "opaque")), wire.CodeUnavailable)
}

func TestSearchCountsLegacyAndKeyedPartitions(t *testing.T) {
	f := newFixture(t).setEntryVersion(wire.EntryVersion4)
	for _, id := range []string{"opaque", newTimedID(startTimeMs, 1)} {
		f.apply(newIdentifiedIncrement(id))
	}
	f.setEntryVersion(wire.MaxEntryVersion)
	for _, id := range []string{"opaque", newTimedID(startTimeMs, 1)} {
		requireCode(t, f.apply(withRequestID(newPut("other", "", ""), id))[0], wire.CodeOK)
		requireCode(t, f.read(newSearch(id, f.shard.State().Shard.HashRange)), wire.CodeInvalidArgument)
	}
}

func TestRestoreKeepsAppliedSpellingOfEntryVersion1(t *testing.T) {
	id := newTimedID(startTimeMs, 0xabc)
	for _, spellings := range [][2]string{{id, strings.ToUpper(id)}, {strings.ToUpper(id), id}} {
		f := newFixture(t)
		f.apply(newIdentifiedIncrement(spellings[0]), withRequestID(newOperation(wire.OpResolve, "user", ""), spellings[1]))
		for _, backup := range []*wire.BackupEntries{f.readBackup(), f.setEntryVersion(wire.MaxEntryVersion).readBackup()} {
			f.newRestoredFixture(backup).requireApplied(newIdentifiedIncrement(spellings[1]), wire.CodeOK, "1")
		}
	}
}

// The target's boundary is inside the bucket of the partition, so both its shards need the records that have no exact hash.
func TestKeyedRecordsReachEveryShardOfTheirBucket(t *testing.T) {
	source := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	var writes []*wire.Operation
	for index := range 2 {
		ids := []string{fmt.Sprint("opaque-", index), newTimedID(startTimeMs, index), newNativeID(startTimeMs, "user")}
		for _, id := range ids {
			writes = append(writes, []*wire.Operation{newIdentifiedIncrement(id), withRequestID(newPut("user", "key", ""), id)}[index])
		}
	}
	expected := source.apply(writes...)
	lower, upper := newShardPair(t)
	boundary := upper.shard.State().Shard.HashRange.First
	lower.setEntryVersion(wire.MaxEntryVersion).requireStep(wire.CodeOK, 1, newLock(&wire.RestoreLock{}))
	lowerEntries, upperEntries := &wire.BackupEntries{}, &wire.BackupEntries{}
	for _, entry := range source.readBackup().Records {
		if entry.RoutingHash() < boundary {
			lower.requireStep(wire.CodeInvalidArgument, 1, newLoad(&wire.BackupEntries{Records: []*wire.BackupRecord{entry}}))
			lowerEntries.Records = append(lowerEntries.Records, entry)
			entry = entry.CutAfter(boundary - 1)
		}
		upperEntries.Records = append(upperEntries.Records, entry)
	}
	lower.loadBackup(lowerEntries)
	upper.setEntryVersion(wire.MaxEntryVersion).loadBackup(upperEntries)
	for index, write := range writes {
		if retried := upper.apply(write)[0]; !retried.EqualVT(expected[index]) {
			t.Errorf("request_id=%q: the retry has result=%v, expected %v", write.RequestId, retried, expected[index])
		}
		own := upper.read(newSearch(string(write.RequestId), upper.shard.State().Shard.HashRange)).Detail.Outcome
		copied := lower.read(newSearch(string(write.RequestId), lower.shard.State().Shard.HashRange)).Detail.Outcome
		if !own.Applied || copied.Final && (!copied.EqualVT(own) || write.Type == wire.OpIncrement) {
			t.Errorf("request_id=%q has outcomes %v and %v, expected one record, whose value no copy has", write.RequestId, own, copied)
		}
	}
}

func TestBackupOfEarlierReleaseIsRefused(t *testing.T) {
	f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	f.apply(newIdentifiedIncrement("opaque"))
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	reader, err := snapshot.NewRangeReader(&wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}})
	requireNoError(t, err)
	response, err := reader.ReadEntries(nil, 1<<20)
	if requireNoError(t, err); response.Failure.GetCode() != wire.CodeInvalidArgument {
		t.Errorf("response=%v, expected a failure", response)
	}
}

func TestEveryFlippedBitOfKeyedRecordIsDetected(t *testing.T) {
	f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	f.writeValuesToRecords("user", "value", 0)
	f.apply(newPurge("user"), withRequestID(newOperation(wire.OpResolve, "user", ""), "fenced"))
	for table := tableKeyedNativeRecords; table <= tablePurgeMarks; table++ {
		entries := f.listEntries(table)
		if len(entries) == 0 {
			t.Fatalf("table=%#x is empty", table)
		}
		for _, entry := range entries {
			joined := slices.Concat(entry.key, entry.encoded)
			for bit := range 8 * len(joined) {
				joined[bit/8] ^= 1 << (bit % 8)
				if decoded, err := decodeKeyedRecord(joined[:len(entry.key)], joined[len(entry.key):]); err == nil {
					t.Fatalf("key=%x, bit=%d: decoded record=%+v, expected an error", entry.key, bit, decoded)
				}
				joined[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestDamagedRecordFailsItsRetry(t *testing.T) {
	f, write := newFixture(t).setEntryVersion(wire.MaxEntryVersion), newIdentifiedIncrement(newTimedID(startTimeMs, 1))
	f.apply(write)
	entry := f.listEntries(tableKeyedTimedRecords)[0]
	entry.encoded[len(entry.encoded)-1]++
	requireNoError(t, f.store.db.Set(entry.key, entry.encoded, pebble.NoSync))
	if _, err := f.commitCommand(f.newCommand(write)); !IsCorruption(err) {
		t.Errorf("error=%v, expected corruption", err)
	}
}
