package kv

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const startTimeNs = startTimeMs * nanosecondsPerMillisecond

// newAppend returns an append to the prefix "m/".
func newAppend(partitionKey, value string) *wire.Operation {
	operation := newPut(partitionKey, "m/", value)
	operation.Type = wire.OpAppend
	return operation
}

func formatMessageKey(sequence uint64) string {
	return string(wire.FormatSequenceKey([]byte("m/"), sequence))
}

// requireAppendAfter appends to the prefix "m/" of the partition "p", and returns the new sort key.
func (f *fixture) requireAppendAfter(lastSortKey string) string {
	f.t.Helper()
	result := f.apply(newAppend("p", "new"))[0]
	requireCode(f.t, result, wire.CodeOK)
	sortKey := string(result.Value)
	stored := f.read(newOperation(wire.OpGet, "p", sortKey))
	if sortKey <= lastSortKey || sortKey != formatMessageKey(result.Version) ||
		string(stored.Value) != "new" || stored.Version != result.Version {
		f.t.Fatalf("append returned %v and stored %v, expected a row after sort_key=%q", result, stored, lastSortKey)
	}
	return sortKey
}

func TestAppendFollowsDeletedAndExpiredRows(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion5)
	f.apply(newPut("p", "m/019b7a52-uuid/0", "earlier model"), newPut("p", "n", "other prefix"))
	sortKey := f.requireAppendAfter("m/019b7a52-uuid/0")
	f.apply(newOperation(wire.OpDeleteRange, "p", ""))
	f.requireAppendAfter(sortKey)

	expiring := f.apply(withOptions(newAppend("p", ""), &wire.OperationOptions{TtlMs: 1000}))[0]
	if expiring.ExpiresAtMs != f.timeMs+1000 {
		t.Fatalf("result=%v, expected it to expire in 1 s", expiring)
	}
	f.advanceTime(time.Second)
	requireCode(t, f.read(newOperation(wire.OpGet, "p", string(expiring.Value))), wire.CodeNotFound)
	f.requireAppendAfter(string(expiring.Value))
}

func TestAppendFollowsCopiedRowsAfterTheirDeletion(t *testing.T) {
	for name, sequences := range map[string]struct{ copied, lastSeen uint64 }{
		"higher counter":                {1_000_000, 1_000_000},
		"newest rows deleted at source": {1, 1_000_000},
		"source's clock is ahead":       {startTimeNs + uint64(time.Second), startTimeNs + uint64(time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVersionedFixture(t, wire.EntryVersion5)
			f.apply(newPut("other", "", ""), newPut("p", formatMessageKey(sequences.copied), "copied"))
			f.apply(newOperation(wire.OpDeleteRange, "p", ""))
			f.requireAppendAfter(formatMessageKey(sequences.lastSeen))
		})
	}
}

func TestAppendFollowsRowsFromBeforeItsEntryVersion(t *testing.T) {
	for _, sortKey := range []string{formatMessageKey(2), formatMessageKey(startTimeNs + 5), formatMessageKey(startTimeNs+5) + "/reaction"} {
		f := newVersionedFixture(t, wire.EntryVersion4)
		if result := f.apply(newPut("p", sortKey, "copied"))[0]; result.Version != 1 {
			t.Fatalf("a put of entry version 4 got version=%d, expected 1", result.Version)
		}
		requireCode(t, f.apply(newAppend("p", ""))[0], wire.CodeInvalidArgument)
		_, err := f.commitCommand(&wire.Command{EntryVersion: wire.EntryVersion5, TimeMs: f.timeMs})
		requireNoError(t, err)
		f.requireAppendAfter(sortKey)
	}
}

func TestAppendFailsBeforeARowThatItCannotFollow(t *testing.T) {
	for _, sortKey := range []string{"m/é", "m/~z", formatMessageKey(math.MaxUint64), "m/~99999999999999999999"} {
		f := newVersionedFixture(t, wire.EntryVersion5)
		results := f.apply(withOptions(newPut("p", sortKey, ""), &wire.OperationOptions{TtlMs: 1000}), newAppend("p", ""))
		if requireCode(t, results[1], wire.CodeConditionFailed); !strings.Contains(results[1].Detail.Message, sortKey) {
			t.Errorf("result=%v, expected it to name sort_key=%q", results[1], sortKey)
		}
		requireCode(t, f.apply(newAppend("p", ""))[0], wire.CodeConditionFailed)
		if other := f.apply(newAppend("other", ""))[0]; other.Code != wire.CodeOK || other.Version > startTimeNs+2 {
			t.Errorf("sort_key=%q gave another partition result=%v, expected a version of at most the time", sortKey, other)
		}
		f.advanceTime(time.Second)
		f.requireAppendAfter("")
	}
}

