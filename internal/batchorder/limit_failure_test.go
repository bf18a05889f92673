package batchorder

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestReadsBeyondResultLimitShareOneFailure(t *testing.T) {
	var operations []*wire.Operation
	for range maxStagesWithoutDerivation {
		operations = append(operations, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Value: []byte("value")},
			&wire.Operation{Type: wire.OpGet, PartitionKey: []byte("p")})
	}
	for _, sharesValues := range []bool{false, true} {
		schedule, results := Plan(operations), make([]*wire.Result, len(operations))
		schedule.SharesValues = sharesValues
		schedule.Run(results, 1, func(indexes []int, _ int) {
			for _, index := range indexes {
				results[index] = &wire.Result{Version: 1}
			}
		})
		first, last := results[1], results[len(results)-1]
		if first.Code != wire.CodeTooLarge || last.Code != wire.CodeTooLarge || (first == last) != sharesValues {
			t.Errorf("SharesValues=%t: first=%v, last=%v, is_shared=%t", sharesValues, first, last, first == last)
		}
	}
}
