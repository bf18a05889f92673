package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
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
	// AcceptsTooLarge makes CodeTooLarge a result instead of an error, for a caller that then reads in parts.
	AcceptsTooLarge bool
	// Pending is nil only if no later import needs protection from this one's delayed writes.
	Pending *PendingWrites
	// SuccessCount, unless nil, counts the successful operations of the whole import. An overload is endured while it grows,
	// because the import's other batches can take all of a tenant's quota for longer than RetryTimeout.
	SuccessCount *atomic.Int64
	// OutageStartedAt, unless nil, has the time of the whole import's first failure since its last success, overloads aside.
	OutageStartedAt *atomic.Pointer[time.Time]
}

// SendOperations repeats the operations that may yet succeed. A write keeps its request ID, so it applies once and a
// delayed attempt cannot overwrite a later write. The results are parallel to operations. With an error, those
// of the operations that may not have succeeded are nil, and their writes stay pending.
func (s Sender) SendOperations(ctx context.Context, namespace string, operations []*wire.Operation) ([]*wire.Result, error) {
	results := make([]*wire.Result, len(operations))
	var pendingSortKeys []string
	var request *wire.Request
	var indexes []int
	s.SuccessCount = cmp.Or(s.SuccessCount, &atomic.Int64{})
	s.OutageStartedAt = cmp.Or(s.OutageStartedAt, &atomic.Pointer[time.Time]{})
	prepareRequest := func() error {
		request, indexes = &wire.Request{Namespace: namespace, Priority: importPriority}, nil
		for index, operation := range operations {
			if results[index] == nil {
				indexes, request.Operations = append(indexes, index), append(request.Operations, operation)
			}
		}
		sortKey, err := s.saveWrites(ctx, namespace, request.Operations)
		if sortKey != "" {
			pendingSortKeys = append(pendingSortKeys, sortKey)
		}
		return err
	}
	err := s.runAttempts(ctx, prepareRequest, func() (failure *wire.Result, _ error) {
		request.SetTimeout(s.CallTimeout)
		response := s.Executor.Execute(ctx, request)
		for position, index := range indexes {
			result := response.ResultAt(position)
			if result.Code == wire.CodeRequestFenced {
				// An import that has just started took the write for one of a failed run.
				operations[index].RequestId, result = nil, wire.NewFailure(wire.CodeUnavailable, "%s", result.GetDetail().GetMessage())
			}
			switch {
			case s.isSuccess(operations[index], result):
				results[index] = result
				s.SuccessCount.Add(1)
				s.OutageStartedAt.Store(nil)
			// A rejection ends the attempts, and an outage counts toward the timeout even beside an overload.
			case failure == nil || failure.Code.IsRetryable() && result.Code != wire.CodeOverloaded:
				failure = result
			}
		}
		return failure, nil
	})
	if err == nil && len(pendingSortKeys) > 0 {
		s.Pending.finishRows(namespace, pendingSortKeys)
	}
	return results, err
}

// runAttempts grants another RetryTimeout if an overload has taken part of one, and the import has advanced during it.
func (s Sender) runAttempts(ctx context.Context, prepareAttempt func() error, attempt func() (*wire.Result, error)) error {
	for {
		var prepareErr error
		policy := retryPolicy{timeout: s.RetryTimeout, recordOutage: s.recordOutage, prepareAttempt: func() error {
			prepareErr = prepareAttempt()
			return prepareErr
		}}
		wasOverloaded, previousCount := false, s.SuccessCount.Load()
		err := policy.runAttempts(ctx, func() (*wire.Result, error) {
			failure, err := attempt()
			wasOverloaded = wasOverloaded || failure.GetCode() == wire.CodeOverloaded
			return failure, err
		})
		if prepareErr != nil || s.getOutageDuration() > s.RetryTimeout || !errors.Is(err, ErrUnavailable) || !wasOverloaded || s.SuccessCount.Load() == previousCount {
			return err
		}
	}
}

func (s Sender) recordOutage() time.Duration {
	s.OutageStartedAt.CompareAndSwap(nil, new(time.Now()))
	return s.getOutageDuration()
}

func (s Sender) getOutageDuration() time.Duration {
	if startedAt := s.OutageStartedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}

// isSuccess also accepts the absence of a key that is read, the failed condition of a write, and the resolve
// of an ID that is too old to apply.
func (s Sender) isSuccess(operation *wire.Operation, result *wire.Result) bool {
	return result.Code == wire.CodeOK || result.Code == wire.CodeNotFound && !operation.IsWrite() ||
		result.Code == wire.CodeConditionFailed || result.Code == wire.CodeRequestIDExpired && operation.Type == wire.OpResolve ||
		result.Code == wire.CodeTooLarge && s.AcceptsTooLarge
}

// GetTimeMs returns the time of the SDK's request IDs, which is the cluster's if the local clock is wrong; see wire.ClusterClock.
func (s Sender) GetTimeMs() uint64 {
	if s.Pending == nil {
		return uint64(time.Now().UnixMilli())
	}
	return wire.ParseRequestID([]byte(s.Pending.newRequestID(pendingPartitionKey))).TimeMs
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
