package kv

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// byteAllowance is a Reserver that grants its value.
type byteAllowance int

func (a *byteAllowance) Reserve(sizeBytes int) *wire.Result {
	if sizeBytes > int(*a) {
		return &wire.Result{Code: wire.CodeOverloaded}
	}
	*a -= byteAllowance(sizeBytes)
	return nil
}

func TestLongValueIsReservedBeforeItIsCopied(t *testing.T) {
	f := newFixture(t)
	put := func(sortKey string, sizeBytes int) *wire.Operation {
		operation := newOperation(wire.OpPut, "user", sortKey)
		operation.Value = []byte(strings.Repeat("x", sizeBytes))
		return operation
	}
	f.apply(put("a", 1<<20), put("b", 1<<20), put("c", 10))
	calls := f.newCalls(newOperation(wire.OpGet, "user", "a"), newOperation(wire.OpGet, "user", "b"), newOperation(wire.OpGet, "user", "c"))
	allowance := byteAllowance(1 << 20)
	for index := range calls {
		calls[index].Reserver = &allowance
	}
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	for index, expected := range []wire.Code{wire.CodeOK, wire.CodeOverloaded, wire.CodeOK} {
		requireCode(t, calls[index].Result, expected)
	}
	if len(calls[1].Result.Value) > 0 {
		t.Error("the refused get has a value")
	}
}
