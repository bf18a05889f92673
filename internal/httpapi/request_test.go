package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestRequestsBecomeOperations(t *testing.T) {
	type options = wire.OperationOptions
	for _, test := range []struct {
		line, body, header string
		expected           *wire.Operation
		response, tag      string
	}{
		{"GET /v1/kv/n/p/s", "", "", newOperation(wire.OpGet, "p", "s", nil), "7", `"42"`},
		{"HEAD /v1/kv/n/p/s", "", "", newOperation(wire.OpGet, "p", "s", nil), "", `"42"`},
		{"GET /v1/kv/n/p/", "", "", newOperation(wire.OpGet, "p", "", nil), "7", `"42"`},
		{"GET /v1/kv/n/../.", "", "", newOperation(wire.OpGet, "..", ".", nil), "7", `"42"`},
		{"GET /v1/kv/n/a%2Fb/%00%ff+%252F", "", "", newOperation(wire.OpGet, "a/b", "\x00\xff+%2F", nil), "7", `"42"`},
		{"GET /v1/kv/n/é%2F\"/s", "", "", newOperation(wire.OpGet, "é/\"", "s", nil), "7", `"42"`},
		{"GET http://gateway/v1/kv/n/a%2Fb/s", "", "", newOperation(wire.OpGet, "a/b", "s", nil), "7", `"42"`},
		{"PUT /v1/kv/n/p/s", "v", "Idempotency-Key: r", withPayload(newOperation(wire.OpPut, "p", "s", nil), "v", "r"), "", `"42"`},
		{"PUT /v1/kv/n/p/s?ttl=1ns", "", "", newOperation(wire.OpPut, "p", "s", &options{TtlMs: 1}), "", `"42"`},
		{"PUT /v1/kv/n/p/s", "", "If-None-Match: *", newOperation(wire.OpPut, "p", "s", &options{IfAbsent: true}), "", `"42"`},
		{"PUT /v1/kv/n/p/s", "", "If-Match: *", newOperation(wire.OpPut, "p", "s", &options{IfPresent: true}), "", `"42"`},
		{"DELETE /v1/kv/n/p/s", "", `If-Match: "9"`, newOperation(wire.OpDelete, "p", "s", &options{IfVersion: 9}), "", ""},
		{"POST /v1/kv/n/p/s?increment=-3&ttl=2s", "", "", newOperation(wire.OpIncrement, "p", "s", &options{Delta: -3, TtlMs: 2000}), "7", `"42"`},
		{"DELETE /v1/kv/n/p?all=true", "", "", newOperation(wire.OpDeleteRange, "p", "", nil), "", ""},
		{"DELETE /v1/kv/n/p?prefix=a;%00", "", "", newOperation(wire.OpDeleteRange, "p", "a;\x00", nil), "", ""},
		{"GET /v1/kv/n/p?limit=&prefix=&reverse=true&cursor=", "", "", newOperation(wire.OpScan, "p", "", &options{Limit: 100, Reverse: true}), `{"items":[]}`, ""},
		{"GET /v1/kv/n/p?limit=4294967297", "", "", newOperation(wire.OpScan, "p", "", &options{Limit: wire.MaxScanLimit}), `{"items":[]}`, ""},
		{"GET /v1/requests/n/a%2Fresolve", "", "", withPayload(newOperation(wire.OpLookup, "", "", nil), "", "a/resolve"), `{"outcome":"not_applied","final":false}`, ""},
		{"POST /v1/requests/n/r/resolve?partition_key=p", "", "", withPayload(newOperation(wire.OpResolve, "p", "", nil), "", "r"), `{"outcome":"not_applied","final":false}`, ""},
	} {
		t.Run(test.line, func(t *testing.T) {
			f := startFixture(t, Options{}, nil)
			actual := f.sendRequest(test.line, test.body, splitHeaders(test.header)...)
			requireBody(t, actual, test.response)
			if tag := actual.header.Get("ETag"); tag != test.tag {
				t.Errorf("ETag=%s, expected %s", tag, test.tag)
			}
			requireOperation(t, f.takeOnlyRequest().Operations[0], test.expected)
		})
	}
}

