package resp

import (
	"errors"
	"io"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resend"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// resendAbortLine is not valid RESP; see abortLine.
	resendAbortLine = "OUTCOMEUNKNOWN the rest of this pipeline has not run again\r\n"
	// waitForDelayedClose ends after quietRoundTripCount round trips without input, or the client's timeout over closeWaitDivisor.
	quietRoundTripCount = 3
	closeWaitDivisor    = 10
)

var (
	errResend   = errors.New("the client has sent a long pipeline again")
	resendReply = resp3.EncodeError("OUTCOMEUNKNOWN this pipeline was not run, because it starts like one whose client closed its " +
		"connection without the replies. If it is the same one, its writes may have applied then; read their keys")
	followingResendReply = resp3.EncodeError("OUTCOMEUNKNOWN the pipeline was not run again")
)

// findBoundary precedes the last replies to an input.
func (s *session) findBoundary(shape inputShape) resend.Boundary {
	switch {
	case shape.isPartial:
		return resend.BoundaryNone
	case s.pipeline.clientTimeout.duration == 0:
		return resend.BoundaryEnd
	// Input that precedes an unsent reply is no reaction to that reply.
	case (shape.isLong || s.pipeline.resends.IsRefusing()) && len(s.output) > 0 && s.input.hasUnreadData():
		return resend.BoundaryNone
	case shape.isLong:
		return resend.BoundaryUnknown
	default:
		return resend.BoundaryEnd
	}
}

// refuseIfResent answers a command, and returns true, if it is part of a pipeline that may have run on another connection.
func (s *session) refuseIfResent(arguments [][]byte) bool {
	tracker, reply := s.pipeline.resends, followingResendReply
	if !tracker.IsRefusing() {
		if s.pipeline.clientTimeout.duration == 0 || tracker.IsJudged() || !s.isAuthenticated {
			return false
		}
		if write := findUnidentifiedWrite(arguments, s.transaction); write == nil || !s.isResentWrite(write) {
			return false
		}
		s.flushPending()
		tracker.RefusePipeline()
		reply = resendReply
	}
	s.discardCommand(arguments)
	s.server.stats.countFailure(wire.CodeOutcomeUnknown, 1)
	s.reply(reply)
	return true
}

// findUnidentifiedWrite returns the content of a command that may write without a request ID, or nil. open may be nil.
func findUnidentifiedWrite(arguments [][]byte, open *transaction) [][]byte {
	name := resp3.FoldName(arguments[0])
	if open != nil {
		if string(name) == "exec" && (open.flags&wire.RedisWrites != 0 || open.scripts != nil) {
			return [][]byte{open.commands}
		}
		return nil
	}
	command := rediscmd.FindCommand(name)
	if command != nil && command.IsWrite() || string(name) == "eval" || string(name) == "evalsha" || string(name) == "kvgate.purge" {
		return arguments
	}
	return nil
}

// isResentWrite judges a pipeline's first write. It waits for the sessions that can decide that.
func (s *session) isResentWrite(write [][]byte) bool {
	p := &s.pipeline
	mayBeDelayed := p.resends.GetSilence() >= p.clientTimeout.duration/100*endPercent
	if mayBeDelayed {
		s.waitForDelayedClose()
	}
	for ; ; time.Sleep(memoryPollInterval) {
		now := time.Now()
		verdict, err := p.resends.JudgeWrite(now, p.arrivedAt, write, s.reader.getUnparsedInput())
		if err != nil {
			s.server.options.Logger.Warn("cannot monitor a Redis connection for resent pipelines", "error", err)
		}
		// Other clients can close their sending side and still expect their writes to run.
		if verdict == resend.VerdictAbandoned && (mayBeDelayed || strings.HasPrefix(s.settings.libraryName, "go-redis")) {
			s.flushPending()
			p.refusals.refuseAll(closingRefusal)
		}
		if verdict != resend.VerdictUndecided {
			return verdict == resend.VerdictResend
		}
		if startBy, _ := p.computeClientDeadlines(); now.After(startBy) {
			return true
		}
	}
}

// waitForDelayedClose receives until the connection is quiet for a few round trips. If the network has held a pipeline back
// until its client has closed the connection and resent it, the end of the stream follows that closely.
func (s *session) waitForDelayedClose() {
	for deadline := time.Now().Add(s.pipeline.clientTimeout.duration / closeWaitDivisor); time.Now().Before(deadline); {
		time.Sleep(min(quietRoundTripCount*s.pipeline.resends.AcknowledgeInput(), time.Until(deadline)))
		if sample := s.input.readAhead(maxSampledBytes); sample.arrivedAt.IsZero() || sample.isTruncated {
			return
		}
	}
}

// waitForDelivery reports whether the client of a session that has ended with cause lacks replies to its writes.
func waitForDelivery(tracker *resend.Tracker, cause error) (isLost bool) {
	for deadline := time.Now().Add(lingerTimeout); ; time.Sleep(time.Millisecond) {
		delivery := tracker.CheckDelivery()
		// TLS ends its stream before the socket is closed.
		isPending := delivery == resend.DeliveryUnacknowledged || delivery == resend.DeliveryOpen && errors.Is(cause, io.EOF)
		if !isPending || time.Now().After(deadline) {
			return delivery == resend.DeliveryLost || delivery == resend.DeliveryUnacknowledged
		}
	}
}
