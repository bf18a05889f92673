package resp

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// minSplitBytes is below the write buffers of common clients, so they divide a pipeline only before or after a part of this size.
	minSplitBytes = 4 << 10
	// maxInputGap bounds one pause between the parts of a pipeline. maxTotalInputGap bounds their sum, so that a
	// refusal ends on a connection that is never quiet.
	maxInputGap      = 25 * time.Millisecond
	maxTotalInputGap = 100 * time.Millisecond
	// maxClosingGap replaces both on a connection that is closing, where waiting delays no command that could run.
	maxClosingGap = 250 * time.Millisecond
	// abortLine is not valid RESP. Clients reconnect after it as after the end of the stream, but do not send their
	// pipeline again, of which the first writes may have applied.
	abortLine = "UNAVAILABLE the sidecar has closed the connection, and has run no command that lacks a reply\r\n"
)

var (
	closingRefusal = wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, "the sidecar is closing the connection")
	backlogRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter,
		"the connection's unread replies and unexecuted commands are at their limits; read replies while sending, or send shorter pipelines")
)

// A continuation tells which inputs of a connection form one pipeline. The protocol does not mark a pipeline's end.
type continuation struct {
	latestInputNumber atomic.Uint64
	// isExpected is set if the next input belongs to the pipeline of the latest, and isRead if the reader has it already.
	isExpected, isRead bool
	// gapStartedAt is when the session finished an input without waiting for a continuation that a refusal may cover, or zero.
	gapStartedAt time.Time
	totalGap     time.Duration
	// longInputEndedAt is when the session last finished an input of at least minSplitBytes.
	longInputEndedAt time.Time
	isClosing        bool
}

// mayContinue reports whether the client may be in the middle of a pipeline.
func (c *continuation) mayContinue() bool {
	return c.isExpected || time.Since(c.longInputEndedAt) < maxClosingGap
}

// getGapTimeout returns how long after the latest input another part of its pipeline may arrive.
func (s *session) getGapTimeout() time.Duration {
	if s.reader.recentBytes < minSplitBytes {
		return 0
	}
	if s.continuation.isClosing {
		return maxClosingGap
	}
	return max(min(maxInputGap, maxTotalInputGap-s.continuation.totalGap), 0)
}

// startInput precedes the commands of an input. gapTimeout is getGapTimeout from before its read.
func (s *session) startInput(gapTimeout time.Duration) {
	c := &s.continuation
	inputNumber := c.latestInputNumber.Add(1)
	if !c.isExpected && !c.gapStartedAt.IsZero() {
		gap := time.Since(c.gapStartedAt)
		c.isExpected, c.totalGap = gap < max(gapTimeout, s.getGapTimeout()), c.totalGap+gap
	}
	if !c.isExpected {
		s.pipeline.refusals.firstInputNumber, c.totalGap = inputNumber, 0
	}
}

// finishInput precedes the last replies to an input, and reports whether its pipeline is known to continue. Whatever
// arrives before those replies are sent cannot be a reaction to them.
func (s *session) finishInput() bool {
	c, hasAction := &s.continuation, s.pipeline.shedder.scope.action != nil
	isPartial := s.reader.hasPartialCommand()
	c.isExpected, c.isRead, c.gapStartedAt = isPartial || s.reader.wasFilled, false, time.Time{}
	isLong := s.reader.recentBytes >= minSplitBytes
	if c.isClosing = s.server.isStopping.Load(); isLong {
		c.longInputEndedAt = time.Now()
	}
	switch {
	case isPartial || s.err != nil:
	case c.isClosing || !hasAction && s.pipeline.refusals.isActive():
		// The refusal of a short input is sent at once, but a long part may still follow.
		if c.isRead = s.readContinuation(); !c.isRead && !isLong {
			c.gapStartedAt = time.Now()
		}
		c.isExpected = c.isRead
	case hasAction:
		// The action's segments send their replies themselves.
		c.gapStartedAt = time.Now()
	}
	return isPartial || c.isRead
}

// readContinuation reports whether the reader has received more of the current pipeline.
func (s *session) readContinuation() bool {
	if s.reader.hasPartialCommand() || s.input.hasUnreadData() {
		return s.readWithin(lingerTimeout) == nil
	}
	startedAt := time.Now()
	err := s.readWithin(s.getGapTimeout())
	s.continuation.totalGap += time.Since(startedAt)
	return err == nil
}

// readWithin reads also during a shutdown.
func (s *session) readWithin(timeout time.Duration) error {
	s.input.deadline, s.input.ignoresShutdown = time.Now().Add(timeout), true
	for {
		if err := s.reader.fill(); !isTimeout(err) || !time.Now().Before(s.input.deadline) {
			return err
		}
	}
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

// refuseInputUntilClientReads ends the deadlock with a client that reads nothing until it has sent a pipeline for
// which there is no memory. It counts the commands, and refuses them once the client takes replies.
func (s *session) refuseInputUntilClientReads() (parseErr error) {
	s.flushPending()
	s.sendOutput()
	s.pipeline.refusals.refuseAll(backlogRefusal)
	reply := encodeFailure(backlogRefusal)
	for unansweredCount := 0; s.err == nil; {
		switch hasCapacity := s.writer.hasCapacity(); {
		case hasCapacity && unansweredCount == 0:
			return parseErr
		case hasCapacity:
			s.server.stats.countFailure(backlogRefusal.Code, 1)
			s.reply(reply)
			unansweredCount--
		case parseErr != nil:
			time.Sleep(memoryPollInterval)
		default:
			if arguments, err := s.reader.parseCommand(); arguments != nil {
				s.discardCommand(arguments)
				unansweredCount++
			} else if parseErr = err; err == nil {
				if err := s.readWithin(memoryPollInterval); !isTimeout(err) {
					parseErr = err
				}
			}
		}
	}
	return parseErr
}
