package jsonl

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// A recordingExecutor answers every Redis transaction with replies. It serves one lane.
type recordingExecutor struct {
	replies string
	// batchSizes has the operation count of each request with writes.
	batchSizes []int
}

func (e *recordingExecutor) Execute(_ context.Context, request *wire.Request) *wire.Response {
	response := &wire.Response{}
	for _, operation := range request.Operations {
		result := &wire.Result{}
		if operation.IsRedis() {
			result.Value = []byte(e.replies)
		}
		response.Results = append(response.Results, result)
	}
	if request.Operations[0].IsWrite() {
		e.batchSizes = append(e.batchSizes, len(request.Operations))
	}
	return response
}

func (e *recordingExecutor) importLines(lines ...string) (ImportResult, error) {
	input := strings.NewReader(strings.Join(lines, "\n"))
	return Import(context.Background(), e, input, ImportOptions{DefaultNamespace: "default", Parallelism: 1}, &backup.Progress{})
}

const listLine = `{"list_key": "list", "list_index": 0, "value_text": "element"}`

func TestErrorReplyFailsTheImport(t *testing.T) {
	for _, replies := range []string{"*2\r\n-WRONGTYPE refused\r\n+OK\r\n", "*2\r\n:0\r\n-WRONGTYPE refused\r\n"} {
		result, err := (&recordingExecutor{replies: replies}).importLines(listLine)
		if err == nil || !strings.Contains(err.Error(), "WRONGTYPE refused") || result != (ImportResult{NextLine: 1}) {
			t.Errorf("replies=%q: error=%v, result=%+v; expected a failure at line 1", replies, err, result)
		}
	}
}

func TestListAndRowOfOneKeyAreInSeparateBatches(t *testing.T) {
	executor := &recordingExecutor{replies: "*2\r\n:0\r\n+OK\r\n"}
	_, err := executor.importLines(formatLine("list", 1), listLine, formatLine("other", 2), formatLine("list", 3))
	if expected := []int{1, 2, 1}; err != nil || !slices.Equal(executor.batchSizes, expected) {
		t.Fatalf("error=%v, batch sizes=%v, expected %v", err, executor.batchSizes, expected)
	}
}
