package integration

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"

	"github.com/kiwave/kvgate/internal/httpapi"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	keyURL       = "/v1/kv/default/p/s"
	expiredID    = "01ARZ3NDEKTSV4RRFFQ69G5FAV"
	batchPrefix  = `{"namespace": "default", "operations": `
	expectedList = "expected one of "
)

// apiChecker validates exchanges against the description, and records what they have covered.
type apiChecker struct {
	t           *testing.T
	description *openapi3.T
	router      routers.Router
	// covered has "operationId status" and each error code.
	covered map[string]bool
}

type apiResponse struct {
	status       int
	header       http.Header
	body         []byte
	Code, Detail string
}

func sendAPIRequest(t *testing.T, request *http.Request) apiResponse {
	t.Helper()
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	received := apiResponse{status: response.StatusCode, header: response.Header}
	received.body, err = io.ReadAll(response.Body)
	requireNoError(t, err)
	if response.Header.Get("Content-Type") == "application/problem+json" && request.Method != http.MethodHead {
		requireNoError(t, json.Unmarshal(received.body, &received))
	}
	return received
}

// newAPIRequest takes headers as alternating names and values.
func newAPIRequest(t *testing.T, method, url, body string, headers ...string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", map[string]string{http.MethodPut: "application/octet-stream", http.MethodPost: "application/json"}[method])
	if method == http.MethodPost && request.URL.Query().Has("prefix") {
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return request
}

// checkExchange requires status, a described response, and a described request unless the server rejects it as invalid.
func (c *apiChecker) checkExchange(status int, request *http.Request) {
	c.t.Helper()
	route, pathParameters, err := c.router.FindRoute(request)
	requireNoError(c.t, err)
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: pathParameters, Route: route, Options: &openapi3filter.Options{
		IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc,
	}}
	if status != http.StatusBadRequest && status != http.StatusRequestTimeout {
		requireNoError(c.t, openapi3filter.ValidateRequest(c.t.Context(), input))
	}
	response := sendAPIRequest(c.t, request)
	err = openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.status, Header: response.header, Body: io.NopCloser(bytes.NewReader(response.body)), Options: input.Options,
	})
	if response.status != status || err != nil {
		c.t.Fatalf("%s %.200s: got %d %.500s, expected %d; validation error: %v", request.Method, request.URL, response.status, response.body, status, err)
	}
	c.covered[fmt.Sprint(route.Operation.OperationID, " ", status)], c.covered[response.Code] = true, true
}

// apiCall is a request that succeeds in the order of apiCalls.
type apiCall struct{ method, path, body string }

var apiCalls = []apiCall{
	{"PUT", keyURL + "?ttl=1h&timeout=30s", "1"},
	{"POST", keyURL + "?increment=-5&ttl=1h30m&minimum=-100", ""},
	{"PATCH", keyURL + "?ttl=2h", ""},
	{"GET", keyURL + "?", ""},
	{"POST", "/v1/kv/default/p?prefix=log&ttl=1h", "text"},
	{"POST", "/v1/batch?", batchPrefix + `[
		{"op": "put", "partition_key": "p", "sort_key_base64": "/w==", "value": "", "ttl": "1h", "if_absent": true, "request_id": "put"},
		{"op": "get", "partition_key_base64": "cA==", "sort_key": "s"}, {"op": "get", "partition_key": "p", "sort_key": "absent"},
		{"op": "delete", "partition_key": "q", "sort_key": "", "if_version": "7"}, {"op": "delete", "partition_key": "q", "sort_key": "", "if_present": true},
		{"op": "scan", "partition_key": "p", "limit": 1, "reverse": true, "prefix_base64": "", "cursor": "", "start": "a", "end_base64": ""},
		{"op": "atomic", "partition_key": "q", "operations": [{"op": "set_ttl", "sort_key": "absent", "ttl": "1h"}]},
		{"op": "atomic", "partition_key": "q", "request_id_base64": "YXRvbWlj", "operations": [
			{"op": "increment", "sort_key": "n", "delta": 1, "initial_ttl": "1h"}, {"op": "set_ttl", "sort_key": "n", "ttl": "2h"},
			{"op": "append", "prefix": "log", "value": ""}, {"op": "append", "prefix_base64": "/w==", "value": "", "ttl": "1h"},
			{"op": "check", "sort_key": "n", "if_present": true}, {"op": "increment", "sort_key": "n", "delta": -1, "minimum": 0},
			{"op": "delete_range", "prefix": "n"}, {"op": "delete_range", "all": true}]}]}`},
	{"GET", "/v1/kv/default/p?limit=1&reverse=true&prefix=", ""},
	{"GET", "/v1/kv/default?limit=1&prefix=&worker=1/1", ""},
	{"GET", "/v1/requests/default/atomic?partition_key=q", ""},
	{"POST", "/v1/requests/default/fenced/resolve?partition_key=p", ""},
	{"GET", "/v1/changes/default?worker=1/2&wait=1s", ""},
	{"DELETE", "/v1/kv/default/p/other?", ""},
	{"DELETE", "/v1/kv/default/p?prefix=other", ""},
}

