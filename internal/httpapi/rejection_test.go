package httpapi

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestUnparsableRequestsGetProblems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{}, nil)
		for _, keyBytes := range []int{2 << 10, 19 << 10, 21 << 10, 8 << 20} {
			// The earlier request shows that a reused connection is covered too.
			connection := f.dialServer()
			requireBody(t, connection.sendRequest("GET /v1/kv/n/p/s", ""), "7")
			f.takeRequests()
			f.requireRejection(connection.sendRequest("PUT /v1/kv/n/p/"+strings.Repeat("k", keyBytes), "value"), 413, "too_large", "limit")
			connection.Close()
		}
		f.requireRejection(f.sendRequest("GET /v1/kv/n/p/%zz", ""), 400, "invalid_argument", "not valid HTTP")
	})
}

// Each request is followed by a valid one, which must not be executed.
func TestAmbiguousRequestsEndTheirConnection(t *testing.T) {
	for head, status := range map[string]int{
		formatHead(putLine, -1, "Content-Length : 5"):            400,
		formatHead(putLine, 5, "Content-Length: 6"):              400,
		formatHead(putLine, -1, "Content-Length: +5"):            400,
		formatHead(putLine, -1, "Transfer-Encoding: gzip"):       400,
		formatHead(putLine, -1, "Transfer-Encoding: chunked"):    400,
		formatHead(putLine, 0, "Host: other"):                    400,
		formatHead(putLine, 0, "Expect: nothing"):                417,
		formatHead("PUT /v1/unknown", 5, "Expect: 100-continue"): 404,
		putLine + " HTTP/1.1\r\n\r\n":                            400,
		putLine + " HTTP/1.1\r\nHost: a b\r\n\r\n":               400,
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n":                       505,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Options{}, nil)
			connection := f.dialServer()
			connection.writeText(head + formatHead(putLine, 0))
			actual := connection.readReply("PUT")
			rest, _ := io.ReadAll(connection.reader)
			if actual.status != status || !actual.isLastReply || len(rest) > 0 || len(f.takeRequests()) > 0 {
				t.Errorf("%q got %d and then %q, expected only a last reply with status %d", head, actual.status, rest, status)
			}
		})
	}
}
