package httpapi

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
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
		time.Sleep(time.Second) // net/http waits for 500 ms before it closes such a connection.
	})
}

func TestValueThatLooksLikeARejectionIsUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// At one of these offsets a write to the connection starts with the status line.
		const rejection = "HTTP/1.1 431 "
		for offset := range len(rejection) {
			value := strings.Repeat("x", offset) + strings.Repeat(rejection, 1000) + "x"
			f := startFixture(t, Options{}, respondWith(&wire.Result{Value: []byte(value), Version: 1}))
			requireBody(t, f.sendRequest("GET /v1/kv/n/p/s", ""), value)
		}
	})
}
