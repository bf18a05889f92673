package resp

import (
	"cmp"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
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
	resendReply = resp3.EncodeError("OUTCOMEUNKNOWN this pipeline was not run, because it starts like one whose client closed its connection " +
		"without the replies. If it is the same one, its writes may have applied then; read their keys")
	followingResendReply = resp3.EncodeError("OUTCOMEUNKNOWN the pipeline was not run again")
)

// A pipelineBoundary says whether a pipeline ends with an input, for a client that reads all replies before its next pipeline.
type pipelineBoundary int

const (
	boundaryEnd pipelineBoundary = iota
	boundaryNone
	boundaryUnknown
)

// resendState is a session's side of the resendGuard.
type resendState struct {
	// boundary is that of the latest input.
	boundary pipelineBoundary
	// isJudged is set once the current pipeline has had a write, and isRefusing if that was a resend.
	isJudged, isRefusing bool
	// hasWrites is set while the sender has starts.
	hasWrites bool
	// inputAt is when the latest input was read. silence is the time without input before its pipeline.
	inputAt time.Time
	silence time.Duration
}

// startResendInput follows recordArrival.
func (s *session) startResendInput() {
	now, from := time.Now(), s.pipeline.sender
	if s.resend.boundary != boundaryNone {
		s.resend.silence = now.Sub(cmp.Or(s.resend.inputAt, s.connectedAt))
	}
	s.resend.inputAt = now
	if from == nil {
		return
	}
	if s.resend.boundary == boundaryEnd && s.latestSegment.isDone() {
		if from.hasEffects.Store(false); s.resend.hasWrites {
			s.resend.hasWrites = false
			s.server.resends.clearWrites(from)
		}
	}
	if s.resend.boundary != boundaryNone {
		s.resend.isJudged = false
		_, endBy := s.pipeline.computeClientDeadlines()
		from.setDueTime(endBy)
	}
	from.isBusy.Store(true)
}

// finishResendInput precedes the last replies to an input.
func (s *session) finishResendInput() {
	from := s.pipeline.sender
	if from == nil {
		return
	}
	isLong := s.reader.recentBytes >= minSplitBytes
	switch {
	// Input that precedes an unsent reply is no reaction to that reply.
	case s.reader.hasPartialCommand() || (isLong || s.resend.isRefusing) && len(s.output) > 0 && s.input.hasUnreadData():
		s.resend.boundary = boundaryNone
		return
	case isLong:
		s.resend.boundary = boundaryUnknown
	default:
		s.resend.boundary = boundaryEnd
	}
	if s.resend.isRefusing && isLong {
		// No pause proves the end of a long pipeline, and no later part of it may run.
		s.output = append(s.output, resendAbortLine...)
		s.fail(errResend)
	}
	s.resend.isRefusing = false
	from.isUnconfirmed.Store(s.resend.hasWrites)
	from.isBusy.Store(false)
}

// refuseIfResent answers a command, and returns true, if it is part of a pipeline that may have run on another connection.
func (s *session) refuseIfResent(arguments [][]byte) bool {
	reply := followingResendReply
	if !s.resend.isRefusing {
		if s.pipeline.clientTimeout.duration == 0 || s.resend.isJudged || !s.isAuthenticated || !s.isResentWrite(arguments) {
			return false
		}
		s.flushPending()
		s.resend.isRefusing, reply = true, resendReply
		// If this attempt is lost too, the next one must be refused as well.
		s.pipeline.sender.hasEffects.Store(true)
	}
	s.discardCommand(arguments)
	s.server.stats.countFailure(wire.CodeOutcomeUnknown, 1)
	s.reply(reply)
	return true
}

