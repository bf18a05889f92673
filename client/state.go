package client

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// operationState is what the attempts of one operation have established. Its execution's mutex
// guards it until isDone, after which result and cause never change and operation is never read.
type operationState struct {
	operation *wire.Operation
	// result is the latest answer, or nil.
	result *wire.Result
	// cause is the context error or ErrClosed that ended the operation, or nil.
	cause error
	// call, if set, is woken when the operation is finished. Otherwise waiter, if set, is decremented.
	call   *singleCall
	waiter *sync.WaitGroup
	// inFlightCount is the number of unanswered attempts.
	inFlightCount int32
	// isUncertain is set once an attempt has ended without saying whether it executed.
	isUncertain    bool
	isDone         bool
	hasGeneratedID bool
	// isIndependent is set for an operation of ExecuteIndependent.
	isIndependent bool
	// hasOpenerContext means that the context is that of the call that opened the group.
	hasOpenerContext bool
}

// prepare validates operation and gives a write its request ID. It returns false if the operation
// must not be sent, in which case s.result has the failure.
func (s *operationState) prepare(clock *wire.ClusterClock, now time.Time, operation *wire.Operation) bool {
	s.operation = operation
	if s.result == nil {
		s.result = wire.ValidateOperation(operation)
	}
	if s.result != nil {
		return false
	}
	if operation.IsWrite() && len(operation.RequestId) == 0 {
		operation.RequestId = clock.NewRequestID(now, wire.HashKey(operation.PartitionKey))
		s.hasGeneratedID = true
	}
	return true
}

// decideOutcome turns the latest answer into the final result. It is the only place that classifies
// errors: a write is reported as not applied only if every attempt has said so, or if the answer
// came from the request record, which all attempts share.
func (s *operationState) decideOutcome(cause error) {
	s.isDone = true
	if s.result != nil && (s.isConclusive() || s.isSkippedForCaller()) {
		return
	}
	s.cause = cause
	mayExecute := s.isUncertain || s.inFlightCount > 0
	switch {
	case s.operation.IsWrite() && mayExecute:
		if s.result.GetCode() != wire.CodeOutcomeUnknown {
			s.result = wire.NewUnanswered(s.operation, s.describe("an attempt was sent and not answered"))
		}
	case s.result == nil && !mayExecute:
		s.result = newUnavailableResult("%s", s.describe("the request was not sent"))
	case s.result == nil || s.result.Code == wire.CodeResponseFull || (cause != nil && s.inFlightCount > 0):
		s.result = wire.NewUnanswered(s.operation, s.describe("the request was not answered"))
	}
}

// isConclusive reports whether s.result holds whatever the other attempts do.
func (s *operationState) isConclusive() bool {
	code := s.result.Code
	if code == wire.CodeOK || code == wire.CodeNotFound {
		// The operation is usually in another processor's cache.
		return true
	}
	if !s.operation.IsWrite() || s.operation.Type == wire.OpResolve {
		return !code.IsRetryable()
	}
	return code.IsRecordedOutcome()
}

func (s *operationState) describe(message string) string {
	if s.cause != nil {
		message += ": " + s.cause.Error()
	}
	if s.result != nil {
		message += "; last error: " + s.result.Code.Name() + ": " + s.result.GetDetail().GetMessage()
	}
	return message
}
