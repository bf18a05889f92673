package batchorder_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/wire"
)

var sortKeys = []string{"", "a", "aa", "ab", "aba", "b", "ba"}

func newRandomOperation(random *rand.Rand, types ...wire.OperationType) *wire.Operation {
	operation := &wire.Operation{Type: types[random.IntN(len(types))]}
	if operation.Type != wire.OpAtomicBatch {
		operation.SortKey = []byte(sortKeys[random.IntN(len(sortKeys))])
		return operation
	}
	operation.Options = &wire.OperationOptions{}
	for range 2 {
		nested := newRandomOperation(random, wire.OpPut, wire.OpAppend, wire.OpDeleteRange)
		operation.Options.Operations = append(operation.Options.Operations, nested)
	}
	return operation
}

func touchesKey(operation *wire.Operation, sortKey string) bool {
	switch operation.Type {
	case wire.OpScan, wire.OpDeleteRange, wire.OpAppend:
		return bytes.HasPrefix([]byte(sortKey), operation.SortKey)
	case wire.OpAtomicBatch:
		return slices.ContainsFunc(operation.Options.Operations, func(nested *wire.Operation) bool { return touchesKey(nested, sortKey) })
	default:
		return string(operation.SortKey) == sortKey
	}
}

func hasConflict(left, right *wire.Operation) bool {
	return (left.IsWrite() || right.IsWrite()) && sharesKey(left, right)
}

func sharesKey(left, right *wire.Operation) bool {
	return bytes.Equal(left.PartitionKey, right.PartitionKey) &&
		slices.ContainsFunc(sortKeys, func(sortKey string) bool { return touchesKey(left, sortKey) && touchesKey(right, sortKey) })
}

// computeStages is the quadratic definition of the earliest stage of each operation.
func computeStages(operations []*wire.Operation) []int {
	stages := make([]int, len(operations))
	for index, operation := range operations {
		for earlierIndex, earlier := range operations[:index] {
			switch {
			case !sharesKey(earlier, operation):
			case earlier.IsWrite() == operation.IsWrite():
				stages[index] = max(stages[index], stages[earlierIndex])
			default:
				stages[index] = max(stages[index], stages[earlierIndex]+1)
			}
		}
	}
	return stages
}

func TestScheduleMatchesDefinition(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := make([]*wire.Operation, 1+random.IntN(12))
		for index := range operations {
			operations[index] = newRandomOperation(random,
				wire.OpGet, wire.OpGet, wire.OpScan, wire.OpPut, wire.OpAppend, wire.OpDelete, wire.OpDeleteRange, wire.OpAtomicBatch)
			operations[index].PartitionKey = fmt.Append(nil, random.IntN(3))
		}
		stages, schedule := computeStages(operations), batchorder.Plan(operations)
		if (schedule == nil) != (slices.Max(stages) == 0) {
			t.Fatalf("seed=%d: schedule=%v for stages=%v", seed, schedule, stages)
		}
		if schedule == nil {
			continue
		}
		results, isSent, lastStage := make([]*wire.Result, len(operations)), map[int]bool{}, -1
		schedule.Run(results, 0, func(indexes []int, _ int) {
			for _, index := range indexes {
				if stages[index] <= lastStage || stages[index] != stages[indexes[0]] || !slices.IsSorted(indexes) {
					t.Fatalf("seed=%d: indexes=%v after stage=%d, expected stages=%v", seed, indexes, lastStage, stages)
				}
				results[index], isSent[index] = &wire.Result{}, true
				if random.IntN(6) == 0 {
					results[index] = wire.NewUnanswered(operations[index], "lost")
				}
			}
			lastStage = stages[indexes[0]]
		})
		for index, operation := range operations {
			isBlocked := false
			for earlier := range index {
				isKnown := stages[earlier] < stages[index] || !isSent[earlier]
				isBlocked = isBlocked || isKnown && results[earlier].Code != wire.CodeOK && hasConflict(operations[earlier], operation)
			}
			if isSent[index] == isBlocked || isBlocked && !results[index].Code.IsRefusal() {
				t.Fatalf("seed=%d: operations[%d] has is_sent=%t, is_blocked=%t, result=%v", seed, index, isSent[index], isBlocked, results[index])
			}
		}
	}
}

func TestResultLimitSpansStages(t *testing.T) {
	var operations []*wire.Operation
	for range 3 {
		operations = append(operations, &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("p")}, &wire.Operation{Type: wire.OpDelete, PartitionKey: []byte("p")})
	}
	results := make([]*wire.Result, len(operations))
	batchorder.Plan(operations).Run(results, 100, func(indexes []int, _ int) {
		if results[indexes[0]] = (&wire.Result{}); !operations[indexes[0]].IsWrite() {
			results[indexes[0]].Value = make([]byte, 60)
		}
	})
	for index, expected := range []wire.Code{wire.CodeOK, wire.CodeOK, wire.CodeOK, wire.CodeOK, wire.CodeTooLarge, wire.CodeUnavailable} {
		if results[index].Code != expected {
			t.Errorf("results[%d]=%v, expected code=%s", index, results[index], expected)
		}
	}
}

func BenchmarkPlanWithoutConflicts(b *testing.B) {
	for name, shape := range map[string]struct{ writeInterval, partitionCount int }{
		"reads": {1000, 1}, "mixed in many partitions": {10, 100}, "mixed in one partition": {10, 1},
	} {
		operations := make([]*wire.Operation, 100)
		for index := range operations {
			operations[index] = &wire.Operation{Type: wire.OpGet, PartitionKey: fmt.Append(nil, "user:", index%shape.partitionCount), SortKey: fmt.Append(nil, "key:", index*37%100)}
			if (index+1)%shape.writeInterval == 0 {
				operations[index].Type = wire.OpPut
			}
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if batchorder.Plan(operations) != nil {
					b.Fatal("the batch has a schedule, expected none")
				}
			}
		})
	}
}
