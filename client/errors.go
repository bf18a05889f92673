package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Sentinels that an *Error matches with errors.Is.
var (
	// ErrRefused means that no attempt was applied and none ever will be. ErrOverloaded and
	// ErrUnavailable are its two causes.
	ErrRefused = errors.New("kvgate: refused, not applied")
	// ErrOverloaded means that the cluster shed the call. Error.RetryAfter has the retry hint.
	ErrOverloaded = fmt.Errorf("%w: overloaded", ErrRefused)
	// ErrUnavailable means that no gateway or shard leader took the call.
	ErrUnavailable = fmt.Errorf("%w: unavailable", ErrRefused)
	// ErrOutcomeUnknown means that a write may have applied or may still apply. Repeat it with
	// Error.RequestID, or pass that ID to Client.Resolve.
	ErrOutcomeUnknown = errors.New("kvgate: outcome unknown")

	ErrNotFound          = errors.New("kvgate: key not found")
	ErrConditionFailed   = errors.New("kvgate: condition failed")
	ErrInvalidArgument   = errors.New("kvgate: invalid argument")
	ErrTooLarge          = errors.New("kvgate: too large")
	ErrNamespaceNotFound = errors.New("kvgate: namespace not found")
	ErrUnauthenticated   = errors.New("kvgate: unauthenticated")
	ErrPermissionDenied  = errors.New("kvgate: permission denied")
	ErrNotAnInteger      = errors.New("kvgate: value is not an integer")
	ErrIntegerOverflow   = errors.New("kvgate: integer overflow")
	ErrRequestFenced     = errors.New("kvgate: request ID was resolved as not applied")
	ErrRequestIDExpired  = errors.New("kvgate: request ID expired")
	ErrRequestIDConflict = errors.New("kvgate: request ID was used for a different operation")
	// ErrResultExpired means that an earlier call with the request ID was applied, over 24 hours ago, and
	// that the value which it returned is no longer kept. The write is not applied again.
	ErrResultExpired = errors.New("kvgate: applied, result expired")

	// ErrCursorExpired means that the changes which follow a cursor are no longer kept. ErrCursorInvalid means that the cursor
	// comes from another cluster, namespace or history. After either, start again from an export or a scan.
	ErrCursorExpired = errors.New("kvgate: change cursor expired")
	ErrCursorInvalid = errors.New("kvgate: change cursor is invalid")
	ErrFeedDisabled  = errors.New("kvgate: the namespace has no change feed")

	// ErrReadOnly means that the namespace is a standby in this cluster, or is being switched over. The write was not applied.
	ErrReadOnly = errors.New("kvgate: the namespace is read-only in this cluster")

	// ErrClosed is the cause of a call that Client.Close ended or prevented.
	ErrClosed = errors.New("kvgate: client is closed")
)

// Code is the stable name of an error, the same as in the HTTP API, such as "not_found". A read
// that was cancelled has the code "canceled".
type Code string

// Error is the type of every error that a call returns. It must not be modified.
// A test can construct one: &Error{Code: "condition_failed"} matches ErrConditionFailed.
type Error struct {
	Code    Code
	Message string
	// RetryAfter is the cluster's retry hint, or 0.
	RetryAfter time.Duration
	// RequestID identifies a write, for a later retry, Client.Lookup or Client.Resolve.
	RequestID string

	failedIndex *uint32
	cause       error
}

// Error returns the code, the message and the request ID.
func (e *Error) Error() string {
	text := "kvgate: " + string(e.Code)
	if e.Message != "" {
		text += ": " + e.Message
	}
	if e.RequestID != "" {
		text += fmt.Sprintf(" (request_id=%q)", e.RequestID)
	}
	return text
}

// FailedIndex returns the index of the write that made an atomic batch fail, as by its condition.
// ok is false for every other error.
func (e *Error) FailedIndex() (index int, ok bool) {
	if e.failedIndex == nil {
		return 0, false
	}
	return int(*e.failedIndex), true
}

// WithFailedIndex returns a copy of the error whose FailedIndex is index, for tests.
func (e *Error) WithFailedIndex(index int) *Error {
	copied := *e
	copied.failedIndex = new(uint32(index))
	return &copied
}

// Is reports whether target is a sentinel for the error's code.
func (e *Error) Is(target error) bool {
	return errors.Is(sentinels[e.Code], target)
}

// Unwrap returns the context error or ErrClosed that ended the call, or nil.
func (e *Error) Unwrap() error {
	return e.cause
}

var sentinels = map[Code]error{
	"not_found":           ErrNotFound,
	"invalid_argument":    ErrInvalidArgument,
	"namespace_not_found": ErrNamespaceNotFound,
	"too_large":           ErrTooLarge,
	"unauthenticated":     ErrUnauthenticated,
	"permission_denied":   ErrPermissionDenied,
	"request_fenced":      ErrRequestFenced,
	"not_an_integer":      ErrNotAnInteger,
	"integer_overflow":    ErrIntegerOverflow,
	"request_id_expired":  ErrRequestIDExpired,
	"condition_failed":    ErrConditionFailed,
	"request_id_conflict": ErrRequestIDConflict,
	"result_expired":      ErrResultExpired,
	"cursor_expired":      ErrCursorExpired,
	"cursor_invalid":      ErrCursorInvalid,
	"feed_disabled":       ErrFeedDisabled,
	"read_only":           ErrReadOnly,
	"overloaded":          ErrOverloaded,
	"unavailable":         ErrUnavailable,
	"outcome_unknown":     ErrOutcomeUnknown,
	"deadline_exceeded":   context.DeadlineExceeded,
}

// errKeyNotFound is shared, because an absent key is an ordinary result on the data path.
var errKeyNotFound = &Error{Code: Code(wire.CodeNotFound.Name())}

// newError converts a failed result. cause is the context error or ErrClosed that ended the call,
// or nil.
func newError(failure *wire.Result, requestID []byte, cause error) error {
	if failure.Code == wire.CodeNotFound && failure.Detail == nil {
		return errKeyNotFound
	}
	code := Code(failure.Code.Name())
	if failure.Code == wire.CodeDeadlineExceeded {
		cause = cmp.Or(cause, context.DeadlineExceeded)
		if !errors.Is(cause, context.DeadlineExceeded) {
			code = "canceled"
		}
	}
	converted := &Error{
		Code:       code,
		Message:    failure.GetDetail().GetMessage(),
		RetryAfter: failure.RetryAfter(),
		RequestID:  string(requestID),
		cause:      cause,
	}
	if failure.Detail != nil {
		converted.failedIndex = failure.Detail.FailedIndex
	}
	return converted
}

func newInvalidArgument(format string, arguments ...any) error {
	return newError(wire.NewFailure(wire.CodeInvalidArgument, format, arguments...), nil, nil)
}

// newUnavailableResult is a refusal by the client itself. Its retry hint is the longest pause between the client's own attempts.
func newUnavailableResult(format string, arguments ...any) *wire.Result {
	return wire.NewRefusal(wire.CodeUnavailable, maxFailoverBackoff, fmt.Sprintf(format, arguments...))
}
