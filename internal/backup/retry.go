package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
)

// RejectionError is a failure that a retry does not change.
type RejectionError struct{ Result *wire.Result }

func (e RejectionError) Error() string {
	return e.Result.Code.Name() + ": " + e.Result.GetDetail().GetMessage()
}

// A retryPolicy repeats an idempotent attempt with exponential backoff, for up to timeout.
type retryPolicy struct {
	timeout time.Duration
	// ignoresOverload restarts the timeout at each CodeOverloaded.
	ignoresOverload bool
	// refreshRoutes, if set, runs before the retry of any failure but CodeOverloaded.
	refreshRoutes func(context.Context)
	// prepareAttempt, if set, runs before each attempt. It has retries of its own, so its time does not count, and its error is final.
	prepareAttempt func() error
	// recordOutage, if set, follows any retryable failure but CodeOverloaded, and returns how long the outage has lasted.
	// An outage ends the attempts after timeout whatever a quota's debt, because the failed attempts renew that debt.
	recordOutage func() time.Duration
}

// runAttempts returns nil once attempt returns no error and a result that is nil or has CodeOK. It repeats attempt
// after a transport error or a retryable code. For a result with another code it returns a RejectionError.
func (p retryPolicy) runAttempts(ctx context.Context, attempt func() (*wire.Result, error)) error {
	deadline := time.Now().Add(p.timeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if p.prepareAttempt != nil {
			startedAt := time.Now()
			if err := p.prepareAttempt(); err != nil {
				return err
			}
			deadline = deadline.Add(time.Since(startedAt))
		}
		result, err := attempt()
		code := result.GetCode()
		if err == nil && code == wire.CodeOK {
			return nil
		}
		if rejection, ok := errors.AsType[*transport.RejectionError](err); ok {
			code = rejection.Code
		}
		switch isFinal := code != wire.CodeOK && !code.IsRetryable(); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isFinal && err == nil:
			return RejectionError{result}
		case isFinal:
			return err
		case code == wire.CodeOverloaded && p.ignoresOverload:
			deadline = time.Now().Add(p.timeout)
		case code == wire.CodeOverloaded && result.RetryAfter() >= wire.MaxTimeout:
			// A quota's debt outlasts the longest hint, and ends by itself.
			deadline = time.Now().Add(wire.MaxTimeout + p.timeout)
		case time.Now().After(deadline) || code != wire.CodeOverloaded && p.recordOutage != nil && p.recordOutage() > p.timeout:
			if err == nil {
				err = errors.New(RejectionError{result}.Error())
			}
			return fmt.Errorf("%w after retries for %s: %w", ErrUnavailable, p.timeout, err)
		}
		select {
		case <-time.After(max(result.RetryAfter(), delay/2) + rand.N(delay/2)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if code != wire.CodeOverloaded && p.refreshRoutes != nil {
			p.refreshRoutes(ctx)
		}
	}
}
