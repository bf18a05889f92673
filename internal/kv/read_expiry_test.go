package kv

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// The second round of each read is answered by a cache.
func TestReadReportsEarliestExpiryOfItsRows(t *testing.T) {
	f := newFixture(t)
	f.apply(
		withOptions(newPut("k", "a", "value"), &wire.OperationOptions{TtlMs: 2000}),
		withOptions(newPut("k", "b", "value"), &wire.OperationOptions{TtlMs: 1000}),
		newPut("k", "c", "value"),
	)
	for read, expected := range map[*wire.Operation]uint64{
		newOperation(wire.OpGet, "k", "a"): f.timeMs + 2000,
		newOperation(wire.OpGet, "k", "c"): 0,
		newOperation(wire.OpScan, "k", ""): f.timeMs + 1000,
		newProgram(0, "hget k a"):          f.timeMs + 2000,
		newProgram(0, "hgetall k"):         f.timeMs + 1000,
	} {
		for round := range 2 {
			calls := f.newCalls(read)
			requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
			if requireCode(t, calls[0].Result, wire.CodeOK); calls[0].ExpiresAtMs != expected {
				t.Errorf("round=%d of read=%v has expires_at_ms=%d, expected %d", round, read, calls[0].ExpiresAtMs, expected)
			}
		}
	}
}

func TestReadReturnsNoExpiredRowBesideItsSuccessor(t *testing.T) {
	for _, read := range []*wire.Operation{newOperation(wire.OpScan, "lease", ""), newProgram(0, "hkeys lease")} {
		f := newFixture(t)
		f.apply(withOptions(newPut("lease", "first", ""), &wire.OperationOptions{TtlMs: 10}))
		calls := f.newCalls(read)
		pending, err := f.store.StartRead(nil, testNamespaceID, calls, wire.MaxResponseBytes)
		requireNoError(t, err)
		f.timeMs += 10
		f.apply(newPut("lease", "second", ""))
		// The commit falls between the loads of the shard's state and of the cache's epoch.
		pending.steps[0].cacheEpoch = f.shard.cache.GetEpoch(calls[0].Hash)
		if requireNoError(t, pending.Finish()); !calls[0].NeedsLog {
			t.Errorf("read=%v has result=%v, expected it to go through the log", read, calls[0].Result)
		}
	}
}
