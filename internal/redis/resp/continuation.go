package resp

import (
	"sync/atomic"
	"time"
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
)

// A continuation tells which inputs of a connection form one pipeline. The protocol does not mark a pipeline's end.
// It does no I/O and reads no clock.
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

// An inputShape describes an input whose commands have been parsed.
type inputShape struct {
	// isLong means that a client may have divided a pipeline next to it, and isPartial that it ends inside a command.
	isLong, isPartial, hasFilledBuffer bool
}

// sessionStatus is what a continuation needs to know about its session at the end of an input.
type sessionStatus struct {
	hasFailed, isStopping, hasAction bool
	// hasRefusal is set outside an action if the rest of the pipeline must be refused.
	hasRefusal bool
}

// mayContinue reports whether the client may be in the middle of a pipeline.
func (c *continuation) mayContinue(now time.Time) bool {
	return c.isExpected || now.Sub(c.longInputEndedAt) < maxClosingGap
}

// getGapTimeout returns how long a pipeline may pause next to an input.
func (c *continuation) getGapTimeout(isLong bool) time.Duration {
	switch {
	case !isLong:
		return 0
	case c.isClosing:
		return maxClosingGap
	default:
		return max(min(maxInputGap, maxTotalInputGap-c.totalGap), 0)
	}
}

// startInput precedes the commands of an input. isLong is set if it or the previous one is long.
func (c *continuation) startInput(now time.Time, isLong bool) (inputNumber uint64, startsPipeline bool) {
	if !c.isExpected && !c.gapStartedAt.IsZero() {
		gap := now.Sub(c.gapStartedAt)
		c.isExpected = gap < c.getGapTimeout(isLong)
		c.totalGap += gap
	}
	if !c.isExpected {
		c.totalGap = 0
	}
	return c.latestInputNumber.Add(1), !c.isExpected
}

// finishInput precedes the last replies to an input. If it returns true, the session must wait for more of the pipeline before
// it sends them, and call recordWait. Whatever arrives before those replies cannot be a reaction to them.
func (c *continuation) finishInput(now time.Time, shape inputShape, status sessionStatus) (mustWait bool) {
	c.isExpected = shape.isPartial || shape.hasFilledBuffer
	c.isRead = false
	c.isClosing = status.isStopping
	c.gapStartedAt = time.Time{}
	if shape.isLong {
		c.longInputEndedAt = now
	}
	switch {
	case shape.isPartial || status.hasFailed:
	case status.isStopping || status.hasRefusal:
		return true
	case status.hasAction:
		// The action's segments send their replies themselves.
		c.gapStartedAt = now
	}
	return false
}

// recordWait follows the wait that finishInput has asked for. isRead means that the reader has received more.
func (c *continuation) recordWait(now time.Time, shape inputShape, isRead bool) {
	c.isRead, c.isExpected = isRead, isRead
	// The refusal of a short input is sent at once, but a long part may still follow.
	if !isRead && !shape.isLong {
		c.gapStartedAt = now
	}
}
