package kv

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// secret is incompressible, so a file that holds it has these bytes.
const secret = "q7Zx1LmV9cKt3RbW8nYd5HfG"

// upgradeRecords raises the shard to wire.EntryVersion2 and migrates its records.
func (f *fixture) upgradeRecords() *fixture {
	f.t.Helper()
	return f.setEntryVersion(wire.EntryVersion2).migrateAllRecords()
}

func newIdentifiedIncrement(id string) *wire.Operation {
	return withRequestID(withOptions(newOperation(wire.OpIncrement, "user", "counter"), &wire.OperationOptions{Delta: 1}), id)
}

// requireApplied checks a retry, a lookup with and without the partition key, and a resolve of write.
func (f *fixture) requireApplied(write *wire.Operation, expectedCode wire.Code, expectedValue string) {
	f.t.Helper()
	id, partitionKey := string(write.RequestId), string(write.PartitionKey)
	results := []*wire.Result{f.apply(write)[0]}
	for _, answer := range []*wire.Result{
		f.read(withRequestID(newOperation(wire.OpLookup, partitionKey, ""), id)),
		f.read(newSearch(id, f.shard.State().Shard.HashRange)),
		f.apply(withRequestID(newOperation(wire.OpResolve, partitionKey, ""), id))[0],
	} {
		outcome := answer.GetDetail().GetOutcome()
		if !outcome.GetApplied() || !outcome.Final {
			f.t.Fatalf("request_id=%q has answer=%v, expected it to be applied", id, answer)
		}
		results = append(results, outcome.Result)
	}
	for _, result := range results {
		if result.Code != expectedCode || string(result.Value) != expectedValue {
			f.t.Fatalf("request_id=%q has result=%.200v, expected code=%s and value=%.50q", id, result, expectedCode, expectedValue)
		}
	}
}

func TestEverySpellingOfTimedIDNamesOneRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	mixCase := func(id string) string {
		return strings.Map(func(letter rune) rune {
			return rune([]string{strings.ToLower(string(letter)), strings.ToUpper(string(letter))}[random.IntN(2)][0])
		}, id)
	}
	f := newFixture(t)
	var ids []string
	for index := range 120 {
		if index == 60 {
			f.upgradeRecords()
		}
		if index == 90 {
			f.advanceTime(3 * time.Hour)
		}
		// The time is the latest that the shard accepts.
		timeMs := f.timeMs + 2*hourMs
		id := newTimedID(timeMs, 0xabcd00+index)
		if index%2 == 0 {
			id = ulid.MustNew(timeMs, strings.NewReader(fmt.Sprintf("abcdefg%03d", index))).String()
		}
		ids = append(ids, id)
		requireCode(t, f.apply(newIdentifiedIncrement([]func(string) string{strings.ToLower, strings.ToUpper, mixCase}[index%3](id)))[0], wire.CodeOK)
	}
	for index, id := range ids {
		for _, spelling := range []string{strings.ToLower(id), strings.ToUpper(id), mixCase(id)} {
			f.requireApplied(newIdentifiedIncrement(spelling), wire.CodeOK, fmt.Sprint(index+1))
		}
	}
	id := newTimedID(f.timeMs, 0xfff)
	results := f.apply(newIdentifiedIncrement(id), newIdentifiedIncrement(strings.ToUpper(id)), newIdentifiedIncrement("opaque"), newIdentifiedIncrement("OPAQUE"))
	if actual := fmt.Sprintf("%s %s %s %s", results[0].Value, results[1].Value, results[2].Value, results[3].Value); actual != "121 121 122 123" {
		t.Fatalf("values=%q, expected one increment for the UUID and two for the opaque IDs", actual)
	}
}

func TestAppliedSpellingOutranksFenceOfEntryVersion1(t *testing.T) {
	f, id := newFixture(t), newTimedID(startTimeMs, 0xabc)
	f.apply(newIdentifiedIncrement(id))
	if outcome := f.apply(withRequestID(newOperation(wire.OpResolve, "user", ""), strings.ToUpper(id)))[0].Detail.Outcome; outcome.Applied {
		t.Fatalf("outcome=%v, expected the fence with which entry version 1 is replayed", outcome)
	}
	f.upgradeRecords().requireApplied(newIdentifiedIncrement(strings.ToUpper(id)), wire.CodeOK, "1")
}

func TestHexadecimalIDIsOpaque(t *testing.T) {
	f := newFixture(t)
	expiredID, futureID := "01"+strings.Repeat("a", 24), "03"+strings.Repeat("B", 24)
	requireCode(t, f.apply(newIdentifiedIncrement(expiredID))[0], wire.CodeRequestIDExpired)
	f.upgradeRecords()
	for index, id := range []string{expiredID, futureID, strings.ToUpper(expiredID), "01" + strings.Repeat("7", 24)} {
		f.requireApplied(newIdentifiedIncrement(id), wire.CodeOK, fmt.Sprint(index+1))
	}
	requireCode(t, f.apply(newIdentifiedIncrement(ulid.MustNew(startTimeMs-30*hourMs, nil).String()))[0], wire.CodeRequestIDExpired)
}

func TestHexadecimalIDKeepsItsRecordOfEntryVersion1(t *testing.T) {
	const id = "02abcdef0123456789abcdef01"
	f := newFixture(t)
	f.timeMs = ulid.MustParse(id).Time()
	f.apply(newIdentifiedIncrement(id))
	f.upgradeRecords().requireApplied(newIdentifiedIncrement(id), wire.CodeOK, "1")
	f.advanceTime(26 * time.Hour)
	f.requireApplied(newIdentifiedIncrement(id), wire.CodeResultExpired, "")
}