// checkGateway covers every response that depends only on the request and the data.
func (c *apiChecker) checkGateway(base string) {
	check := func(status int, method, path, body string, headers ...string) {
		c.t.Helper()
		c.checkExchange(status, newAPIRequest(c.t, method, base+path, body, headers...))
	}
	for _, call := range apiCalls {
		check(200, call.method, call.path, call.body, "Kvgate-Tenant", "t", "Kvgate-Priority", "1", "Kvgate-Action-Id", "a", "Kvgate-Action-In-Progress", "true")
	}
	for _, call := range apiCalls {
		check(400, call.method, call.path+"&unknown=1", call.body)
		check(404, call.method, strings.Replace(call.path, "default", "missing", 1), strings.Replace(call.body, "default", "missing", 1))
		check(413, call.method, call.path, call.body, "Cookie", strings.Repeat("x", 64<<10))
		if call.method == http.MethodGet {
			check(200, "HEAD", call.path, "")
		} else if strings.HasPrefix(call.path, "/v1/kv/") {
			check(409, call.method, call.path, call.body, "Idempotency-Key", "fenced")
			check(410, call.method, call.path, call.body, "Idempotency-Key", expiredID)
			check(422, call.method, call.path, call.body, "Idempotency-Key", "put")
		}
		if strings.HasPrefix(call.path, "/v1/kv/default/p/") {
			check(412, call.method, call.path, call.body, "If-Match", `"999999"`)
		}
	}
	for _, method := range []string{"GET", "HEAD"} {
		check(304, method, keyURL, "", "If-None-Match", "*")
		check(200, method, "/v1/openapi.yaml", "")
	}
	check(404, "GET", "/v1/kv/default/p/absent", "")
	check(413, "GET", keyURL+strings.Repeat("k", 1<<20), "")
	check(200, "GET", "/v1/requests/default/unused", "")
	check(410, "GET", "/v1/requests/default/"+expiredID+"?partition_key=p", "")
	check(410, "POST", "/v1/requests/default/"+expiredID+"/resolve?partition_key=p", "")
	check(412, "POST", "/v1/kv/default/p?prefix=", "sorts before the key 0xff")
	check(409, "POST", "/v1/kv/default/p/%FF?increment=1", "")
	check(409, "POST", keyURL+"?increment=-9223372036854775808", "")
}

// failingExecutor fails each request with the code that its tenant names.
type failingExecutor struct{}

func (failingExecutor) Execute(_ context.Context, request *wire.Request) *wire.Response {
	return &wire.Response{Failure: wire.NewFailure(wire.Code(wire.Code_value[request.Tenant]), "injected")}
}

func (e failingExecutor) StartChangeRead(ctx, _ context.Context, request *wire.ReadChangesRequest, reply func(*wire.ReadChangesResponse)) {
	reply(&wire.ReadChangesResponse{Failure: e.Execute(ctx, request.Header).Failure})
}

