package sim_test

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestCostlyBatchContinuesInFurtherEntries(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		newPut := func(value []byte, ifAbsent bool) *wire.Operation {
			return &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Value: value, Options: &wire.OperationOptions{IfAbsent: ifAbsent}}
		}
		// Each failing put loads the value, which makes 1.2 GiB in all.
		const failingCount = 1200
		operations := slices.Concat([]*wire.Operation{newPut(make([]byte, 1<<20), false)}, slices.Repeat([]*wire.Operation{newPut(nil, true)}, failingCount),
			[]*wire.Operation{newPut([]byte("last"), false), {Type: wire.OpGet, PartitionKey: []byte("p")}})
		response := &wire.Response{}
		s.requireNoError(s.Call(s.FindLeader(1), wire.Method_METHOD_EXECUTE, &wire.Request{NamespaceId: 1, Operations: operations}, response))
		for index, operation := range operations {
			if result := response.ResultAt(index); result.Code != map[bool]wire.Code{true: wire.CodeConditionFailed}[operation.GetOptions().GetIfAbsent()] {
				t.Fatalf("index=%d: result=%v", index, result)
			}
		}
		if result := response.ResultAt(len(operations) - 1); string(result.Value) != "last" {
			t.Fatalf("the get returned %d bytes, expected the value of the put before it", len(result.Value))
		}
		s.CompareChecksums()
	})
}