// hasTableWith reports whether an SSTable of the store has text. It suits keys, which the manifest can have too.
func (f *fixture) hasTableWith(text string) bool { return f.searchFiles(".sst", text) }

// hasFileWith reports whether any file of the store has text.
func (f *fixture) hasFileWith(text string) bool { return f.searchFiles("", text) }

func (f *fixture) searchFiles(nameSuffix, text string) bool {
	f.t.Helper()
	directory := f.fs.PathJoin(testDirectory, databaseDirectoryName)
	names, err := f.fs.List(directory)
	requireNoError(f.t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, nameSuffix) {
			continue
		}
		file, err := f.fs.Open(f.fs.PathJoin(directory, name))
		if err != nil {
			continue // A compaction has deleted it.
		}
		content, err := io.ReadAll(file)
		requireNoError(f.t, err)
		requireNoError(f.t, file.Close())
		if bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

func TestResultOfOpaqueIDExpiresEverywhere(t *testing.T) {
	for _, isWrittenByVersion1 := range []bool{false, true} {
		f := newFixture(t)
		if !isWrittenByVersion1 {
			f.upgradeRecords()
		}
		getDelete := withRequestID(newProgram(0, "getdel draft"), "order-7")
		failure := withRequestID(withOptions(newPut("user", secret, ""), &wire.OperationOptions{IfPresent: true}), "failure")
		batch := withRequestID(withOptions(newOperation(wire.OpAtomicBatch, "other", ""), &wire.OperationOptions{
			Operations: []*wire.Operation{{Type: wire.OpIncrement}},
		}), "batch")
		put, set := withRequestID(newPut("user", "key", "value"), "put"), withRequestID(newProgram(0, "set draft "+secret), "set")
		f.apply(set, getDelete, failure, batch, put)
		f.apply(generateOperations(2*maxMigratedRecords, func(index int) *wire.Operation { return newIdentifiedIncrement(formatSortKey(index)) })...)
		requireNoError(t, f.store.Flush())
		f.upgradeRecords().advanceTime(25*time.Hour - time.Millisecond)
		f.requireApplied(getDelete, wire.CodeOK, fmt.Sprintf("$%d\r\n%s\r\n", len(secret), secret))
		earlyBackup := f.readRange(f.shard.State().Shard.HashRange)

		f.advanceTime(time.Millisecond)
		fromSnapshot := newEmptyFixture(t)
		requireNoError(t, fromSnapshot.installChunks(f.shard.State(), f.readChunks(1<<10)))
		replicas := []*fixture{f, fromSnapshot}
		for _, backup := range []*wire.BackupEntries{earlyBackup, f.readRange(f.shard.State().Shard.HashRange)} {
			restored := newFixture(t).upgradeRecords()
			restored.timeMs = f.timeMs
			restored.requireStep(wire.CodeOK, 1, newLock(&wire.RestoreLock{MinLastVersion: math.MaxUint32}))
			restored.requireStep(wire.CodeOK, 1, newLoad(backup))
			restored.requireStep(wire.CodeOK, 1, newUnlock())
			replicas = append(replicas, restored)
		}
		for _, replica := range replicas {
			for _, expired := range []*wire.Operation{getDelete, batch, newIdentifiedIncrement(formatSortKey(2*maxMigratedRecords - 1))} {
				replica.requireApplied(expired, wire.CodeResultExpired, "")
			}
			replica.requireApplied(put, wire.CodeOK, "")
			replica.requireApplied(set, wire.CodeOK, "+OK\r\n")
			requireCode(t, replica.apply(failure)[0], wire.CodeConditionFailed)
			if bytes.Contains(bytes.Join(replica.readChunks(1<<20), nil), []byte(secret)) {
				t.Fatalf("is_written_by_version_1=%t: a snapshot has the expired value", isWrittenByVersion1)
			}
		}
	}
}

func TestCompactionRemovesExpiredResultsFromFiles(t *testing.T) {
	for name, id := range map[string]string{"opaque": "order-7", "migrated": "order-7", "UUID": newTimedID(startTimeMs, 1)} {
		f := newFixture(t)
		if name != "migrated" {
			f.upgradeRecords()
		}
		f.apply(newProgram(0, "set draft "+secret), withRequestID(newProgram(0, "getdel draft"), id))
		// The other records make the expired one too small a part of its file to trigger an automatic compaction.
		f.apply(generateOperations(2000, func(index int) *wire.Operation { return withRequestID(newPut("user", "key", ""), formatSortKey(index)) })...)
		requireNoError(t, f.store.db.Compact(t.Context(), []byte{0}, []byte{math.MaxUint8}, false))
		if !f.hasFileWith(secret) {
			t.Fatalf("%s: no file has the value before it expires", name)
		}
		f.upgradeRecords().advanceTime(25 * time.Hour)
		requireNoError(t, f.store.Flush())
		restarted := f.crash()
		requireNoError(t, restarted.store.CompactDeletedData(t.Context(), f.timeMs))
		if keys, _, err := restarted.store.listCompactionRequests(f.timeMs); len(keys) > 0 || err != nil {
			t.Fatalf("%s: purge keys=%x, error=%v, expected none", name, keys, err)
		}
		// Close waits for the deletion of obsolete files.
		requireNoError(t, restarted.store.Close())
		if restarted.hasFileWith(secret) {
			t.Fatalf("%s: a file has the expired value", name)
		}
	}
}
