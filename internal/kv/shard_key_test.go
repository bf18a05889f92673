package kv

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/shardkeys"
	"github.com/kiwave/kvgate/internal/wire"
)

func newShardKeyFixture(t *testing.T) *fixture {
	f := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	f.namespace = namespace{id: 2 | wire.ShardKeyNamespaceBit, shardKey: shardkeys.NewShardKey()}
	return f
}

// runOnPartitionPairs runs test for two partitions of one shard key, with different hashes and with the same hash.
func runOnPartitionPairs(t *testing.T, test func(t *testing.T, f *fixture, first, second string)) {
	first, second := shardkeys.FindCollidingKeys()
	for _, pair := range [][2]string{{"settings:42", "chat:42"}, {first, second}, {second, first}} {
		t.Run(pair[0]+"/"+pair[1], func(t *testing.T) { test(t, newShardKeyFixture(t), pair[0], pair[1]) })
	}
}

func TestCachesTellThePartitionsOfAShardKeyApart(t *testing.T) {
	runOnPartitionPairs(t, func(t *testing.T, f *fixture, first, second string) {
		const rowCount = 8
		expected := map[string]string{}
		for round := range 6 {
			written := []string{first, second}[round%2]
			expected[written] = fmt.Sprint(written, round)
			f.apply(generateOperations(rowCount, func(index int) *wire.Operation {
				return newPut(written, formatSortKey(index), expected[written])
			})...)
			// The first request loads the partitions, and the second finds them cached.
			for range 2 {
				var reads []*wire.Operation
				for _, key := range []string{first, second} {
					reads = append(reads, generateOperations(rowCount, func(index int) *wire.Operation {
						return newOperation(wire.OpGet, key, formatSortKey(index))
					})...)
				}
				calls := f.newCalls(reads...)
				requireNoError(t, f.store.Read(nil, f.namespace.id, calls, wire.MaxResponseBytes))
				for _, call := range calls {
					if value := expected[string(call.Operation.PartitionKey)]; string(call.Result.Value) != value {
						t.Fatalf("get=%v has result=%v, expected value=%q", call.Operation, call.Result, value)
					}
				}
				for key, value := range expected {
					items := f.read(newOperation(wire.OpScan, key, "")).Detail.Items
					if len(items) != rowCount || string(items[0].Value) != value {
						t.Fatalf("partition=%q has items=%v, expected %d with value=%q", key, items, rowCount, value)
					}
				}
			}
		}
		f.apply(newOperation(wire.OpDeleteRange, first, ""))
		requireCode(t, f.read(newOperation(wire.OpGet, first, formatSortKey(0))), wire.CodeNotFound)
		requireCode(t, f.read(newOperation(wire.OpGet, second, formatSortKey(0))), wire.CodeOK)
	})
}

func TestEachPartitionOfAShardKeyHasItsOwnRequestRecords(t *testing.T) {
	runOnPartitionPairs(t, func(t *testing.T, f *fixture, first, second string) {
		everyHash := &wire.HashRange{First: 1, Last: math.MaxUint64}
		for index, id := range []string{"opaque", newTimedID(f.timeMs, 1)} {
			for range 2 {
				requireReplies(t, f.apply(withRequestID(newProgram(0, "incr "+first), id))[0], fmt.Sprint(":", index+1))
				requireReplies(t, f.apply(withRequestID(newProgram(0, "decr "+second), id))[0], fmt.Sprint(":", -index-1))
			}
			requireCode(t, f.read(newSearch(id, everyHash)), wire.CodeInvalidArgument)
		}
		requireCode(t, f.apply(withRequestID(newOperation(wire.OpResolve, first, ""), "fenced"))[0], wire.CodeOK)
		requireCode(t, f.apply(withRequestID(newPut(first, "row", ""), "fenced"))[0], wire.CodeRequestFenced)
		requireCode(t, f.apply(withRequestID(newPut(second, "row", ""), "fenced"))[0], wire.CodeOK)

		nativeID := newNativeID(f.timeMs, first)
		requireCode(t, f.apply(withRequestID(newPut(first, "row", ""), nativeID))[0], wire.CodeOK)
		requireCode(t, ValidateOperation(f.namespace.id, withRequestID(newPut(second, "row", ""), nativeID)), wire.CodeInvalidArgument)
		if result := f.read(newSearch(nativeID, everyHash)); !result.GetDetail().GetOutcome().GetApplied() {
			t.Errorf("the lookup of a native ID alone has result=%v, expected applied", result)
		}
	})
}

