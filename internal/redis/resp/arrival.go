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

// inputTiming is what a session knows about the wait of its input. It does no I/O and reads no clock.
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

// An inputRead describes one read of a connection.
type inputRead struct {
	// queuedAt is input.queuedAt, and receivedAt the kernel's timestamp.
	queuedAt, receivedAt time.Time
	// isBehind is set if the read has left input unread.
	isBehind bool
}

// recordRead precedes the commands of an input. It returns when their pipeline arrived, and since when it has had no reply.
func (t *inputTiming) recordRead(now time.Time, read inputRead) (arrivedAt, silentSince time.Time) {
	t.queuedAt, silentSince = read.queuedAt, now
	if t.arrivals.unreadSince.IsZero() {
		t.queuedAt = now
		t.backlog = backlogMonitor{}
		if now.Sub(read.receivedAt) >= arrivalPrecision {
			// The sidecar has not run since the input arrived, and the client may have sent it again already.
			t.arrivals.unreadSince, silentSince = read.receivedAt, read.receivedAt
		}
	}
	return t.arrivals.recordRead(now, read.isBehind), silentSince
}

// recordCommands follows the parsing of an input, which has left pendingCount commands to execute.
func (t *inputTiming) recordCommands(shape inputShape, pendingCount int) {
	isSmall := pendingCount == 1 && !shape.hasFilledBuffer || pendingCount > 0 && !shape.isLong
	t.hasSeparateCallers = t.hasSeparateCallers || isSmall && !shape.isPartial
}

// mayHaveBacklog reports whether the current input may be waiting behind the commands of other callers.
func (t *inputTiming) mayHaveBacklog(now time.Time) bool {
	return t.hasSeparateCallers && !t.backlog.isBulkLoad && now.Sub(t.queuedAt) >= arrivalPrecision
}

// startSampleIfDue reports whether the caller must give t.backlog a sample.
func (t *inputTiming) startSampleIfDue(now time.Time) bool {
	isDue := now.Sub(t.sampledAt) >= arrivalPrecision
	if isDue {
		t.sampledAt = now
	}
	return isDue
}