// isResentWrite judges the command if it is a write without a request ID. It waits for the sessions that can decide that.
func (s *session) isResentWrite(arguments [][]byte) bool {
	s.trackResends()
	guard, from, name := s.server.resends, s.pipeline.sender, resp3.FoldName(arguments[0])
	var hash uint64
	switch command, open := rediscmd.FindCommand(name), s.transaction; {
	case open != nil && string(name) == "exec" && (open.flags&wire.RedisWrites != 0 || open.scripts != nil):
		hash = guard.hashWrite(from, open.commands)
	case open == nil && (command != nil && command.IsWrite() || string(name) == "eval" || string(name) == "evalsha" || string(name) == "kvgate.purge"):
		hash = guard.hashWrite(from, arguments...)
	default:
		return false
	}
	s.resend.isJudged, s.resend.hasWrites = true, true
	mayBeDelayed := s.resend.silence >= s.pipeline.clientTimeout.duration/100*endPercent
	if mayBeDelayed {
		s.waitForDelayedClose()
	}
	start := newPipelineStart(hash, s.reader.buffer[s.reader.start:])
	for {
		if verdict := guard.judgeWrite(from, &start, s.pipeline.arrivedAt); verdict != verdictUndecided {
			if verdict == verdictAbandoned && (mayBeDelayed || strings.HasPrefix(s.settings.libraryName, "go-redis")) {
				// Its resend may have run already. Other clients can close their sending side and still expect their writes to run.
				s.flushPending()
				s.pipeline.refusals.refuseAll(closingRefusal)
			}
			return verdict == verdictResend
		}
		if startBy, _ := s.pipeline.computeClientDeadlines(); time.Now().After(startBy) {
			return true
		}
		time.Sleep(memoryPollInterval)
	}
}

// waitForDelayedClose receives until the connection is quiet for a few round trips. If the network has held a pipeline back
// until its client has closed the connection and resent it, the end of the stream follows that closely.
func (s *session) waitForDelayedClose() {
	socket := s.pipeline.sender.socket
	for deadline := time.Now().Add(s.pipeline.clientTimeout.duration / closeWaitDivisor); socket != nil && time.Now().Before(deadline); {
		time.Sleep(min(quietRoundTripCount*acknowledgeInput(socket), time.Until(deadline)))
		if sample := s.input.readAhead(maxSampledBytes); sample.arrivedAt.IsZero() || sample.isTruncated {
			return
		}
	}
}

// abortConnection closes the connection from any goroutine, which ends the session's read.
func (s *session) abortConnection() {
	if from := s.sender.Load(); from != nil {
		s.server.resends.reportAbort(from)
	}
	_ = s.connection.Close() // An error means that it is already closed.
}

// trackResends starts to record the pipelines of a client that resends them.
func (s *session) trackResends() {
	if s.pipeline.sender != nil {
		return
	}
	added, err := s.server.resends.addSender(s.connection)
	if err != nil {
		s.server.options.Logger.Warn("cannot monitor a Redis connection for resent pipelines", "error", err)
	}
	s.pipeline.sender = added
	s.sender.Store(added)
	added.isBusy.Store(true)
}

// finishResendTracking follows the session's last output, and precedes its closing of the socket.
func (s *session) finishResendTracking(cause error) {
	from := s.pipeline.sender
	if from == nil {
		return
	}
	// A client that has left before its timeout may have a shorter one, or may not resend at all, as after a cancellation.
	var refusalPeriod time.Duration
	if from.isPastDue(time.Now()) {
		refusalPeriod = s.pipeline.clientTimeout.duration
	}
	s.server.resends.removeSender(from, from.hasEffects.Load() && s.hasLostReplies(cause), refusalPeriod)
}

func (s *session) hasLostReplies(cause error) bool {
	socket := s.pipeline.sender.socket
	if s.writer.getError() != nil || s.resend.boundary == boundaryNone && !errors.Is(cause, errQuit) {
		return true
	}
	if socket == nil {
		return false
	}
	for deadline := time.Now().Add(lingerTimeout); ; time.Sleep(time.Millisecond) {
		state := getSocketState(socket)
		// TLS ends its stream before the socket is closed.
		isPending := state.isClosedByClient && state.hasUnacknowledgedOutput || !state.isClosedByClient && errors.Is(cause, io.EOF)
		if state.isReset || !isPending || time.Now().After(deadline) {
			return state.isReset || isPending && state.hasUnacknowledgedOutput
		}
	}
}