// A restore and trust-survivors continue from the time in nanoseconds, so no key may take the counter past their duration.
func TestSortKeyAheadOfTheTimeDelaysOnlyItsOwnPrefix(t *testing.T) {
	for _, lead := range []time.Duration{2 * time.Second, time.Hour} {
		f := newVersionedFixture(t, wire.EntryVersion5)
		sortKey := formatMessageKey(startTimeNs + uint64(lead))
		results := f.apply(newPut("p", sortKey, ""), newAppend("p", ""), newAppend("other", ""))
		requireCode(t, results[1], wire.CodeConditionFailed)
		if other := results[2]; other.Code != wire.CodeOK || other.Version > startTimeNs+2 {
			t.Errorf("lead=%s gave another partition result=%v, expected a version of at most the time", lead, other)
		}
		f.advanceTime(lead)
		f.requireAppendAfter(sortKey)
	}
}

func TestEditOfAnAppendedRowSkipsNoVersions(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion5)
	if result := f.apply(newPut("p", f.requireAppendAfter(""), "edited"))[0]; result.Version != 2 {
		t.Errorf("the edit got version=%d, expected 2", result.Version)
	}
}

func TestAtomicBatchAppendsAllOrNone(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion5)
	newBatch := func(last *wire.Operation) *wire.Operation {
		operations := []*wire.Operation{newAppend("", "first"), newAppend("", "second"), last}
		return withOptions(newOperation(wire.OpAtomicBatch, "p", ""), &wire.OperationOptions{Operations: operations})
	}
	failingPut := withOptions(newPut("", "title", ""), &wire.OperationOptions{IfPresent: true})
	requireCode(t, f.apply(newBatch(failingPut))[0], wire.CodeConditionFailed)
	results := f.apply(newBatch(newPut("", "title", "")))[0].Detail.Results
	items := f.read(newOperation(wire.OpScan, "p", "m/")).Detail.Items
	if len(items) != 2 || string(items[0].Value) != "first" ||
		string(items[0].SortKey) != string(results[0].Value) || string(items[1].SortKey) != string(results[1].Value) {
		t.Errorf("items=%v, expected those of results=%v", items, results)
	}
}

func TestRetryAndLookupOfAnAppendReturnItsSortKey(t *testing.T) {
	for _, id := range []string{"opaque", newNativeID(startTimeMs, "p"), newTimedID(startTimeMs, 1)} {
		f := newVersionedFixture(t, wire.EntryVersion5)
		operation := withRequestID(newAppend("p", "text"), id)
		first := f.apply(operation)[0]
		f.apply(newOperation(wire.OpDelete, "p", string(first.Value)))
		f.advanceTime(23 * time.Hour)
		retried := f.apply(operation)[0]
		found := f.read(withRequestID(newOperation(wire.OpLookup, "p", ""), id)).Detail.Outcome.Result
		if !wire.IsSequenceKey(first.Value) || !retried.EqualVT(first) || !found.EqualVT(first) {
			t.Errorf("request_id=%q returned %v, then %v, and its lookup %v", id, first, retried, found)
		}
		requireCode(t, f.apply(withRequestID(newPut("p", "m/", "text"), id))[0], wire.CodeRequestIDConflict)
		if items := f.read(newOperation(wire.OpScan, "p", "")).Detail.Items; len(items) != 0 {
			t.Errorf("request_id=%q stored items=%v again", id, items)
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	random, f := rand.New(rand.NewPCG(1, 1)), newBenchmarkFixture(b, 256<<20)
	_, err := f.commitCommand(&wire.Command{EntryVersion: wire.EntryVersion5, TimeMs: f.timeMs})
	requireNoError(b, err)
	loadPartitions(f, random)
	value, serial := generateText(random, 200), 0
	for _, kind := range []string{"put", "append"} {
		for name, partitionCount := range map[string]int{"one_partition": 1, "many_partitions": benchmarkPartitionCount} {
			b.Run(kind+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					partitionKey := formatPartitionKey(random.IntN(partitionCount))
					operation := newAppend(partitionKey, value)
					if serial++; kind == "put" {
						operation = newPut(partitionKey, "m/"+formatSortKey(serial), value)
					}
					requireCode(b, f.apply(withRequestID(operation, newNativeID(f.timeMs+uint64(serial)/100, partitionKey)))[0], wire.CodeOK)
				}
			})
		}
	}
}