func splitHeaders(headers string) []string {
	return strings.FieldsFunc(headers, func(character rune) bool { return character == '\n' })
}

func TestInvalidRequestsAreNotExecuted(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	for _, test := range [][3]string{
		{"GET /v1/kv//p/s", "", "namespace"},
		{"GET /v1/kv/n//s", "", "partition_key"},
		{"PUT /v1/kv/n/p/a/b", "", `sort_key="a/b"`},
		{"PUT /v1/kv/n/p/s?ttl=0", "", `ttl="0"`},
		{"PUT /v1/kv/n/p/s?ttl=-1s", "", `ttl="-1s"`},
		{"PUT /v1/kv/n/p/s?ttl=30", "", `ttl="30"`},
		{"PUT /v1/kv/n/p/s?ttl=", "", `ttl=""`},
		{"PUT /v1/kv/n/p/s?ttl=1000000h", "", `ttl="1000000h"`},
		{"PUT /v1/kv/n/p/s?tll=1s", "", "tll=1s"},
		{"PUT /v1/kv/n/p/s?ttl=1s&ttl=2s", "", "ttl is repeated"},
		{"PUT /v1/kv/n/p/s?ttl=%zz", "", "ttl=%zz"},
		{"PUT /v1/kv/n/p/s?increment=1", "", "increment=1"},
		{"GET /v1/kv/n/p/s?timeout=60001ms", "", `timeout="60001ms"`},
		{"GET /v1/kv/n/p/s?timeout=0s", "", `timeout="0s"`},
		{"POST /v1/kv/n/p/s", "", "increment is missing"},
		{"POST /v1/kv/n/p/s?increment=9223372036854775808", "", `increment="9223372036854775808"`},
		{"DELETE /v1/kv/n/p", "", "prefix"},
		{"DELETE /v1/kv/n/p?prefix=", "", "prefix"},
		{"DELETE /v1/kv/n/p?all=false", "", "all=false"},
		{"DELETE /v1/kv/n/p?all=1", "", `all="1"`},
		{"DELETE /v1/kv/n/p?prefix=a&purge=true", "", "purge"},
		{"DELETE /v1/kv/n/p/s?purge=true", "", "purge"},
		{"DELETE /v1/kv/n/p?all=true&prefix=a", "", "contradicts"},
		{"DELETE /v1/kv/n/p/?all=true", "", "all=true"},
		{"DELETE /v1/kv/n/p?all=true", `If-Match: "1"`, "If-Match"},
		{"GET /v1/kv/n/p?limit=0", "", `limit="0"`},
		{"GET /v1/kv/n/p?reverse=yes", "", `reverse="yes"`},
		{"GET /v1/kv/n/p?cursor=AQAAAAA", "", `cursor="AQAAAAA"`},
		{"PUT /v1/kv/n/p/s", `If-Match: "0"`, `"0"`},
		{"PUT /v1/kv/n/p/s", `If-Match: ""`, "If-Match"},
		{"PUT /v1/kv/n/p/s", `If-Match: 5`, "If-Match: 5"},
		{"PUT /v1/kv/n/p/s", `If-Match: W/"5"`, `W/"5"`},
		{"PUT /v1/kv/n/p/s", `If-None-Match: "5"`, "If-None-Match"},
		{"PUT /v1/kv/n/p/s", "If-Match: \"5\"\nIf-None-Match: *", "contradicts"},
		{"PUT /v1/kv/n/p/s", "Idempotency-Key: a\nIdempotency-Key: b", "repeated"},
		{"PUT /v1/kv/n/p/s", "Idempotency-Key:", "empty"},
		{"PUT /v1/kv/n/p/s", "Content-Encoding: gzip", "gzip"},
		{"PUT /v1/kv/n/p/s", "Kvgate-Priority: high", "high"},
		{"PUT /v1/kv/n/p/s", "Kvgate-Tennant: a", "Kvgate-Tennant"},
		{"POST /v1/batch", "Idempotency-Key: a", "request_id"},
		{"GET /v1/requests/n/", "", "request_id"},
		{"POST /v1/requests/n/r/resolve", "", "partition_key"},
	} {
		f.requireRejection(f.sendRequest(test[0], "", splitHeaders(test[1])...), 400, "invalid_argument", test[2])
	}
	f.requireRejection(f.sendRequest("GET /v1/kv", ""), 404, "not_found", "path=")
	actual := f.sendRequest("PUT /v1/kv/n/p", "")
	f.requireRejection(actual, 405, "method_not_allowed", "PUT")
	if allow := actual.header.Get("Allow"); allow != "GET, HEAD, POST, DELETE" {
		t.Errorf("Allow=%q", allow)
	}
}

