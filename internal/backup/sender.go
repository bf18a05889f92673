package backup

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// importPriority makes overload refuse an import before a tenant's other calls.
const importPriority = -2

// Executor sends a request to the gateways. It gives each write without a request ID one, in place.
type Executor interface {
	Execute(ctx context.Context, request *wire.Request) *wire.Response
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
	results := make([]*wire.Result, len(operations))
	err := retryPolicy{timeout: s.RetryTimeout}.runAttempts(ctx, func() (failure *wire.Result, _ error) {
		request := &wire.Request{Namespace: namespace, Priority: importPriority}
		var indexes []int
		for index, operation := range operations {
			if results[index] == nil {
				indexes, request.Operations = append(indexes, index), append(request.Operations, operation)
			}
		}
		request.SetTimeout(s.CallTimeout)
		response := s.Executor.Execute(ctx, request)
		for position, index := range indexes {
			switch result := response.ResultAt(position); {
			case result.Code == wire.CodeOK || result.Code == wire.CodeNotFound && !operations[index].IsWrite():
				results[index] = result
			case failure == nil || failure.Code.IsRetryable():
				failure = result
			}
		}
		return failure, nil
	})
	return results, err
}

// FindErrorReply returns the first error among the replies of a Redis transaction, or nil. Such a result has CodeOK,
// although a command has not applied. The transaction's commands must not reply with bulk strings.
func FindErrorReply(result *wire.Result) error {
	_, reply, isError := bytes.Cut(result.Value, []byte("\r\n-"))
	if !isError {
		return nil
	}
	message, _, _ := bytes.Cut(reply, []byte("\r\n"))
	return errors.New(string(message))
}
