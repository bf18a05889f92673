package httpapi

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const testScanLine = "GET /v1/kv/n/p"

// respondWithLargePage gives scans a page that is streamed, and gets the value "7".
var respondWithLargePage = respondWith(&wire.Result{Value: []byte("7"), Version: 1, Detail: &wire.ResultDetail{
	Items: []*wire.Item{{SortKey: []byte("s"), Value: make([]byte, 3*jsonFlushBytes), Version: 1}},
}})

func TestResponsesWithoutABodyKeepTheConnectionInStep(t *testing.T) {
	connection := startFixture(t, Options{}, respondWithLargePage).dialServer()
	for _, requestLine := range []string{"HEAD /v1/kv/n/p/s", "HEAD /v1/kv/n/p", "HEAD /v1/unknown"} {
		connection.sendRequest(requestLine, "")
		requireBody(t, connection.sendRequest(testGetLine, ""), "7")
	}
	if actual := connection.sendRequest(testGetLine, "", `If-None-Match: "1"`); actual.status != 304 || actual.header.Get("Date") == "" {
		t.Errorf("got %d with headers %v, expected 304 with a Date", actual.status, actual.header)
	}
	// A get ignores its body, and some clients add a line break to one.
	connection.writeText(formatHead(testGetLine, 4) + "body\r\n")
	requireBody(t, connection.readReply("GET"), "7")
	requireBody(t, connection.sendRequest(testGetLine, ""), "7")
}

func TestHTTP10(t *testing.T) {
	f := startFixture(t, Options{}, respondWithLargePage)
	sendRequest := func(connection *rawConnection, requestLine, headers string) reply {
		connection.writeText(requestLine + " HTTP/1.0\r\n" + headers + "\r\n")
		return connection.readReply("GET")
	}
	if actual := sendRequest(f.dialServer(), testGetLine, ""); actual.body != "7" || !actual.isLastReply {
		t.Errorf("got %+v, expected a last reply with 7", actual)
	}
	connection := f.dialServer()
	if actual := sendRequest(connection, testGetLine, "Connection: keep-alive\r\n"); actual.header.Get("Connection") != "keep-alive" {
		t.Errorf("got %+v, expected Connection: keep-alive", actual)
	}
	// Without chunks, the end of the connection ends a streamed body.
	expected := strings.TrimSpace(f.sendRequest(testScanLine, "").body)
	requireBody(t, sendRequest(connection, testScanLine, "Connection: keep-alive\r\n"), expected)
}

func TestClientThatAwaitsContinueGetsIt(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	connection := f.dialServer()
	connection.writeText(formatHead(putLine, 5, "Expect: 100-continue"))
	if actual := connection.readReply("PUT"); actual.status != http.StatusContinue {
		t.Fatalf("status=%d, expected 100", actual.status)
	}
	connection.writeText("value")
	if actual := connection.readReply("PUT"); actual.isLastReply || string(f.takeOnlyRequest().Operations[0].Value) != "value" {
		t.Errorf("got %+v, expected an executed put on an open connection", actual)
	}
}

func TestShutdownFinishesRequestsAndClosesIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
			time.Sleep(time.Second)
			return respondWith(&wire.Result{Version: 1})(request)
		})
		idle, executing, late := f.dialServer(), f.dialServer(), f.dialServer()
		f.dialServer()
		requireBody(t, idle.sendRequest(putLine, ""), "")
		executing.writeText(formatHead(putLine, 0))
		synctest.Wait()
		time.AfterFunc(time.Millisecond, func() { late.writeText(formatHead(putLine, 0)) })
		requireMaxDuration(t, "the shutdown", discardTimeout, func() {
			if err := f.server.Shutdown(t.Context()); err != nil {
				t.Fatal(err)
			}
		})
		for _, connection := range []*rawConnection{executing, late} {
			if actual := connection.readReply("PUT"); actual.status != http.StatusOK || !actual.isLastReply {
				t.Errorf("got %+v, expected a last reply with status 200", actual)
			}
		}
	})
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
		if request.Tenant == "heavy" {
			panic("planted")
		}
		return respondWithLargePage(request)
	})
	connection := f.dialServer()
	connection.writeText(formatHead(testGetLine, 0, heavyHeader))
	if output, _ := io.ReadAll(connection); len(output) > 0 {
		t.Errorf("got %q, expected no response", output)
	}
	requireBody(t, f.sendRequest(testGetLine, ""), "7")
}

// Whatever a client sends, the server answers with well-formed responses and ends the connection.
func FuzzConnection(f *testing.F) {
	f.Add(formatHead(putLine, 1) + "v" + formatHead(testScanLine, 0))
	f.Add(formatHead(putLine, -1, "Transfer-Encoding: chunked", "Expect: 100-continue") + "1\r\nv\r\n0\r\nA: b\r\n\r\n")
	f.Add(testScanLine + " HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		if strings.Contains(input, http.MethodHead) {
			t.Skip("the length of a response depends on its request")
		}
		synctest.Test(t, func(t *testing.T) {
			connection := startFixture(t, Options{}, respondWithLargePage).dialServer()
			_, _ = io.WriteString(connection, input) // The server may close the connection first.
			output, _ := io.ReadAll(connection)
			connection.reader = bufio.NewReader(strings.NewReader(string(output)))
			for _, err := connection.reader.Peek(1); err == nil; _, err = connection.reader.Peek(1) {
				connection.readReply(http.MethodGet)
			}
		})
	})
}
