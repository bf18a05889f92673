package jsonl

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// memoryStore applies puts to a map, and refuses the share refusalRatio of them.
type memoryStore struct {
	mutex        sync.Mutex
	random       *rand.Rand
	refusalRatio float64
	// refusedValue is always refused, unless it is empty.
	refusedValue string
	values       map[string]string
}

func newMemoryStore() *memoryStore {
	return &memoryStore{random: rand.New(rand.NewPCG(1, 1)), values: map[string]string{}}
}

func (s *memoryStore) Execute(_ context.Context, request *wire.Request) *wire.Response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Namespace == "missing" {
		return &wire.Response{Failure: wire.NewFailure(wire.CodeNamespaceNotFound, "namespace=%q does not exist", request.Namespace)}
	}
	response := &wire.Response{}
	for _, operation := range request.Operations {
		result := &wire.Result{}
		if s.random.Float64() < s.refusalRatio || s.refusedValue != "" && s.refusedValue == string(operation.Value) {
			result.Code = wire.CodeOverloaded
		} else if operation.Type == wire.OpPut {
			s.values[request.Namespace+"/"+string(operation.PartitionKey)] = string(operation.Value)
		}
		response.Results = append(response.Results, result)
	}
	return response
}

func (s *memoryStore) importInput(input io.Reader, options ImportOptions) (ImportResult, error) {
	options.DefaultNamespace = "default"
	return Import(context.Background(), s, input, options, &backup.Progress{})
}

func formatLine(partitionKey, value any) string {
	return fmt.Sprintf(`{"partition_key": "%v", "sort_key": "", "value_text": "%v"}`, partitionKey, value)
}

// formatLines returns the lines from first to last, each with its number as the value.
func formatLines(first, last, keyCount int) string {
	var text strings.Builder
	for number := first; number <= last; number++ {
		text.WriteString(formatLine(number%keyCount, number) + "\n")
	}
	return text.String()
}

func TestLineRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
		row := &wire.BackupRow{
			PartitionKey: append(key.Draw(t, "partition_key"), 'p'), SortKey: key.Draw(t, "sort_key"), Value: key.Draw(t, "value"),
			Version:     math.MaxUint64,
			ExpiresAtMs: rapid.OneOf(rapid.Just(uint64(0)), rapid.Uint64Range(minExpiresAtMs, math.MaxInt64)).Draw(t, "expires_at_ms"),
		}
		text, parsed := appendLine(nil, "chat", row), &line{}
		if err := parsed.parse(text); err != nil || bytes.Count(text, []byte("\n")) != 1 || parsed.namespace != "chat" ||
			!bytes.Equal(parsed.put.PartitionKey, row.PartitionKey) || !bytes.Equal(parsed.put.SortKey, row.SortKey) || !bytes.Equal(parsed.put.Value, row.Value) ||
			parsed.put.Options.GetExpiresAtMs() != min(row.ExpiresAtMs, maxExpiresAtMs) {
			t.Fatalf("line %s parsed as %v, error=%v", text, parsed.put, err)
		}
	})
}

func TestInvalidLinesAreReportedByNumber(t *testing.T) {
	const key = `{"partition_key": "p", "sort_key": "s", `
	for text, expected := range map[string]string{
		`{"partition_key": "p"`:                 "invalid JSON",
		formatLine("p", 1) + formatLine("p", 2): "invalid JSON",
		formatLine("p", "\xff"):                 "invalid JSON",
		key + `"value": "", "value": ""}`:       "invalid JSON",
		"\xff\xfe{\x00":                         "UTF-16",
		"{\x00\"\x00":                           "UTF-16",
		"\x1f\x8b\x08\x00":                      "compressed",
		formatLine("p", "caf\xe9"):              "not UTF-8",
		"{}\r{}\r":                              "end with CR",
		"{":                                     "on one line",
		"[":                                     "on one line",
		key + `"value": "", "expires_at": 1900000000}`: "not a Unix time",
		`[1]`:                         "expected a JSON object",
		`null`:                        "partition_key or partition_key_base64 is missing",
		key + `"vaule": ""}`:          `field "vaule" is unknown`,
		key + `"value": "dark mode"}`: "use value_text",
		key + `"value": null}`:        "value is missing",
		key + `"value_text": 7}`:      "value_text is not a string",
		key + `"value": "", "sort_key_base64": ""}`:   "both set",
		key + `"value": "", "ttl": "0s"}`:             `ttl="0s"`,
		key + `"value": "", "expires_at": "monday"}`:  `expires_at="monday"`,
		key + `"value": "", "namespace": "missing"}`:  "namespace_not_found",
		formatLine("", 1):                             "partition_key is empty",
		formatLine(strings.Repeat("k", 1025), 1):      "partition_key is 1025 bytes",
		strings.Repeat("x", maxLineBytes) + " excess": "exceeds the limit",
	} {
		store := newMemoryStore()
		result, err := store.importInput(strings.NewReader(formatLine("before", 1)+"\n\n"+text+"\n"+formatLine("after", 1)), ImportOptions{})
		if !strings.HasPrefix(fmt.Sprint(err), "line 3: ") || !strings.Contains(err.Error(), expected) ||
			result != (ImportResult{ImportedCount: 1, InvalidCount: 1, NextLine: 3}) || len(store.values) != 1 || store.values["default/before"] == "" {
			t.Errorf("%.80q: error=%v, result=%+v, values=%v; expected %q at line 3", text, err, result, store.values, expected)
		}
	}
}