func TestPurgeSparesTheOtherPartitionsOfAShardKey(t *testing.T) {
	runOnPartitionPairs(t, func(t *testing.T, f *fixture, first, second string) {
		erased, kept := f.writeValuesToRecords(first, secret, 0), f.writeValuesToRecords(second, "kept", 10)
		f.apply(newPut(first, "row", secret), newPut(second, "row", "kept"), newPurge(first))
		fromSnapshot := newEmptyFixture(t)
		fromSnapshot.namespace = f.namespace
		requireNoError(t, fromSnapshot.installChunks(f.shard.State(), f.readChunks(1<<10)))
		for _, replica := range []*fixture{f, f.newRestoredFixture(f.readBackup()), fromSnapshot} {
			replica.requireRedactedResults(erased)
			replica.requireOriginalResults(kept)
			requireCode(t, replica.read(newOperation(wire.OpGet, first, "row")), wire.CodeNotFound)
			requireCode(t, replica.read(newOperation(wire.OpGet, second, "row")), wire.CodeOK)
		}
	})
}

func TestExpiryOfAHashSparesTheOtherPartitionsOfAShardKey(t *testing.T) {
	runOnPartitionPairs(t, func(t *testing.T, f *fixture, first, second string) {
		f.apply(newProgram(0, "hset "+first+" a 1", "expire "+first+" 10"), newProgram(0, "hset "+second+" a 2"))
		f.advanceTime(time.Minute)
		for _, replica := range []*fixture{f, f.newRestoredFixture(f.readBackup())} {
			requireReplies(t, replica.read(newProgram(0, "hlen "+first)), ":0")
			requireReplies(t, replica.read(newProgram(0, "hlen "+second, "ttl "+second)), ":1 :-1")
		}
	})
}

func TestListingPassesAShardKeyWithManyPartitions(t *testing.T) {
	const partitionCount = 60_000
	f := newShardKeyFixture(t)
	first, second := shardkeys.FindCollidingKeys()
	f.apply(newProgram(0, "rpush "+first+" a"), newProgram(0, "hset "+second+" a 1"))
	for start := 0; start < partitionCount; start += 5000 {
		f.apply(generateOperations(5000, func(index int) *wire.Operation {
			return newPut(fmt.Sprintf("foreign%d:42", start+index), "", "")
		})...)
	}
	plain := *f
	plain.namespace = testNamespace
	plain.apply(newPut("42", "", ""), newPut("other", "", ""))
	if types, _ := plain.listKeys(100, nil); len(types) != 2 {
		t.Errorf("another namespace has keys=%v, expected 2", types)
	}
	listed := map[string]string{}
	for position := make([]byte, wire.ListingHashBytes); position != nil; {
		page := f.read(wire.NewKeyListing(position, 1000)).Detail
		for _, item := range page.Items {
			listed[string(item.SortKey)] += string(item.Value)
		}
		if position = page.ResumeAfter; len(page.Items) > 1000 {
			t.Fatalf("a page has %d keys, expected at most 1000", len(page.Items))
		}
	}
	if len(listed) != partitionCount+2 || listed[first] != "list" || listed[second] != "hash" {
		t.Errorf("key_count=%d with the types %q and %q, expected %d with a list and a hash",
			len(listed), listed[first], listed[second], partitionCount+2)
	}
}

func TestEntryWithoutItsShardKeyStoresNothing(t *testing.T) {
	f := newShardKeyFixture(t)
	f.namespace.shardKey = nil
	requireCode(t, f.apply(newPut("settings:42", "", "value"))[0], wire.CodeInvalidArgument)
	if rows := f.readBackup().Rows; len(rows) > 0 {
		t.Errorf("rows=%v, expected none", rows)
	}
}
