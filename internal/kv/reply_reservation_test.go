package kv

import (
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// replyAllowance is a ReplyReserver that grants its value.
type replyAllowance int

func (a *replyAllowance) ResizeReply(previousBytes, sizeBytes int) *wire.Result {
	if *a += replyAllowance(previousBytes); sizeBytes > int(*a) {
		return &wire.Result{Code: wire.CodeOverloaded, Detail: &wire.ResultDetail{RequiredBytes: uint32(sizeBytes)}}
	}
	*a -= replyAllowance(sizeBytes)
	return nil
}

func (f *fixture) readWithin(allowance *replyAllowance, operations ...*wire.Operation) []ReadCall {
	calls := f.newCalls(operations...)
	for index := range calls {
		calls[index].ReplyReserver = allowance
	}
	requireNoError(f.t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	return calls
}

func TestEncodedPagesMatchDecodedPages(t *testing.T) {
	f := newFixture(t)
	f.apply(generateOperations(200, func(index int) *wire.Operation {
		return withOptions(newPut("user", formatSortKey(index), strings.Repeat("x", index%2*500)), &wire.OperationOptions{TtlMs: uint64(index%3) * 100_000})
	})...)
	f.apply(newPut("user", "", ""))
	// The second round is served from the cache.
	for range 2 {
		for _, options := range []*wire.OperationOptions{{Limit: 1}, {Limit: 150}, {Limit: 201}, {Limit: 150, Reverse: true}, {StartKey: []byte("\xff")}} {
			scan, allowance := withOptions(newOperation(wire.OpScan, "user", ""), options), replyAllowance(1<<20)
			encoded, err := f.readWithin(&allowance, scan)[0].Result.MarshalVT()
			requireNoError(t, err)
			actual := &wire.Result{}
			if requireNoError(t, actual.UnmarshalVT(encoded)); !actual.EqualVT(f.read(scan)) {
				t.Errorf("options=%v: the encoded page differs from the decoded one", options)
			}
		}
	}
}

func TestRepliesAreReservedBeforeTheyAreCopied(t *testing.T) {
	const valueBytes, rowCount = 10_000, 100
	f := newFixture(t)
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation {
		return newPut("user", formatSortKey(index), strings.Repeat("x", valueBytes))
	})...)
	scans := slices.Repeat([]*wire.Operation{newOperation(wire.OpScan, "user", "")}, 10)
	allowance := replyAllowance(valueBytes * rowCount * 3 / 2)
	calls := f.readWithin(&allowance, scans...)
	requireCode(t, calls[0].Result, wire.CodeOK)
	pageBytes := calls[0].Result.MeasureMemory()
	for _, call := range calls[1:] {
		if requireCode(t, call.Result, wire.CodeOverloaded); int(call.Result.Detail.RequiredBytes) != pageBytes {
			t.Errorf("required_bytes=%d, expected page_bytes=%d", call.Result.Detail.RequiredBytes, pageBytes)
		}
	}
	if reservedBytes := valueBytes*rowCount*3/2 - int(allowance); reservedBytes > pageBytes || reservedBytes < pageBytes-minReservedValueBytes {
		t.Errorf("reserved_bytes=%d, expected about page_bytes=%d", reservedBytes, pageBytes)
	}

	page, call := newScanPage(partition{}, scans[0]), &ReadCall{ReplyReserver: new(replyAllowance)}
	for range rowCount {
		page.addEncodedItem(nil, layout.Row{Value: make([]byte, valueBytes)}, call)
	}
	if copiedBytes := len(*page.buffer); copiedBytes >= minReservedValueBytes {
		t.Errorf("a page without a grant has copied_bytes=%d, expected fewer than %d", copiedBytes, minReservedValueBytes)
	}

	f.apply(newProgram(wire.RedisWrites, "set key "+strings.Repeat("x", 2*minReservedValueBytes)))
	allowance = 3 * minReservedValueBytes
	calls = f.readWithin(&allowance, newProgram(0, "get key"), newProgram(0, "get key"))
	requireCode(t, calls[0].Result, wire.CodeOK)
	requireCode(t, calls[1].Result, wire.CodeOverloaded)
}
