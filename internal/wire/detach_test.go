package wire

import (
	"bytes"
	"slices"
	"testing"
)

func TestDetachedOperationsShareNoMemory(t *testing.T) {
	originals := []*Operation{
		{
			Type: OpPut, PartitionKey: []byte("p"), SortKey: []byte("s"), Value: []byte("v"), RequestId: []byte("id"),
			Options: &OperationOptions{EndKey: []byte("e")}, unknownFields: []byte{0xf8, 0x7f, 1},
		},
		{Type: OpPut, SortKey: []byte{}, Value: bytes.Repeat([]byte("v"), maxSharedCopyBytes+1)},
		{},
	}
	if count := originals[0].ProtoReflect().Descriptor().Fields().Len(); count != 6 {
		t.Fatalf("an Operation has %d fields, and DetachOperations copies 6", count)
	}
	expected := (&Request{Operations: originals}).CloneVT()
	detached := &Request{Operations: slices.Clone(originals)}
	DetachOperations(detached.Operations)
	for _, original := range originals {
		for _, data := range [][]byte{
			original.PartitionKey, original.SortKey, original.Value, original.RequestId, original.GetOptions().GetEndKey(), original.unknownFields,
		} {
			clear(data)
		}
		original.Reset()
	}
	_ = append(detached.Operations[0].PartitionKey, "overflow"...)
	if !detached.EqualVT(expected) {
		t.Errorf("detached=%v, expected %v", detached, expected)
	}
}

func TestSameRouteImpliesSameHash(t *testing.T) {
	operations := []*Operation{
		{Type: OpGet, PartitionKey: []byte("a")}, {Type: OpPut, PartitionKey: []byte("a")}, {Type: OpGet, PartitionKey: []byte("b")},
		{Type: OpListKeys, PartitionKey: []byte("a")},
		{Type: OpLookup, PartitionKey: []byte("a"), Options: &OperationOptions{HashRange: &HashRange{First: 1, Last: 2}}},
	}
	for first, left := range operations {
		for second, right := range operations {
			if left.HasSameRoute(right) && left.RoutingHash(nil) != right.RoutingHash(nil) {
				t.Errorf("operations %d and %d have the same route and different hashes", first, second)
			}
		}
	}
	if !operations[0].HasSameRoute(operations[1]) {
		t.Error("a get and a put of one partition have different routes")
	}
}
