package kv

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestGetAndRetryOfBufferedWriteNeedNoDrain(t *testing.T) {
	f := newFixture(t)
	f.apply()
	increment := withRequestID(newIncrement("counter"), "opaque")
	f.apply(newPut("user", "counter", "1"), newPut("user", "key", "value"))
	f.apply(increment)
	sum, value := f.apply(increment)[0].Value, f.read(newOperation(wire.OpGet, "user", "key")).Value
	if drainCount := f.shard.buffer.CountDrains(); string(sum) != "2" || string(value) != "value" || drainCount != 0 {
		t.Fatalf("sum=%q, value=%q and drain_count=%d, expected 2, the written value and 0", sum, value, drainCount)
	}
	if items := f.read(newOperation(wire.OpScan, "user", "")).Detail.Items; len(items) != 2 || f.shard.buffer.CountDrains() != 1 {
		t.Fatalf("items=%v and drain_count=%d, expected 2 items and 1 drain", items, f.shard.buffer.CountDrains())
	}
}

// The first increment opens the batch's iterator, and the scan then moves the counter from the buffer to Pebble.
func TestBatchSeesRowsThatWereDrainedAfterItsFirstSeek(t *testing.T) {
	f := newFixture(t)
	f.apply()
	f.apply(newPut("user", "counter", "1"))
	results := f.apply(newIncrement("other"), newOperation(wire.OpScan, "user", ""), newIncrement("counter"))
	if len(results[1].Detail.Items) != 2 || string(results[2].Value) != "2" {
		t.Fatalf("results=%v, expected 2 items and a sum of 2", results)
	}
}

// Only the partition of the miss is drained, so the iterator has an outdated row for the hit.
func TestHitIsNotReadAgainFromUndrainedPartition(t *testing.T) {
	f, get := newFixture(t), newOperation(wire.OpGet, "user", "key")
	f.apply(newPut("user", "key", "stored"))
	requireNoError(t, f.store.Flush())
	f.read(get)
	f.apply(newPut("user", "key", "buffered"))
	calls := f.newCalls(newOperation(wire.OpGet, "other", "key"), get)
	pending, err := f.store.StartRead(nil, testNamespaceID, calls, wire.MaxResponseBytes)
	requireNoError(t, err)
	f.apply(newPut("user", "neighbor", "value"))
	requireNoError(t, pending.Finish())
	if value := calls[1].Result.Value; string(value) != "buffered" {
		t.Fatalf("value=%q, expected the buffered one", value)
	}
}

func TestFlushedStateOmitsBufferAndMemTable(t *testing.T) {
	f := newFixture(t)
	f.apply(newPut("user", "key", "flushed"))
	requireNoError(t, f.store.Flush())
	expected := f.shard.State()
	f.apply(newPut("user", "key", "drained"))
	requireNoError(t, f.shard.buffer.Drain())
	f.apply(newPut("user", "key", "buffered"))
	flushed, err := f.store.ReadFlushedState(expected.Shard.ShardId)
	requireNoError(t, err)
	absent, err := f.store.ReadFlushedState(expected.Shard.ShardId + 1)
	requireNoError(t, err)
	if !flushed.EqualVT(expected) || absent != nil {
		t.Fatalf("flushed=%v and absent=%v, expected %v and nil", flushed, absent, expected)
	}
}
