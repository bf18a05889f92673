package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a server on an in-memory network whose executor records requests.
type fixture struct {
	t       *testing.T
	server  *Server
	host    *simnet.Host
	respond func(*wire.Request) *wire.Response

	mutex    sync.Mutex
	requests []*wire.Request
}

const serverAddress = "gateway:80"

// startFixture starts a server. A nil respond answers every operation with value "7" and version 42.
func startFixture(t *testing.T, options Options, respond func(*wire.Request) *wire.Response) *fixture {
	t.Helper()
	return startFixtureWithCosts(t, options, simnet.Costs{}, respond)
}

// startFixtureWithCosts gives the server a modelled CPU, unless costs is zero.
func startFixtureWithCosts(t *testing.T, options Options, costs simnet.Costs, respond func(*wire.Request) *wire.Response) *fixture {
	t.Helper()
	if respond == nil {
		respond = respondWith(&wire.Result{Value: []byte("7"), Version: 42})
	}
	network := simnet.New(1)
	var stack simnet.Stack = network.Host("gateway")
	if costs != (simnet.Costs{}) {
		processor := simnet.NewProcessor(stack, costs, 1)
		stack, options.WaitForIdle = processor, processor.WaitForIdle
	}
	listener, err := stack.Listen(serverAddress)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, host: network.Host("client"), respond: respond}
	f.server = NewServer(f, options)
	go func() { _ = f.server.Serve(listener) }()
	t.Cleanup(func() { _ = f.server.Close() })
	return f
}

func respondWith(result *wire.Result) func(*wire.Request) *wire.Response {
	return func(request *wire.Request) *wire.Response {
		response := &wire.Response{}
		for range request.Operations {
			response.Results = append(response.Results, result)
		}
		return response
	}
}

// generatedRequestID is what the executor gives a write without a request ID.
const generatedRequestID = "generated"

func (f *fixture) Execute(_ context.Context, request *wire.Request) *wire.Response {
	f.mutex.Lock()
	f.requests = append(f.requests, proto.CloneOf(request))
	f.mutex.Unlock()
	for _, operation := range request.Operations {
		if operation.IsWrite() && len(operation.RequestId) == 0 {
			operation.RequestId = []byte(generatedRequestID)
		}
	}
	return f.respond(request)
}

func (f *fixture) takeRequests() []*wire.Request {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	requests := f.requests
	f.requests = nil
	return requests
}

func (f *fixture) takeOnlyRequest() *wire.Request {
	f.t.Helper()
	requests := f.takeRequests()
	if len(requests) != 1 {
		f.t.Fatalf("executed %d requests, expected 1", len(requests))
	}
	return requests[0]
}

// rawConnection sends requests byte for byte; http.Client would normalize them.
type rawConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

type reply struct {
	status      int
	header      http.Header
	body        string
	isLastReply bool
}

func (f *fixture) dialServer() *rawConnection {
	f.t.Helper()
	connection, err := f.host.Dial(context.Background(), serverAddress)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = connection.Close() })
	return &rawConnection{Conn: connection, t: f.t, reader: bufio.NewReader(connection)}
}

func formatHead(requestLine string, contentLength int, headers ...string) string {
	if contentLength >= 0 {
		headers = append(headers, fmt.Sprintf("Content-Length: %d", contentLength))
	}
	return requestLine + " HTTP/1.1\r\nHost: gateway\r\n" + strings.Join(headers, "\r\n") + "\r\n\r\n"
}

func (c *rawConnection) writeText(text string) {
	c.t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Fatal(err)
	}
}

func (c *rawConnection) readReply(method string) reply {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	return reply{status: response.StatusCode, header: response.Header, body: string(body), isLastReply: response.Close}
}

// sendRequest writes the whole request before it reads, as simple clients do.
func (c *rawConnection) sendRequest(requestLine, body string, headers ...string) reply {
	c.t.Helper()
	c.writeText(formatHead(requestLine, len(body), headers...) + body)
	return c.readReply(strings.Fields(requestLine)[0])
}

func (f *fixture) sendRequest(requestLine, body string, headers ...string) reply {
	f.t.Helper()
	connection := f.dialServer()
	defer connection.Close()
	return connection.sendRequest(requestLine, body, headers...)
}

func (f *fixture) sendBatch(operations ...string) reply {
	f.t.Helper()
	return f.sendRequest("POST /v1/batch", `{"namespace":"n","operations":[`+strings.Join(operations, ",")+`]}`)
}

func requireBody(t *testing.T, actual reply, expected string) {
	t.Helper()
	if actual.status != http.StatusOK || strings.TrimSpace(actual.body) != expected {
		t.Fatalf("got %d %.500s, expected 200 %s", actual.status, actual.body, expected)
	}
}

type problemJSON struct {
	Status          int
	Code, Detail    string
	RetryAfterMs    int64   `json:"retry_after_ms"`
	RequestID       *string `json:"request_id"`
	RequestIDBase64 []byte  `json:"request_id_base64"`
}

func requireProblem(t *testing.T, actual reply, status int, code, detailPart string) problemJSON {
	t.Helper()
	var decoded problemJSON
	if err := json.Unmarshal([]byte(actual.body), &decoded); err != nil || actual.status != status || decoded.Status != status ||
		decoded.Code != code || !strings.Contains(decoded.Detail, detailPart) || actual.header.Get("Content-Type") != "application/problem+json" {
		t.Fatalf("got %d %.500s, expected %d with code=%s and %q in detail", actual.status, actual.body, status, code, detailPart)
	}
	return decoded
}

// requireRejection also checks that nothing reached the executor.
func (f *fixture) requireRejection(actual reply, status int, code, detailPart string) {
	f.t.Helper()
	requireProblem(f.t, actual, status, code, detailPart)
	if requests := f.takeRequests(); len(requests) > 0 {
		f.t.Fatalf("a request rejected with %q was executed", detailPart)
	}
}

func requireOperation(t *testing.T, actual, expected *wire.Operation) {
	t.Helper()
	if !proto.Equal(actual, expected) {
		t.Fatalf("executed %v, expected %v", actual, expected)
	}
}

func newOperation(operationType wire.OperationType, partitionKey, sortKey string, options *wire.OperationOptions) *wire.Operation {
	return &wire.Operation{Type: operationType, PartitionKey: []byte(partitionKey), SortKey: []byte(sortKey), Options: options}
}

func withPayload(operation *wire.Operation, value, requestID string) *wire.Operation {
	operation.Value = []byte(value)
	if requestID != "" {
		operation.RequestId = []byte(requestID)
	}
	return operation
}
