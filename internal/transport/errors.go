package transport

import (
	"errors"
	"fmt"

	"github.com/kiwave/kvgate/internal/wire"
)

var (
	// ErrNotSent means that the server certainly never handled the request.
	ErrNotSent = errors.New("request not sent")
	// ErrConnectionLost means that the server may or may not have handled the request.
	ErrConnectionLost = errors.New("connection lost")
	// ErrRefused accompanies ErrNotSent when the port refuses connections.
	ErrRefused = errors.New("port refuses connections")
	// ErrTooLarge accompanies ErrNotSent when a message exceeds the server's size limit.
	ErrTooLarge = errors.New("message too large")
	// ErrDiscarded means that the server answered, but ChannelOptions.ResponsePool did not cover the response.
	ErrDiscarded = errors.New("response discarded for lack of memory")

	errClosed         = errors.New("closed locally")
	errReset          = errors.New("reset locally")
	errMalformedFrame = errors.New("malformed frame")
	errMisrouted      = errors.New("peer expects another node at this address")
	errBacklogFull    = errors.New("output backlog is full")
	errWriteStalled   = errors.New("peer stopped reading")
	errEvicted        = errors.New("slow peer holds memory that other connections need")
	errDeniedOneWay   = errors.New("denied a one-way message")
	errDrained        = errors.New("drained")
	errDrainTimeout   = errors.New("drain timed out")
)

// RemoteError is the error that a handler passed to Call.Fail.
type RemoteError struct {
	Message string
}

func (e *RemoteError) Error() string { return e.Message }

// RejectionError accompanies ErrNotSent when a server did not admit a connection or a call.
type RejectionError struct {
	// Code is CodeUnauthenticated, CodePermissionDenied, or CodeUnavailable if the server cannot tell yet.
	Code    wire.Code
	Message string
}

func (e *RejectionError) Error() string { return e.Code.Name() + ": " + e.Message }

// FindDenial returns the rejection in err if a retry with the same credential would get it again.
func FindDenial(err error) *RejectionError {
	if rejection, ok := errors.AsType[*RejectionError](err); ok && !rejection.Code.IsRefusal() {
		return rejection
	}
	return nil
}

func newNotSentError(address string, cause error) error {
	return fmt.Errorf("%w: address=%s: %w", ErrNotSent, address, cause)
}

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errMalformedFrame, fmt.Sprintf(format, arguments...))
}