func TestRequestMetadataReachesTheExecutor(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	actual := f.sendRequest("GET /v1/kv/a%20b/p/s?timeout=60s", "", "kvgate-tenant: chat", "Kvgate-Action-ID: x", "Kvgate-Priority: -2")
	request := f.takeOnlyRequest()
	if request.Namespace != "a b" || request.Timeout() != time.Minute || request.Tenant != "chat" || request.ActionId == 0 || request.Priority != -2 {
		t.Errorf("executed %v", request)
	}
	if actual.header.Get("Content-Type") != "application/octet-stream" || actual.header.Get("X-Content-Type-Options") != "nosniff" {
		t.Errorf("headers=%v", actual.header)
	}
}

func TestConditionalGet(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	for header, expected := range map[string]int{
		`If-None-Match: "1", W/"42"`: 304, `If-None-Match: "142"`: 200, `If-Match: "42"`: 200, `If-Match: "41"`: 412,
	} {
		if actual := f.sendRequest("GET /v1/kv/n/p/s", "", header); actual.status != expected {
			t.Errorf("%s: status=%d, expected %d", header, actual.status, expected)
		}
	}
}

func TestCodesMapToStatuses(t *testing.T) {
	for code, status := range map[wire.Code]int{
		wire.CodeInvalidArgument: 400, wire.CodeUnauthenticated: 401, wire.CodePermissionDenied: 403, wire.CodeNotFound: 404,
		wire.CodeNamespaceNotFound: 404, wire.CodeRequestFenced: 409, wire.CodeNotAnInteger: 409, wire.CodeIntegerOverflow: 409,
		wire.CodeRequestIDExpired: 410, wire.CodeResultExpired: 410,
		wire.CodeConditionFailed: 412, wire.CodeTooLarge: 413, wire.CodeRequestIDConflict: 422,
		wire.CodeOverloaded: 429, wire.CodeUnavailable: 503, wire.CodeOutcomeUnknown: 504,
	} {
		f := startFixture(t, Options{}, respondWith(wire.NewRefusal(code, 1001*time.Millisecond, "cause")))
		actual := f.sendRequest("PUT /v1/kv/n/p/s", "")
		decoded := requireProblem(t, actual, status, code.Name(), "cause")
		if hint := actual.header.Get("Retry-After") + "/" + actual.header.Get("Retry-After-Ms"); (hint == "2/1001") != code.IsRefusal() {
			t.Errorf("code=%s has retry hint %q", code, hint)
		}
		f.takeOnlyRequest()
		if status == http.StatusGatewayTimeout && (decoded.RequestID == nil || *decoded.RequestID != generatedRequestID) {
			t.Errorf("body=%s, expected request_id=%s", actual.body, generatedRequestID)
		}
	}
}

func TestLookupReturnsTheOriginalResult(t *testing.T) {
	f := startFixture(t, Options{}, respondWith(&wire.Result{Detail: &wire.ResultDetail{Outcome: &wire.RequestOutcome{
		Applied: true, Final: true, OperationType: wire.OpIncrement, Result: &wire.Result{Value: []byte("5"), Version: 9},
	}}}))
	requireBody(t, f.sendRequest("GET /v1/requests/n/r", ""),
		`{"outcome":"applied","final":true,"op":"increment","result":{"status":200,"value":"NQ==","version":"9"}}`)
}
