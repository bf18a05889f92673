package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

const validGet = `{"op":"get","partition_key":"p","sort_key":"s"}`

func TestBatchDecodesEveryOperation(t *testing.T) {
	type options = wire.OperationOptions
	f := startFixture(t, Options{}, respondWith(&wire.Result{Version: 3, Detail: &wire.ResultDetail{Results: []*wire.Result{{Version: 4}}}}))
	requireBody(t, f.sendBatch(
		`{"op":"get","partition_key_base64":"/w==","sort_key":"\u0000\ud83d\ude00","value":null}`,
		`{"value":"\/w==","op":"put","partition_key":"p","sort_key":"","ttl":"1500us","if_version":"18446744073709551615","request_id":"r"}`,
		`{"op":"delete","partition_key":"p","sort_key":"s","if_present":true}`,
		`{"op":"increment","partition_key":"p","sort_key":"s","delta":-9223372036854775808,"if_absent":true}`,
		`{"op":"scan","partition_key":"p","prefix_base64":"AA==","limit":5,"reverse":true}`,
		`{"op":"delete_range","partition_key":"p","all":true}`,
		`{"op":"atomic","partition_key":"p","operations":[{"op":"put","sort_key":"s","value":"dg=="}]}`,
	), `{"results":[{"status":200,"value":"","version":"3"},{"status":200,"version":"3"},{"status":200},{"status":200,"value":"","version":"3"},`+
		`{"status":200,"items":[]},{"status":200},{"status":200,"results":[{"status":200,"version":"4"}]}]}`)
	operations := f.takeOnlyRequest().Operations
	for index, expected := range []*wire.Operation{
		newOperation(wire.OpGet, "\xff", "\x00😀", nil),
		withPayload(newOperation(wire.OpPut, "p", "", &options{TtlMs: 2, IfVersion: 1<<64 - 1}), "\xff", "r"),
		newOperation(wire.OpDelete, "p", "s", &options{IfPresent: true}),
		newOperation(wire.OpIncrement, "p", "s", &options{Delta: -1 << 63, IfAbsent: true}),
		newOperation(wire.OpScan, "p", "\x00", &options{Limit: 5, Reverse: true}),
		newOperation(wire.OpDeleteRange, "p", "", nil),
		newOperation(wire.OpAtomicBatch, "p", "", &options{Operations: []*wire.Operation{withPayload(newOperation(wire.OpPut, "", "s", nil), "v", "")}}),
	} {
		requireOperation(t, operations[index], expected)
	}
}

func TestOneInvalidOperationRejectsTheBatch(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	const put = `{"op":"put","partition_key":"p","sort_key":"s","value":""`
	for operation, detailPart := range map[string]string{
		`{"partition_key":"p"}`: "operations[1]: op is missing",
		`{"op":"GET"}`:          `op="GET"`,
		`7`:                     "expected an object",
		`{"op":"put","partition_key":"p","sort_key":"s"}`:                                                  "value is missing",
		`{"op":"get","partition_key":"","sort_key":"s"}`:                                                   "partition_key is empty",
		`{"op":"get","partition_key":"\ud800","sort_key":"s"}`:                                             "partition_key",
		"{\"op\":\"get\",\"partition_key\":\"\xff\"}":                                                      "partition_key",
		`{"op":"put","partition_key":"p","sort_key":"s","value":"a"}`:                                      `value="a"`,
		`{"op":"increment","partition_key":"p","delta":1.5}`:                                               `delta="1.5"`,
		`{"op":"delete_range","partition_key":"p","prefix":"a","purge":true}`:                              "purge",
		`{"op":"atomic","partition_key":"p","operations":[{"op":"delete_range","all":true,"purge":true}]}`: "purge",
		`{"op":"delete_range","partition_key":"p","prefix":""}`:                                            "prefix",
		`{"op":"scan","partition_key":"p","cursor":"x"}`:                                                   `cursor="x"`,
		`{"op":"atomic","partition_key":"p","operations":[]}`:                                              "no operations",
		`{"op":"atomic","operations":[{"op":"atomic","operations":[]}`:                                     "inside an atomic",
		`{"op":"atomic","operations":[` + put + `}]}`:                                                      "partition_key is not valid",
		put + `,"TTL":"1s"}`:                        `"TTL" is unknown`,
		put + `,"value_base64":""}`:                 `"value_base64" is unknown`,
		put + `,"value":""}`:                        "duplicate",
		put + `,"sort_key_base64":""}`:              "both set",
		put + `,"ttl":"0s"}`:                        `ttl="0s"`,
		put + `,"ttl":30}`:                          `ttl="30"`,
		put + `,"if_version":"0"}`:                  `if_version="0"`,
		put + `,"if_version":null}`:                 "if_version",
		put + `,"if_absent":"true"}`:                "if_absent",
		put + `,"if_absent":true,"if_version":"1"}`: "contradicts",
		put + `,"request_id":""}`:                   "request_id",
		put + `,"limit":1}`:                         "limit is not valid",
	} {
		f.requireRejection(f.sendBatch(put+"}", operation), 400, "invalid_argument", detailPart)
	}
	for body, detailPart := range map[string]string{
		``:                                  "not valid JSON",
		`[]`:                                "expected an object",
		`{"namespace":"n"}`:                 "operations is missing",
		`{"operations":[` + validGet + `]}`: "namespace",
		`{"namespace":"n","operations":[` + validGet + `]`:          "not valid JSON",
		`{"namespace":"n","operations":[` + validGet + `]}{}`:       "after the end",
		`{"namespace":"n","operations":[` + validGet + `],"ttl":1}`: `"ttl" is unknown`,
		`{"namespace":"n","operations":` + strings.Repeat("[", 1e5): "expected an object",
	} {
		f.requireRejection(f.sendRequest("POST /v1/batch", body), 400, "invalid_argument", detailPart)
	}
}

