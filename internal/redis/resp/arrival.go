package resp

import "time"

// arrivalPrecision is the age below which a session does not ask the kernel whether more input is waiting.
const arrivalPrecision = 20 * time.Millisecond

// An arrivalClock estimates the earliest time at which the client can have sent an input. Kernel timestamps are too
// late for that, because a long pipeline waits in the sender's buffers until the sidecar reads.
type arrivalClock struct {
	// unreadSince precedes the arrival of all unread input. It is zero if there was none when the latest input was answered.
	unreadSince time.Time
	// isBehind is set if the latest read left input unread.
	isBehind bool
}

// recordRead returns the arrival time of the input that has been read at now.
func (c *arrivalClock) recordRead(now time.Time, hasUnreadInput bool) (arrivedAt time.Time) {
	arrivedAt = c.unreadSince
	if arrivedAt.IsZero() {
		arrivedAt = now
	}
	c.isBehind = hasUnreadInput
	c.unreadSince = now
	if hasUnreadInput {
		c.unreadSince = arrivedAt
	}
	return arrivedAt
}

// recordAnswer precedes the last replies to an input, so the client's reaction to them is not taken for waiting input.
func (c *arrivalClock) recordAnswer(now time.Time, hasUnreadInput func() bool) {
	if !c.isBehind && now.Sub(c.unreadSince) < arrivalPrecision || !hasUnreadInput() {
		c.unreadSince = time.Time{}
	}
}

// inputTiming is what a session knows about the wait of its input.
type inputTiming struct {
	arrivals arrivalClock
	backlog  backlogMonitor
	// queuedAt is when the current input itself arrived. pipeline.arrivedAt can be earlier: it is that of a long pipeline's start.
	queuedAt time.Time
	// sampledAt is the time of the backlog's latest sample.
	sampledAt time.Time
	// hasSeparateCallers is set once an input has had a single command, or a few short ones. A program that generates
	// a bulk load keeps sending too, but in blocks.
	hasSeparateCallers bool
}

// recordArrival precedes the commands of an input.
func (s *session) recordArrival() {
	now := time.Now()
	s.queuedAt = s.input.queuedAt
	if s.arrivals.unreadSince.IsZero() {
		s.queuedAt = now
		s.backlog = backlogMonitor{}
	}
	isBehind := s.reader.wasFilled || s.reader.recentBytes >= minSplitBytes && s.input.hasUnreadData()
	s.pipeline.silentSince = now
	isNew := s.arrivals.unreadSince.IsZero()
	if socket := s.pipeline.shedder.socket; isNew && socket != nil && now.Sub(socket.ReceivedAt()) >= arrivalPrecision {
		// The sidecar has not run since the input arrived, and the client may have sent it again already.
		s.arrivals.unreadSince, s.pipeline.silentSince = socket.ReceivedAt(), socket.ReceivedAt()
	}
	s.pipeline.arrivedAt = s.arrivals.recordRead(now, isBehind)
}

// recordCommands follows the parsing of an input, and precedes the execution of its last commands.
func (s *session) recordCommands() {
	isSmall := len(s.pending) == 1 && !s.reader.wasFilled || len(s.pending) > 0 && s.reader.recentBytes < minSplitBytes
	s.hasSeparateCallers = s.hasSeparateCallers || isSmall && !s.reader.hasPartialCommand()
}
