package wire

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

type encodable interface{ MarshalVT() ([]byte, error) }

func encodeMessage(t testing.TB, message encodable) []byte {
	t.Helper()
	payload, err := message.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return payload
}

func newAtomicOperation(nested ...*Operation) *Operation {
	return &Operation{Type: OpAtomicBatch, PartitionKey: []byte("user"), Options: &OperationOptions{Operations: nested}}
}

func repeatDelete(count int) []*Operation {
	return slices.Repeat([]*Operation{{Type: OpDelete}}, count)
}

// requireSameDecoding fails if the fast decoder accepted a payload and disagrees with the generated one.
func requireSameDecoding(t *testing.T, payload []byte, decoded encodable, expected interface {
	encodable
	UnmarshalVT([]byte) error
}) {
	t.Helper()
	if err := expected.UnmarshalVT(payload); err != nil {
		t.Fatalf("accepted a payload that the generated decoder rejects: %v", err)
	}
	if !bytes.Equal(encodeMessage(t, decoded), encodeMessage(t, expected)) {
		t.Fatalf("decoded %v, expected %v", decoded, expected)
	}
}

// addPrefixes seeds f with every truncation of payload, and with payload twice, which merges.
func addPrefixes(f *testing.F, payload []byte) {
	for size := range len(payload) + 1 {
		f.Add(payload[:size])
	}
	f.Add(slices.Concat(payload, payload))
}

func FuzzDecodeRequest(f *testing.F) {
	payload := encodeMessage(f, &Request{
		Namespace: "default", NamespaceId: 7, TimeoutUs: 1e6, Tenant: "chat", ActionId: 1 << 60, Priority: -2,
		ActionInProgress: true, MaxResponseBytes: 99,
		Operations: []*Operation{
			{Type: OpPut, PartitionKey: []byte("p"), SortKey: []byte("s"), Value: make([]byte, 130), RequestId: []byte("id")},
			{Type: OpScan, Options: &OperationOptions{Limit: 5, Reverse: true, ResumeAfter: []byte{}}},
			newAtomicOperation(&Operation{Type: OpIncrement, Options: &OperationOptions{Delta: -3}}, &Operation{}),
			{Type: OpLookup, Options: &OperationOptions{HashRange: &HashRange{First: 1, Last: 2}}},
		},
	})
	if _, err := DecodeRequest(payload); err != nil {
		f.Fatal(err)
	}
	addPrefixes(f, payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := DecodeRequest(payload); err == nil {
			requireSameDecoding(t, payload, request, &Request{})
		}
	})
}

func FuzzDecodeResponse(f *testing.F) {
	atomicResult := &Result{Detail: &ResultDetail{Results: []*Result{{Version: 1}, NewFailure(CodeConditionFailed, "no")}}}
	payload := encodeMessage(f, &Response{
		Load:         &Load{OutstandingCalls: 3, QueueDelayUs: 400},
		Failure:      NewRefusal(CodeOverloaded, 1e9, "busy"),
		ReadEvidence: []*ReadEvidence{{ReplicaId: 1, Term: 2}, {}, {DataIndex: 1 << 40}},
		Results: []*Result{
			{Value: make([]byte, 200), Version: 1, ExpiresAtMs: 2},
			{Value: []byte("value"), Version: 1 << 40},
			{Code: CodeNotLeader, Detail: &ResultDetail{Leader: &ShardLeader{ShardId: 1, Term: 2, NodeId: 3}}},
			{Detail: &ResultDetail{Items: []*Item{{SortKey: []byte("a"), Version: 2}, {}}, ResumeAfter: []byte{}}},
			{Detail: &ResultDetail{Outcome: &RequestOutcome{Applied: true, Final: true, Result: atomicResult}}},
		},
	})
	if _, err := DecodeResponse(payload); err != nil {
		f.Fatal(err)
	}
	addPrefixes(f, payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if response, err := DecodeResponse(payload); err == nil {
			requireSameDecoding(t, payload, response, &Response{})
		}
	})
}