// checkFailures covers the responses that depend on the state of a cluster, with the gateway's HTTP
// server in front of an executor that produces them.
func (c *apiChecker) checkFailures() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	options := httpapi.Options{TransferTimeout: time.Second, Changes: failingExecutor{}}
	server, base := httpapi.NewServer(failingExecutor{}, options), "http://"+listener.Addr().String()
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	statuses := map[wire.Code]int{wire.CodeUnauthenticated: 401, wire.CodePermissionDenied: 403, wire.CodeOverloaded: 429,
		wire.CodeUnavailable: 503, wire.CodeNotLeader: 503, wire.CodeDeadlineExceeded: 504, wire.CodeOutcomeUnknown: 504}
	for _, call := range apiCalls {
		for code, status := range statuses {
			if status == 504 && strings.HasPrefix(call.path, "/v1/batch") {
				status = 200 // A batch reports a timeout per operation.
			}
			c.checkExchange(status, newAPIRequest(c.t, call.method, base+call.path, call.body, "Kvgate-Tenant", code.String()))
		}
		if call.body != "" {
			request := newAPIRequest(c.t, call.method, base+call.path, "")
			stalled, writer := io.Pipe()
			request.Body, request.ContentLength = stalled, -1
			c.checkExchange(408, request)
			_ = writer.Close()
		}
	}
	for code, status := range map[wire.Code]int{wire.CodeFeedDisabled: 409, wire.CodeCursorExpired: 410, wire.CodeCursorInvalid: 410} {
		c.checkExchange(status, newAPIRequest(c.t, "GET", base+"/v1/changes/default", "", "Kvgate-Tenant", code.String()))
	}
	// A code that is added to the protocol must be added to the description.
	for value, name := range wire.Code_name {
		if value != int32(wire.CodeOK) {
			c.covered[sendAPIRequest(c.t, newAPIRequest(c.t, "GET", base+keyURL, "", "Kvgate-Tenant", name)).Code] = true
		}
	}
}

// checkRoutes compares the description with the paths, methods and query parameters that the server's errors list.
func (c *apiChecker) checkRoutes(base string) {
	_, paths, _ := strings.Cut(sendAPIRequest(c.t, newAPIRequest(c.t, "GET", base+"/v1/unknown", "")).Detail, expectedList)
	c.requireSameSet("paths", strings.Split(paths, ", "), slices.Collect(maps.Keys(c.description.Paths.Map())))
	for template, item := range c.description.Paths.Map() {
		url := base + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(template, "x")
		refusal := sendAPIRequest(c.t, newAPIRequest(c.t, "TRACE", url, ""))
		c.covered[refusal.Code] = true
		c.requireSameSet("methods of "+template, strings.Split(refusal.header.Get("Allow"), ", "), slices.Collect(maps.Keys(item.Operations())))
		for method, operation := range item.Operations() {
			var described []string
			for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
				if parameter.Value.In == openapi3.ParameterInQuery {
					described = append(described, parameter.Value.Name)
				}
			}
			request := newAPIRequest(c.t, strings.Replace(method, "HEAD", "GET", 1), url+"?unknown=1", "")
			_, accepted, _ := strings.Cut(sendAPIRequest(c.t, request).Detail, expectedList)
			c.requireSameSet("query parameters of "+operation.OperationID, strings.Split(accepted, ", "), described)
		}
	}
}

func (c *apiChecker) requireSameSet(name string, served, described []string) {
	c.t.Helper()
	slices.Sort(served)
	if slices.Sort(described); !slices.Equal(served, described) {
		c.t.Errorf("%s: the server has %q, the description has %q", name, served, described)
	}
}

func TestOpenAPIDescriptionMatchesTheServer(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{GatewayCount: 1, ShardCount: 2})
	nodes := cluster.Manifest().Nodes
	base := "http://" + nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })].HTTPAddress
	content, err := os.ReadFile("../../internal/httpapi/openapi.yaml")
	if requireNoError(t, err); !bytes.Equal(sendAPIRequest(t, newAPIRequest(t, "GET", base+"/v1/openapi.yaml", "")).body, content) {
		t.Fatal("the served description differs from the file")
	}
	c := &apiChecker{t: t, covered: map[string]bool{}}
	c.description, err = openapi3.NewLoader().LoadFromData(content)
	requireNoError(t, err)
	requireNoError(t, c.description.Validate(ctx))
	c.router, err = gorillamux.NewRouter(c.description)
	requireNoError(t, err)

	c.checkRoutes(base)
	(&transferCluster{Cluster: cluster, t: t, ctx: ctx}).runCommand("", "namespace", "enable-feed", "default")
	cursor, err := dialCluster(ctx, t, cluster).GetChangeCursor(ctx, "")
	requireNoError(t, err)
	c.checkGateway(base)
	c.checkExchange(200, newAPIRequest(t, "GET", base+"/v1/changes/default?cursor="+string(cursor), ""))
	c.checkFailures()
	var described []string
	for _, item := range c.description.Paths.Map() {
		for _, operation := range item.Operations() {
			for status := range operation.Responses.Map() {
				if status != "default" {
					described = append(described, operation.OperationID+" "+status)
				}
			}
		}
	}
	for _, code := range c.description.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum {
		described = append(described, code.(string))
	}
	delete(c.covered, "")
	c.requireSameSet("statuses and error codes", slices.Collect(maps.Keys(c.covered)), described)
}
