package backup

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestRetryPolicy(t *testing.T) {
	const timeout, failureDuration = time.Minute, 5 * time.Minute
	overloaded := wire.NewRefusal(wire.CodeOverloaded, 10*time.Second, "busy")
	for name, test := range map[string]struct {
		result          *wire.Result
		err             error
		ignoresOverload bool
		expectedErr     error
		expectsRefresh  bool
	}{
		"transport error":  {err: io.EOF, expectedErr: ErrUnavailable, expectsRefresh: true},
		"deadline":         {result: &wire.Result{Code: wire.CodeDeadlineExceeded}, expectedErr: ErrUnavailable, expectsRefresh: true},
		"overload":         {result: overloaded, expectedErr: ErrUnavailable},
		"ignored overload": {result: overloaded, ignoresOverload: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var isRefreshed bool
			var nextAttemptAt time.Time
			policy := retryPolicy{timeout: timeout, ignoresOverload: test.ignoresOverload, refreshRoutes: func(context.Context) { isRefreshed = true }}
			startedAt := time.Now()
			err := policy.runAttempts(t.Context(), func() (*wire.Result, error) {
				if time.Now().Before(nextAttemptAt) {
					t.Errorf("%s: an attempt came before retry_after=%s", name, test.result.RetryAfter())
				}
				if nextAttemptAt = time.Now().Add(test.result.RetryAfter()); time.Since(startedAt) > failureDuration {
					return nil, nil
				}
				return test.result, test.err
			})
			if !errors.Is(err, test.expectedErr) || errors.As(err, new(RejectionError)) || time.Since(startedAt) < timeout || isRefreshed != test.expectsRefresh {
				t.Errorf("%s: error=%v after %s with isRefreshed=%t, expected %v", name, err, time.Since(startedAt), isRefreshed, test.expectedErr)
			}
		})
	}
}

// A fixedExecutor answers each request with its results.
type fixedExecutor []*wire.Result

func (e fixedExecutor) Execute(context.Context, *wire.Request) *wire.Response {
	return &wire.Response{Results: e}
}

func TestSenderReportsARejectionAmongRetryableResults(t *testing.T) {
	executor := fixedExecutor{{Code: wire.CodeOverloaded}, {Code: wire.CodeTooLarge}, {Code: wire.CodeUnavailable}, {}}
	put := &wire.Operation{Type: wire.OpPut}
	results, err := Sender{Executor: executor}.SendOperations(t.Context(), "default", []*wire.Operation{put, put, put, put})
	if rejection, ok := errors.AsType[RejectionError](err); !ok || rejection.Result != executor[1] || results[0] != nil || results[3] == nil {
		t.Fatalf("error=%v, results=%v; expected too_large and only the last result", err, results)
	}
}