func TestBatchOperationLimit(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	operations := slices.Repeat([]string{validGet}, wire.MaxBatchOperations-2)
	operations = append(operations, `{"op":"atomic","partition_key":"p","operations":[{"op":"delete","sort_key":"a"},{"op":"delete","sort_key":"b"}]}`)
	if actual := f.sendBatch(operations...); actual.status != 200 || len(f.takeRequests()) != 1 {
		t.Fatalf("got %d %.200s for a batch at the limit", actual.status, actual.body)
	}
	// The syntax error is never reached.
	f.requireRejection(f.sendBatch(append(operations, validGet, "?")...), 413, "too_large", "10001")
}

func TestBatchSizeLimitCountsDecodedBytes(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	value := base64.StdEncoding.EncodeToString(make([]byte, wire.MaxBatchBytes/4-2))
	operations := slices.Repeat([]string{`{"op":"put","partition_key":"p","sort_key":"s","value":"` + value + `"}`}, 4)
	if actual := f.sendBatch(operations...); actual.status != 200 {
		t.Fatalf("got %d %s for a batch at the limit", actual.status, actual.body)
	}
	if failure := wire.ValidateRequest(f.takeOnlyRequest()); failure != nil {
		t.Fatalf("the executor got an invalid request: %v", failure)
	}
	f.requireRejection(f.sendBatch(append(operations, validGet)...), 413, "too_large", "16777217")
}

func TestBatchFailure(t *testing.T) {
	startFailing := func(code wire.Code) *fixture {
		return startFixture(t, Options{}, func(*wire.Request) *wire.Response { return &wire.Response{Failure: wire.NewFailure(code, "cause")} })
	}
	const write = `{"op":"delete","partition_key":"p","sort_key":"s","request_id_base64":"/w=="}`
	requireProblem(t, startFailing(wire.CodeOverloaded).sendBatch(validGet, write), 429, "overloaded", "cause")
	const timeout = `{"status":504,"error":{"title":"Gateway Timeout","status":504,"code":`
	requireBody(t, startFailing(wire.CodeDeadlineExceeded).sendBatch(validGet, write), `{"results":[`+
		timeout+`"deadline_exceeded","detail":"cause"}},`+timeout+`"outcome_unknown","detail":"cause","request_id_base64":"/w=="}}]}`)
}

func TestLargeBatchResponseIsComplete(t *testing.T) {
	value := bytes.Repeat([]byte{1, 2, 3, 4}, 2*jsonFlushBytes)
	f := startFixture(t, Options{Limiter: newSmallLimiter()}, respondWith(&wire.Result{Value: value, Version: 1}))
	var decoded struct{ Results []struct{ Value []byte } }
	if err := json.Unmarshal([]byte(f.sendBatch(validGet, validGet).body), &decoded); err != nil || len(decoded.Results) != 2 || !bytes.Equal(decoded.Results[1].Value, value) {
		t.Fatalf("got %d results, err=%v", len(decoded.Results), err)
	}
}

func TestChargingReaderStopsAtItsLimit(t *testing.T) {
	for sizeBytes, isAccepted := range map[int]bool{100: true, 101: false} {
		reader := &chargingReader{source: bytes.NewReader(make([]byte, sizeBytes)), upload: &transfer{}, limitBytes: 100}
		if _, err := io.ReadAll(reader); (err == nil) != isAccepted || !isAccepted && reader.problem.Status != 413 {
			t.Errorf("size=%d: err=%v, problem=%v", sizeBytes, err, reader.problem)
		}
	}
}

func FuzzDecodeBatch(f *testing.F) {
	for _, operation := range []string{validGet, `{"op":"atomic","partition_key":"p","operations":[{"op":"increment","sort_key":"","delta":1,"ttl":"1s"}]}`} {
		f.Add(fmt.Appendf(nil, `{"namespace":"n","operations":[%s]}`, operation))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, operations, problem := decodeBatch(bytes.NewReader(body))
		if problem != nil {
			return
		}
		if !json.Valid(body) {
			t.Fatalf("accepted invalid JSON %q", body)
		}
		for _, operation := range operations {
			if failure := wire.ValidateOperation(operation); failure != nil {
				t.Fatalf("accepted %v: %v", operation, failure)
			}
		}
	})
}
