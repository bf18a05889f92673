package resp

import (
	"net"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// This file reads a session's inputs, and reports them to its state machines: continuation, inputTiming and resend.Tracker.

// passwordCheckInterval is how long an idle connection outlasts its password.
const passwordCheckInterval = 5 * time.Second

// readInput lets an authenticated client stay idle between commands for any time.
func (s *session) readInput() error {
	if s.server.isStopping.Load() {
		return net.ErrClosed
	}
	if s.continuation.isRead {
		return nil
	}
	s.input.deadline, s.input.ignoresShutdown = time.Time{}, false
	switch {
	case !s.isAuthenticated:
		s.input.deadline = s.connectedAt.Add(s.server.options.StallTimeout)
	case s.reader.hasPartialCommand():
		s.input.deadline = time.Now().Add(s.server.options.StallTimeout)
	case s.server.options.CheckPassword != nil:
		return s.readWhilePasswordIsValid()
	}
	return s.reader.fill()
}

// readWhilePasswordIsValid keeps an idle client of a removed password from holding its connection slot and memory.
func (s *session) readWhilePasswordIsValid() error {
	for {
		s.input.deadline = time.Now().Add(passwordCheckInterval)
		if err := s.reader.fill(); !isTimeout(err) || time.Now().Before(s.input.deadline) {
			return err
		}
		if s.pipeline.shedder.isPasswordRemoved() {
			return errPasswordRemoved
		}
	}
}

// startInput precedes the commands of an input. wasLong describes the previous one.
func (s *session) startInput(wasLong bool) {
	now, p, isLong := time.Now(), &s.pipeline, s.reader.isLong()
	if inputNumber, startsPipeline := s.continuation.startInput(now, wasLong || isLong); startsPipeline {
		p.refusals.firstInputNumber = inputNumber
	}
	read := inputRead{queuedAt: s.input.queuedAt, receivedAt: now, isBehind: s.reader.wasFilled || isLong && s.input.hasUnreadData()}
	if p.shedder.socket != nil {
		read.receivedAt = p.shedder.socket.ReceivedAt()
	}
	p.arrivedAt, p.silentSince = s.timing.recordRead(now, read)
	var dueAt time.Time
	if p.clientTimeout.duration != 0 {
		_, dueAt = p.computeClientDeadlines()
	}
	p.resends.StartInput(now, dueAt, s.latestSegment.isDone())
}

// finishInput precedes the last replies to an input.
func (s *session) finishInput(shape inputShape) {
	now, p := time.Now(), &s.pipeline
	if p.resends.FinishInput(s.findBoundary(shape)) {
		s.output = append(s.output, resendAbortLine...)
		s.fail(errResend)
	}
	s.timing.arrivals.recordAnswer(now, s.input.hasUnreadData)
	status := sessionStatus{hasFailed: s.err != nil, isStopping: s.server.isStopping.Load(), hasAction: p.shedder.scope.action != nil}
	status.hasRefusal = !status.hasAction && p.refusals.isActive()
	if s.continuation.finishInput(now, shape, status) {
		isRead := s.readContinuation()
		s.continuation.recordWait(time.Now(), shape, isRead)
	}
	// A failure is not held back: a write that arrived meanwhile would start a new pipeline, and overtake the failed one.
	p.shedder.finishInput(shape.isPartial || s.continuation.isRead, !status.hasAction && !status.hasRefusal)
}

// readContinuation reports whether the reader has received more of the current pipeline.
func (s *session) readContinuation() bool {
	if s.reader.hasPartialCommand() || s.input.hasUnreadData() {
		return s.readWithin(lingerTimeout) == nil
	}
	startedAt := time.Now()
	err := s.readWithin(s.continuation.getGapTimeout(s.reader.isLong()))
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

// checkBacklog is pipeline.checkBacklog.
func (s *session) checkBacklog() *wire.Result {
	now := time.Now()
	if !s.timing.mayHaveBacklog(now) || !s.settings.mayBeShared() {
		return nil
	}
	if s.timing.startSampleIfDue(now) {
		s.timing.backlog.addSample(s.input.readAhead(maxSampledBytes))
	}
	return s.timing.backlog.findRefusal(now, s.timing.queuedAt, s.server.options.Timeout)
}
