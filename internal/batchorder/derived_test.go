package batchorder_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/wire"
)

// rowModel is one partition. A row's version depends only on the index of the operation that wrote it.
type rowModel map[string]*wire.Result

func (rows rowModel) executeOperation(operations []*wire.Operation, index int) *wire.Result {
	operation := operations[index]
	sortKey, version := string(operation.SortKey), uint64(index+1)
	previous := rows[sortKey]
	switch {
	case operation.Options.GetIfAbsent() && previous != nil:
		return &wire.Result{Code: wire.CodeConditionFailed}
	case len(operation.RequestId) > 0:
		// An earlier call has applied it.
		return &wire.Result{Version: version}
	case operation.Type == wire.OpGet && previous == nil:
		return &wire.Result{Code: wire.CodeNotFound}
	case operation.Type == wire.OpGet:
		return previous
	case operation.Type == wire.OpPut:
		rows[sortKey] = &wire.Result{Value: operation.Value, Version: version}
		return &wire.Result{Version: version}
	case operation.Type == wire.OpIncrement:
		count, _ := strconv.Atoi(string(previous.GetValue())) // An absent row counts as 0.
		rows[sortKey] = &wire.Result{Value: fmt.Append(nil, count+1), Version: version}
		return rows[sortKey]
	case operation.Type == wire.OpDelete:
		delete(rows, sortKey)
		return &wire.Result{Version: previous.GetVersion()}
	}
	result := &wire.Result{}
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if strings.HasPrefix(key, sortKey) && operation.Type == wire.OpScan {
			result.Value = fmt.Appendf(result.Value, "%s=%s ", key, rows[key].Value)
		} else if strings.HasPrefix(key, sortKey) {
			delete(rows, key)
		}
	}
	return result
}

// runOnModel requires the results of a sequential execution, and returns the number of stages and of operations sent.
func runOnModel(t *testing.T, operations []*wire.Operation) (stageCount, sentCount int) {
	t.Helper()
	rows, sequentialRows, results := rowModel{}, rowModel{}, make([]*wire.Result, len(operations))
	batchorder.Plan(operations).Run(results, 0, func(indexes []int, _ int) {
		stageCount, sentCount = stageCount+1, sentCount+len(indexes)
		// Any read may be sent again after the writes of its stage.
		for _, isWrite := range []bool{true, false} {
			for _, index := range indexes {
				if operations[index].IsWrite() == isWrite {
					results[index] = rows.executeOperation(operations, index)
				}
			}
		}
	})
	for index, result := range results {
		expected := sequentialRows.executeOperation(operations, index)
		if result.Code != expected.Code || result.Version != expected.Version || string(result.Value) != string(expected.Value) {
			t.Fatalf("results[%d]=%v, expected %v; operations=%v", index, result, expected, operations[:index+1])
		}
	}
	return stageCount, sentCount
}

func newAlternatingBatch(writeType wire.OperationType, pairCount int) (operations []*wire.Operation) {
	for index := range pairCount {
		write := &wire.Operation{Type: writeType, PartitionKey: []byte("p")}
		if writeType == wire.OpPut {
			write.Value = fmt.Append(nil, index)
		}
		operations = append(operations, &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("p")}, write)
	}
	return operations
}

func TestAlternatingBatchTakesTwoStages(t *testing.T) {
	for _, writeType := range []wire.OperationType{wire.OpPut, wire.OpDelete, wire.OpIncrement} {
		if stageCount, _ := runOnModel(t, newAlternatingBatch(writeType, 5000)); stageCount != 2 {
			t.Errorf("write_type=%s: stage_count=%d, expected 2", writeType, stageCount)
		}
	}
}

func TestLongBatchMatchesSequentialExecution(t *testing.T) {
	const seedCount, operationCount = 300, 200
	derivedCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := make([]*wire.Operation, operationCount)
		for index := range operations {
			operation := newRandomOperation(random, wire.OpGet, wire.OpGet, wire.OpGet, wire.OpScan, wire.OpPut, wire.OpPut, wire.OpDelete, wire.OpIncrement, wire.OpDeleteRange)
			if operation.PartitionKey = []byte("p"); operation.Type == wire.OpPut {
				operation.Value, operation.Options = fmt.Append(nil, index), &wire.OperationOptions{IfAbsent: random.IntN(4) == 0}
				if random.IntN(4) == 0 {
					operation.RequestId = fmt.Append(nil, "request-", index)
				}
			}
			operations[index] = operation
		}
		_, sentCount := runOnModel(t, operations)
		derivedCount += operationCount - sentCount
	}
	if derivedCount < seedCount {
		t.Errorf("derived_count=%d, expected at least %d", derivedCount, seedCount)
	}
}

func TestGetAfterAnotherReadIsSent(t *testing.T) {
	operations := append(newAlternatingBatch(wire.OpPut, 20), &wire.Operation{Type: wire.OpScan, PartitionKey: []byte("p")}, &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("p")})
	if _, sentCount := runOnModel(t, operations); sentCount != 23 {
		t.Errorf("sent_count=%d, expected 23: the first get, 20 puts, the scan and the last get", sentCount)
	}
}

func TestDerivedGetFailsWithItsSourceAndAtTheResultLimit(t *testing.T) {
	operations := newAlternatingBatch(wire.OpPut, 20)
	operations[3].Value = make([]byte, 1000)
	results := make([]*wire.Result, len(operations))
	batchorder.Plan(operations).Run(results, 1000, func(indexes []int, _ int) {
		for _, index := range indexes {
			if results[index] = (&wire.Result{}); index == 1 {
				results[index] = wire.NewUnanswered(operations[index], "lost")
			}
		}
	})
	for index, expected := range map[int]wire.Code{2: wire.CodeUnavailable, 4: wire.CodeOK, 6: wire.CodeTooLarge} {
		if results[index].Code != expected {
			t.Errorf("results[%d]=%v, expected code=%s", index, results[index], expected)
		}
	}
}