func TestTimesNeedAZone(t *testing.T) {
	expected := time.Date(2031, 1, 2, 15, 4, 5, 0, time.UTC)
	for _, text := range []string{"2031-01-02 15:04:05Z", "2031-01-02t15:04:05z", "2031-01-02T20:34:05+0530", "2031-01-02 14:04:05.000-01"} {
		if parsed, err := parseTime(text); err != nil || !parsed.Equal(expected) {
			t.Errorf("%q: time=%v and error=%v, expected %v", text, parsed, err, expected)
		}
	}
	if parsed, err := parseTime("2031-01-02 15:04:05"); err == nil {
		t.Errorf("a time without a zone is read as %v", parsed)
	}
}

func TestUnsetExpiryTimesAreInvalid(t *testing.T) {
	for _, expiresAt := range []string{
		"0001-01-01T00:00:00Z", "0000-01-01T00:00:00Z", "1601-01-01T00:00:00Z", "1899-12-30T00:00:00Z", "1969-12-31T16:00:00-08:00",
		"1970-01-01T00:00:00Z", "1970-01-01T01:00:00Z", time.UnixMilli(time.Now().Unix()).Format(time.RFC3339),
	} {
		for _, key := range []string{`"partition_key": "p", "sort_key": ""`, `"list_key": "p", "list_index": 0`} {
			store := newMemoryStore()
			input := fmt.Sprintf(`{%s, "value": "", "expires_at": %q}`, key, expiresAt)
			_, err := store.importInput(strings.NewReader(input), ImportOptions{DeletesExpired: true})
			if !strings.Contains(fmt.Sprint(err), "before the year 2000") || len(store.values) > 0 {
				t.Errorf("%s: error=%v, values=%v", input, err, store.values)
			}
		}
	}
}

func TestImportAcceptsCommonFileVariants(t *testing.T) {
	const mark = "\xef\xbb\xbf"
	for input, expectedCount := range map[string]int{
		"": 0, mark: 0, "\r\n \t\n": 0,
		mark + formatLine("a", 1) + "\r\n\r\n" + mark + formatLine("b", 2) + "\r\n" + formatLine("c", 3): 3,
	} {
		store := newMemoryStore()
		result, err := store.importInput(iotest.OneByteReader(strings.NewReader(input)), ImportOptions{})
		if err != nil || int(result.ImportedCount) != expectedCount || len(store.values) != expectedCount {
			t.Errorf("%q: error=%v, result=%+v, values=%v", input, err, result, store.values)
		}
	}
}

func TestSkippingImportsEveryValidLineFromTheStartLine(t *testing.T) {
	store := newMemoryStore()
	var numbers []int64
	input := "skipped\n" + formatLine("a", 1) + "\nbad\n" + formatLines(4, 2*blockLineCount, math.MaxInt) + "bad"
	result, err := store.importInput(strings.NewReader(input), ImportOptions{StartLine: 3, ReportInvalid: func(invalid *LineError) { numbers = append(numbers, invalid.Number) }})
	if err != nil || !slices.Equal(numbers, []int64{3, 2*blockLineCount + 1}) || len(store.values) != 2*blockLineCount-3 || int(result.ImportedCount) != len(store.values) {
		t.Fatalf("error=%v, invalid lines=%v, result=%+v, value_count=%d", err, numbers, result, len(store.values))
	}
}

func TestLastLineOfAKeyWinsDespiteRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount, keyCount = 3 * blockLineCount, 1000
		store := newMemoryStore()
		store.refusalRatio = 0.3
		if _, err := store.importInput(strings.NewReader(formatLines(1, lineCount, keyCount)), ImportOptions{}); err != nil {
			t.Fatal(err)
		}
		for number := lineCount - keyCount + 1; number <= lineCount; number++ {
			if value := store.values[fmt.Sprint("default/", number%keyCount)]; value != fmt.Sprint(number) {
				t.Fatalf("key %d has the value of line %s, expected %d", number%keyCount, value, number)
			}
		}
	})
}

func TestFailedImportNamesTheLineToContinueFrom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		store.refusedValue = fmt.Sprint(blockLineCount + 100)
		result, err := store.importInput(strings.NewReader(formatLines(1, 3*blockLineCount, math.MaxInt)), ImportOptions{RetryTimeout: time.Minute})
		if !errors.Is(err, backup.ErrUnavailable) || result.NextLine != blockLineCount+1 {
			t.Fatalf("error=%v, result=%+v", err, result)
		}
		// The last line is cut short by the read error, so it must not be imported.
		input := io.MultiReader(strings.NewReader(formatLine("a", 1)+"\n"+formatLine("b", 2)), iotest.ErrReader(io.ErrClosedPipe))
		if result, err = store.importInput(input, ImportOptions{}); !errors.Is(err, io.ErrClosedPipe) || result.NextLine != 2 || store.values["default/b"] != "" {
			t.Fatalf("error=%v, result=%+v", err, result)
		}
	})
}
