package wire

import "testing"

func TestDecodeCommandHasNoOperationLimit(t *testing.T) {
	put := &Operation{Type: OpPut, PartitionKey: []byte("user"), Value: []byte("value"), Options: &OperationOptions{TtlMs: 5}}
	large := &Request{NamespaceId: 2}
	for range MaxBatchOperations + 1 {
		large.Operations = append(large.Operations, put)
	}
	small := &Request{NamespaceId: 1, Operations: []*Operation{put}}
	expected := &Command{TimeMs: 7, TtlStartMs: 8, Requests: []*Request{small, large, small}}
	encoded, err := expected.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	var memory Arena
	defer memory.Release()
	if decoded, err := memory.DecodeCommand(encoded); err != nil || !decoded.EqualVT(expected) {
		t.Fatalf("decoded request_count=%d with error=%v, expected the original command", len(decoded.Requests), err)
	}
	if _, err := memory.DecodeCommand(encoded[:len(encoded)/2]); err == nil {
		t.Fatal("a truncated command was decoded without an error")
	}
}
