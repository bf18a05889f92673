package jsonl

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// A markerExecutor fails each request that has the element "marker", which may have applied all the same.
type markerExecutor struct{ recordingExecutor }

func (e *markerExecutor) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	if bytes.Contains(request.Operations[0].Value, []byte("marker")) {
		return &wire.Response{Failure: wire.NewFailure(wire.CodeInvalidArgument, "interrupted")}
	}
	return e.recordingExecutor.Execute(ctx, request)
}

func TestNextLineNeedsNoElementThatALaterLineRemoves(t *testing.T) {
	for _, test := range []struct {
		name                              string
		startLine, lineCount, markerIndex int64
		expectedLine                      int64
	}{
		{"replaced", 50, 100, 0, 101},
		{"truncated", 50, 100, 47, 101},
		{"still long enough", 50, 100, 48, 50},
		{"repeated from its first line", 1, 100, 0, 1},
		{"in several blocks", 1, 20_000, 0, 20_001},
	} {
		var input strings.Builder
		for index := range test.lineCount {
			fmt.Fprintf(&input, `{"list_key": "list", "list_index": %d, "value_text": "element"}`+"\n", index)
		}
		fmt.Fprintf(&input, `{"list_key": "list", "list_index": %d, "value_text": "marker"}`, test.markerIndex)
		options := ImportOptions{DefaultNamespace: "default", Parallelism: 1, StartLine: test.startLine}
		result, err := Import(t.Context(), &markerExecutor{recordingExecutor{replies: ":0\r\n"}}, strings.NewReader(input.String()), options, &backup.Progress{})
		if err == nil || result.NextLine != test.expectedLine || result.ImportedCount != test.expectedLine-test.startLine {
			t.Errorf("%s: error=%v and result=%+v, expected next_line=%d", test.name, err, result, test.expectedLine)
		}
	}
}

func TestExpiredLineRemovesEveryElementAndRequiresNone(t *testing.T) {
	const liveLine, expiredLine = `{"list_key": "list", "list_index": %d, "value_text": "element"}` + "\n",
		`{"list_key": "list", "list_index": %d, "value_text": "marker", "expires_at": "2001-01-01T00:00:00Z"}` + "\n"
	importText := func(executor backup.Executor, text string, indexes ...any) (ImportResult, error) {
		input := strings.NewReader(fmt.Sprintf(text, indexes...))
		options := ImportOptions{DefaultNamespace: "default", Parallelism: 1, DeletesExpired: true}
		return Import(t.Context(), executor, input, options, &backup.Progress{})
	}
	if result, err := importText(&markerExecutor{recordingExecutor{replies: ":0\r\n"}}, liveLine+expiredLine, 1, 2); err == nil || result.NextLine != 2 {
		t.Errorf("error=%v and result=%+v, expected next_line=2", err, result)
	}
	executor := &recordingExecutor{replies: ":0\r\n"}
	if _, err := importText(executor, strings.Repeat(expiredLine, 3), 5, 6, 7); err != nil || len(executor.batchSizes) != 1 {
		t.Errorf("error=%v and batch_sizes=%v, expected one batch", err, executor.batchSizes)
	}
}

func TestStartLineInheritsAnExpiredTime(t *testing.T) {
	// The larger count evicts the first list from the cache of expiry times.
	for _, otherCount := range []int64{0, 4 * maxCachedExpiries} {
		var input strings.Builder
		input.WriteString(`{"list_key": "list", "list_index": 0, "value_text": "element", "expires_at": "2001-01-01T00:00:00Z"}` + "\n")
		for index := range otherCount {
			fmt.Fprintf(&input, `{"list_key": "other-%d", "list_index": 0, "value_text": "element"}`+"\n", index)
		}
		input.WriteString(`{"list_key": "list", "list_index": 1, "value_text": "element"}` + "\n")
		executor := &recordingExecutor{replies: ":-2\r\n"}
		options := ImportOptions{DefaultNamespace: "default", Parallelism: 1, StartLine: otherCount + 2}
		result, err := Import(t.Context(), executor, strings.NewReader(input.String()), options, &backup.Progress{})
		if err != nil || result != (ImportResult{ExpiredCount: 1, NextLine: otherCount + 3}) || len(executor.batchSizes) > 0 {
			t.Errorf("error=%v, result=%+v and batch_sizes=%v, expected one expired line and no write", err, result, executor.batchSizes)
		}
	}
}