func TestFieldsOfEveryLengthEncodingAreDecoded(t *testing.T) {
	request, response := &Request{}, &Response{}
	for _, size := range []int{0, 1, 120, 126, 127, 128, 129, 255, 256, 1<<14 - 8, 1<<14 - 1, 1 << 14, 1<<14 + 1, 1} {
		field := bytes.Repeat([]byte{0xff}, size)
		request.Operations = append(request.Operations,
			&Operation{Type: OpGet, PartitionKey: field, SortKey: field}, &Operation{Type: OpPut, SortKey: field, Value: field})
		response.Results = append(response.Results, &Result{Value: field, Version: 1 << (size % 64)}, &Result{Value: field})
	}
	if decoded, err := DecodeRequest(encodeMessage(t, request)); err != nil || !decoded.EqualVT(request) {
		t.Errorf("error=%v, or the decoded request differs", err)
	}
	if decoded, err := DecodeResponse(encodeMessage(t, response)); err != nil || !decoded.EqualVT(response) {
		t.Errorf("error=%v, or the decoded response differs", err)
	}
}

func TestDecodeRequestEnforcesLimits(t *testing.T) {
	half := repeatDelete(MaxBatchOperations / 2)
	for name, test := range map[string]struct {
		operations []*Operation
		expected   error
	}{
		"maximal batch":               {repeatDelete(MaxBatchOperations), nil},
		"one more":                    {repeatDelete(MaxBatchOperations + 1), ErrTooManyOperations},
		"maximal atomic batches":      {[]*Operation{newAtomicOperation(half...), newAtomicOperation(half...)}, nil},
		"atomic batches and one more": {[]*Operation{newAtomicOperation(half...), newAtomicOperation(half...), {}}, ErrTooManyOperations},
		"nested atomic batch":         {[]*Operation{newAtomicOperation(newAtomicOperation(&Operation{}))}, ErrNestingTooDeep},
	} {
		if _, err := DecodeRequest(encodeMessage(t, &Request{Operations: test.operations})); !errors.Is(err, test.expected) {
			t.Errorf("%s: error=%v, expected %v", name, err, test.expected)
		}
	}
}

func TestDecodeRequestRejectsFieldNumberThatTruncatesToOperations(t *testing.T) {
	payload := protowire.AppendBytes(protowire.AppendVarint(nil, 1<<35|tagRequestOperations), nil)
	if request, err := DecodeRequest(payload); err == nil {
		t.Fatalf("decoded %v, expected an error", request)
	}
}

func TestDecodeResponseBoundsNesting(t *testing.T) {
	result := &Result{}
	for range maxResultDepth + 1 {
		result = &Result{Detail: &ResultDetail{Outcome: &RequestOutcome{Result: result}}}
	}
	if _, err := DecodeResponse(encodeMessage(t, &Response{Failure: result})); !errors.Is(err, ErrNestingTooDeep) {
		t.Fatalf("error=%v, expected %v", err, ErrNestingTooDeep)
	}
}

func encodeGets(t testing.TB, count int) []byte {
	request := &Request{Namespace: "default", TimeoutUs: 1e6}
	for index := range count {
		request.Operations = append(request.Operations, &Operation{Type: OpGet, PartitionKey: []byte("user-123456"), SortKey: fmt.Appendf(nil, "key-%d", index)})
	}
	return encodeMessage(t, request)
}

func TestDecodeRequestAllocatesPerFrame(t *testing.T) {
	payload := encodeGets(t, 1000)
	if count := testing.AllocsPerRun(10, func() { _, _ = DecodeRequest(payload) }); count > 4 {
		t.Fatalf("%v allocations, expected at most 4", count)
	}
}

func BenchmarkDecodeRequest(b *testing.B) {
	payload := encodeGets(b, 100)
	b.Run("slab", func(b *testing.B) {
		for b.Loop() {
			_, _ = DecodeRequest(payload)
		}
	})
	b.Run("arena", func(b *testing.B) {
		var arena Arena
		for b.Loop() {
			_, _ = arena.DecodeRequest(payload)
			arena.Release()
		}
	})
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			_ = new(Request).UnmarshalVTUnsafe(payload)
		}
	})
}
