package resp

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// lingerTimeout bounds the wait for a client to close after its last reply.
	lingerTimeout = time.Second
	// abortLine is not valid RESP. Clients reconnect after it as after the end of the stream, but do not send their
	// pipeline again, of which the first writes may have applied.
	abortLine = "UNAVAILABLE the sidecar has closed the connection, and has run no command that lacks a reply\r\n"
)

var closingRefusal = wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, "the sidecar is closing the connection")

// finish tells the client the cause if it can act on it, and closes the connection.
func (s *session) finish(cause error) {
	s.acquireWorkspace()
	defer s.releaseWorkspace()
	cause = errors.Join(cause, s.latestSegment.waitUntilDone())
	var violation protocolError
	switch {
	case errors.As(cause, &violation):
		s.output = rediscmd.AppendError(s.output, string(violation))
	case errors.Is(cause, errInputBudget):
		s.output = append(s.output, encodeFailure(inputBudgetRefusal)...)
	case errors.Is(cause, errResend):
		s.discardInput()
	case s.continuation.mayContinue(time.Now()) && (s.server.isStopping.Load() || errors.Is(cause, errPasswordRemoved)):
		s.refuseRestOfPipeline()
	}
	s.endTransaction()
	s.watched.clearWatches()
	s.pipeline.unresolved.memory.releaseAll()
	s.input.release()
	s.reader.charge.Release()
	s.reader.buffer = nil
	// A TLS connection that has not finished its handshake reads while it writes.
	_ = s.connection.SetReadDeadline(time.Now().Add(lingerTimeout))
	needsLinger := len(s.output) > 0 || errors.Is(cause, errQuit) || errors.Is(cause, errRepliesExpectedOff) || s.server.isStopping.Load()
	s.sendOutput()
	if isTimeout(errors.Join(cause, s.writer.waitUntilDrained())) && !s.server.isStopping.Load() {
		s.server.stats.stalledConnectionCount.Add(1)
	}
	isLost := waitForDelivery(s.pipeline.resends, cause)
	s.pipeline.resends.Finish(time.Now(), isLost, s.pipeline.clientTimeout.duration)
	// Closing a socket with unread input resets it, which can discard the replies on their way.
	if half, ok := s.connection.(interface{ CloseWrite() error }); ok && needsLinger && half.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, s.connection)
	}
	_ = s.connection.Close()
}

// abortConnection closes the connection from any goroutine, which ends the session's read.
func (s *sequencer) abortConnection() {
	s.pipeline.resends.MarkAborted()
	_ = s.connection.Close() // An error means that it is already closed.
}

// refuseRestOfPipeline answers the commands that have not run, before the connection closes. A client that lacks a
// reply sends its whole pipeline again, with the writes that have applied.
func (s *session) refuseRestOfPipeline() {
	reply := encodeFailure(closingRefusal)
	s.continuation.isClosing = true
	startedAt, flushedAt := time.Now(), time.Now()
	for deadline := time.Now().Add(s.server.options.StallTimeout); s.err == nil; {
		switch arguments, err := s.reader.parseCommand(); {
		case arguments != nil:
			// A shared connection may never pause. The latest refusal stays unsent, so a client that waits for it does pause.
			if time.Since(flushedAt) >= maxClosingGap {
				s.sendOutput()
				flushedAt = time.Now()
			}
			s.server.stats.countFailure(closingRefusal.Code, 1)
			s.reply(reply)
		case err != nil || time.Now().After(deadline) || s.waitForClient() != nil:
			return
		default:
			// Unread input or replies that the socket has not taken are signs of one long pipeline, which gets all its replies.
			isCaughtUp := !s.reader.hasPartialCommand() && !s.input.hasUnreadData() && s.writer.backlogBytes.Load() == 0
			if !s.readContinuation() {
				return
			}
			if isCaughtUp && time.Since(startedAt) >= drainTimeout {
				s.abortReplies()
				return
			}
		}
	}
}

// abortReplies ends a connection that does not pause, and waits for its client to close. It discards the input
// meanwhile, because a client also sends its whole pipeline again after a failed send.
func (s *session) abortReplies() {
	s.output = append(s.output, abortLine...)
	s.sendOutput()
	var discarding sync.WaitGroup
	defer discarding.Wait()
	discarding.Go(s.discardInput)
	if half, ok := s.connection.(interface{ CloseWrite() error }); ok && s.writer.waitUntilDrained() == nil {
		_ = half.CloseWrite()
	}
}

// discardInput returns once the client has closed the connection, or after the stall timeout.
func (s *session) discardInput() {
	// These calls fail only if the connection has ended.
	_ = s.connection.SetReadDeadline(time.Now().Add(s.server.options.StallTimeout))
	_, _ = io.Copy(io.Discard, s.connection)
}
