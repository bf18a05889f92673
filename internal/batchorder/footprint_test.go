package batchorder_test

import (
	"testing"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/wire"
)

func newOperation(operationType wire.OperationType, partitionKey, sortKey string) *wire.Operation {
	return &wire.Operation{Type: operationType, PartitionKey: []byte(partitionKey), SortKey: []byte(sortKey)}
}

func TestFootprintFindsOnlyOverlappingReads(t *testing.T) {
	writes := []*wire.Operation{newOperation(wire.OpPut, "a", "x"), newOperation(wire.OpDeleteRange, "b", "p")}
	for read, expected := range map[*wire.Operation]bool{
		newOperation(wire.OpGet, "a", "x"):  true,
		newOperation(wire.OpGet, "a", "y"):  false,
		newOperation(wire.OpScan, "a", ""):  true,
		newOperation(wire.OpGet, "b", "p1"): true,
		newOperation(wire.OpGet, "c", "x"):  false,
		newOperation(wire.OpScan, "c", ""):  false,
	} {
		if actual := batchorder.NewFootprint(append(writes, read)).MayOverlap(read); actual != expected {
			t.Errorf("MayOverlap(%v) = %t, expected %t", read, actual, expected)
		}
	}
}
