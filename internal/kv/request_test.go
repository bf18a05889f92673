package kv

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// newShardPair returns two shards of one store. They share the bucket of the partition "user",
// which belongs to upper.
func newShardPair(t *testing.T) (lower, upper *fixture) {
	f, boundary := newEmptyFixture(t), wire.HashKey([]byte("user"))
	return f.withShard(1, 1, boundary-1), f.withShard(2, boundary, math.MaxUint64)
}

// writeAllKinds puts a row with each kind of request ID to 20 partitions. A shard rejects those that
// it does not own. It returns the number of accepted puts.
func writeAllKinds(f *fixture) (acceptedCount int) {
	for index := range 20 {
		partitionKey := fmt.Sprint("partition-", index)
		for _, id := range []string{newNativeID(f.timeMs, partitionKey), newTimedID(f.timeMs, index), partitionKey} {
			if f.apply(withRequestID(newPut(partitionKey, "key", "value"), id))[0].Code == wire.CodeOK {
				acceptedCount++
			}
		}
	}
	return acceptedCount
}

func TestRecordExpiryIsLimitedToShard(t *testing.T) {
	lower, upper := newShardPair(t)
	lowerCount, upperCount := writeAllKinds(lower), writeAllKinds(upper)
	if lowerCount == 0 || upperCount == 0 {
		t.Fatalf("the shards accepted %d and %d puts, expected some each", lowerCount, upperCount)
	}
	keyCount, checksum := lower.countStoredKeys(), upper.computeChecksum()
	lower.advanceTime(25*time.Hour - time.Millisecond)
	if actual := lower.countStoredKeys(); actual != keyCount {
		t.Fatalf("%d keys before the watermark passed, expected %d", actual, keyCount)
	}
	lower.advanceTime(time.Millisecond)
	if actual, expected := lower.countStoredKeys(), keyCount-lowerCount*2/3; actual != expected || upper.computeChecksum() != checksum {
		t.Fatalf("%d keys after the watermark passed, expected %d and an unchanged neighbor", actual, expected)
	}
}

func TestSearchFindsRecordInPartialBucket(t *testing.T) {
	lower, upper := newShardPair(t)
	writeAllKinds(upper)
	lowerRange, upperRange := lower.shard.State().Shard.HashRange, upper.shard.State().Shard.HashRange
	for _, id := range []string{"opaque", newTimedID(startTimeMs, 99), newNativeID(startTimeMs, "user")} {
		version := upper.apply(withRequestID(newPut("user", "key", "value"), id))[0].Version
		if outcome := upper.read(newSearch(id, upperRange)).Detail.Outcome; !outcome.Applied || outcome.Result.Version != version {
			t.Fatalf("request_id=%q: outcome = %v, expected version %d", id, outcome, version)
		}
		narrowRange := &wire.HashRange{First: upperRange.First + 1, Last: upperRange.Last}
		for _, result := range []*wire.Result{lower.read(newSearch(id, lowerRange)), upper.read(newSearch(id, narrowRange))} {
			if result.Detail.Outcome.Final {
				t.Fatalf("request_id=%q: outcome = %v outside its range, expected none", id, result.Detail.Outcome)
			}
		}
		requireCode(t, lower.read(newSearch(id, &wire.HashRange{First: 1, Last: upperRange.First})), wire.CodeNotLeader)
	}
}

// Restoring the old state reproduces the interval between a commit and the publication of its state.
func TestLookupNeverSeesExpiredRecordAsAbsent(t *testing.T) {
	f := newFixture(t)
	id := newNativeID(f.timeMs, "user")
	f.apply(withRequestID(newPut("user", "key", "value"), id))
	oldState := f.shard.State()
	f.advanceTime(25 * time.Hour)
	f.shard.state.Store(oldState)
	requireCode(t, f.read(withRequestID(newOperation(wire.OpLookup, "user", ""), id)), wire.CodeRequestIDExpired)
}

func TestRetryOfFailureReturnsOriginalMessage(t *testing.T) {
	f := newFixture(t)
	put := withRequestID(withOptions(newPut("user", "key", "value"), &wire.OperationOptions{IfPresent: true}), "opaque")
	original := f.apply(put)[0]
	requireCode(t, original, wire.CodeConditionFailed)
	f.apply(newPut("user", "key", "other"))
	if retried := f.apply(put)[0]; !retried.EqualVT(original) {
		t.Fatalf("retry = %v, expected %v", retried, original)
	}
}

// A restarted replica skips the lookup for an ID that is later than all its records, in the same hour too.
func TestRestartKeepsTheRequestIDFloor(t *testing.T) {
	f := newFixture(t)
	newIncrement := func(timeMs uint64) *wire.Operation {
		increment := withOptions(newOperation(wire.OpIncrement, "user", "counter"), &wire.OperationOptions{Delta: 1})
		return withRequestID(increment, newNativeID(timeMs, "user"))
	}
	latest := newIncrement(startTimeMs + 500)
	f.apply(latest, newIncrement(startTimeMs))
	f.advanceTime(time.Millisecond)
	requireNoError(t, f.store.Flush())
	restarted := f.crash()
	if retried := restarted.apply(latest)[0]; string(retried.Value) != "1" {
		t.Errorf("the retry returned %v, expected the recorded value 1", retried)
	}
	if floorMs := restarted.shard.recentIDs.floorMs; floorMs != startTimeMs+501 {
		t.Errorf("floorMs=%d, expected %d", floorMs, startTimeMs+501)
	}
}

// The retries come from the IDs that recentIDs holds, those that it has dropped, and below its floor.
func TestRetryAppliesOnceAtAnyAge(t *testing.T) {
	f := newFixture(t)
	const requestCount = 2 * recentSetCount * recentIDsPerSet
	increments := generateOperations(requestCount, func(index int) *wire.Operation {
		increment := withOptions(newOperation(wire.OpIncrement, "user", "counter"), &wire.OperationOptions{Delta: 1})
		return withRequestID(increment, newNativeID(startTimeMs+uint64(index/3), "user"))
	})
	f.apply(increments...)
	requireNoError(t, f.store.Flush())
	slices.Reverse(increments)
	for _, replica := range []*fixture{f.crash(), f} {
		replica.apply(increments...)
		replica.apply(increments...)
		if counter := replica.read(newOperation(wire.OpGet, "user", "counter")).Value; string(counter) != fmt.Sprint(requestCount) {
			t.Fatalf("counter = %s, expected %d", counter, requestCount)
		}
	}
}

func TestRequestIDKeepsItsResultAfterTheLaterClockIsOutvoted(t *testing.T) {
	f, laterTime := newFixture(t), 3*time.Hour
	increment := newOperation(wire.OpIncrement, "p", "k")
	increment.Options, increment.RequestId = &wire.OperationOptions{Delta: 1}, wire.NewRequestID(time.UnixMilli(int64(f.timeMs)).Add(laterTime), increment.RoutingHash(nil))
	for _, laterClockMs := range []uint64{f.timeMs + uint64(laterTime.Milliseconds()), 0} {
		command := f.newCommand(increment)
		command.EntryVersion, command.LaterClockMs = wire.EntryVersion4, laterClockMs
		results, err := f.commitCommand(command)
		if requireNoError(t, err); string(results[0][0].Value) != "1" {
			t.Errorf("later_clock_ms=%d: result=%v, expected the value 1", laterClockMs, results[0][0])
		}
	}
}
