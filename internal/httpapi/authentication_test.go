package httpapi

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestTokenIsCheckedAgainAfterTheBody(t *testing.T) {
	const body = `{"namespace":"default","operations":[{"op":"get","partition_key":"p","sort_key":"k"}]}`
	for _, requestLine := range []string{"POST /v1/batch", "PUT /v1/kv/default/p/k"} {
		synctest.Test(t, func(t *testing.T) {
			var isRevoked atomic.Bool
			f := startFixture(t, Options{AuthenticateToken: func(string, time.Time) (*wire.Grant, *wire.Result) {
				if isRevoked.Load() {
					return nil, wire.NewFailure(wire.CodeUnauthenticated, "the token is revoked")
				}
				return nil, nil
			}}, nil)
			connection := f.dialServer()
			connection.writeText(formatHead(requestLine, len(body)))
			time.Sleep(time.Second)
			isRevoked.Store(true)
			connection.writeText(body)
			f.requireRejection(connection.readReply(http.MethodPost), http.StatusUnauthorized, "unauthenticated", "revoked")
		})
	}
}

// blockingExecutor answers when its context ends, or after a second.
type blockingExecutor struct{}

func (blockingExecutor) Execute(ctx context.Context, _ *wire.Request) *wire.Response {
	select {
	case <-ctx.Done():
		return &wire.Response{Failure: wire.NewFailure(wire.CodeOutcomeUnknown, "cancelled")}
	case <-time.After(time.Second):
		return &wire.Response{Results: []*wire.Result{{}}}
	}
}

func TestRevocationCancelsAnExecution(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validity, revoke := context.WithCancel(t.Context())
		f := startFixture(t, Options{AuthenticateToken: func(string, time.Time) (*wire.Grant, *wire.Result) {
			return &wire.Grant{Validity: validity}, nil
		}}, nil)
		f.server.executor = blockingExecutor{}
		time.AfterFunc(100*time.Millisecond, revoke)
		requireProblem(t, f.sendRequest("PUT /v1/kv/default/p/k", "v"), http.StatusGatewayTimeout, "outcome_unknown", "cancelled")
	})
}
