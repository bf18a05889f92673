package kv

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestTTLChangesCopyBoundedBytes(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion3)
	f.apply(newPut("p", "large", strings.Repeat("x", wire.MaxValueBytes)))
	const allowedCount = maxCopiedValueBytes/wire.MaxValueBytes + 1
	newChanges := func(partitionKey string) []*wire.Operation {
		return generateOperations(allowedCount+1, func(int) *wire.Operation {
			return withOptions(newOperation(wire.OpSetTTL, partitionKey, "large"), &wire.OperationOptions{TtlMs: 1000})
		})
	}
	atomicBatch := withOptions(newOperation(wire.OpAtomicBatch, "p", ""), &wire.OperationOptions{Operations: newChanges("")})
	requireCode(t, f.apply(atomicBatch)[0], wire.CodeTooLarge)
	if result := f.read(newOperation(wire.OpGet, "p", "large")); result.ExpiresAtMs != 0 {
		t.Errorf("expires_at_ms=%d after a failed atomic batch", result.ExpiresAtMs)
	}

	// The put must not overtake the refused TTL change of its key.
	lastPut := withRequestID(newPut("p", "large", "small"), "last")
	results := f.apply(append(newChanges("p"), lastPut)...)
	requireCode(t, results[allowedCount-1], wire.CodeOK)
	requireCode(t, results[allowedCount], wire.CodeOverloaded)
	requireCode(t, results[allowedCount+1], wire.CodeOverloaded)
	requireCode(t, f.apply(lastPut)[0], wire.CodeOK)
}

func TestInitialTTLIsPartOfTheRequestDigest(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion3)
	for ttlMs, expected := range []wire.Code{wire.CodeOK, wire.CodeRequestIDConflict} {
		increment := withOptions(newOperation(wire.OpIncrement, "p", "k"), &wire.OperationOptions{Delta: 1, InitialTtlMs: uint64(ttlMs)})
		requireCode(t, f.apply(withRequestID(increment, "id"))[0], expected)
	}
}
