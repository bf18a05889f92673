package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// importPriority makes overload refuse an import before a tenant's other calls.
const importPriority = -2

// Executor sends a request to the gateways. It gives each write without a request ID one, in place.
type Executor interface {
	Execute(ctx context.Context, request *wire.Request) *wire.Response
}

// RejectionError is a failure that a retry does not change.
type RejectionError struct{ Result *wire.Result }

func (e RejectionError) Error() string {
	return e.Result.Code.Name() + ": " + e.Result.GetDetail().GetMessage()
}

// A Sender executes the operations of an import, through overloads and outages of up to RetryTimeout.
type Sender struct {
	Executor                  Executor
	CallTimeout, RetryTimeout time.Duration
}

// SendOperations repeats the operations that may yet succeed. A write keeps the request ID that the executor
// gave it, so it applies once and a delayed attempt cannot overwrite a later write. The results are parallel
// to operations. With an error, those of the operations that may not have succeeded are nil.
func (s Sender) SendOperations(ctx context.Context, namespace string, operations []*wire.Operation) ([]*wire.Result, error) {
	results, deadline := make([]*wire.Result, len(operations)), time.Now().Add(s.RetryTimeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		request := &wire.Request{Namespace: namespace, Priority: importPriority}
		var indexes []int
		for index, operation := range operations {
			if results[index] == nil {
				indexes, request.Operations = append(indexes, index), append(request.Operations, operation)
			}
		}
		request.SetTimeout(s.CallTimeout)
		response := s.Executor.Execute(ctx, request)
		var failure *wire.Result
		for position, index := range indexes {
			switch result := response.ResultAt(position); {
			case result.Code == wire.CodeOK || result.Code == wire.CodeNotFound:
				results[index] = result
			case result.Code.IsRetryable():
				failure = result
			default:
				return results, cmp.Or[error](context.Cause(ctx), RejectionError{result})
			}
		}
		if failure == nil {
			return results, nil
		}
		if time.Now().After(deadline) {
			return results, fmt.Errorf("%w after retries for %s: %s", ErrUnavailable, s.RetryTimeout, RejectionError{failure}.Error())
		}
		select {
		case <-time.After(max(failure.RetryAfter(), delay/2) + rand.N(delay/2)):
		case <-ctx.Done():
			return results, context.Cause(ctx)
		}
	}
}
