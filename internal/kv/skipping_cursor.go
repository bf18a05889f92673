package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// minDeadRangeSteps is the cost from which a run of dead keys is remembered.
	minDeadRangeSteps = 64
	// seekSteps is the cost of a seek past a known range. Counting it merges ranges that touch.
	seekSteps = 8
)

// A segmentCursor iterates over one key range after another.
type segmentCursor interface {
	startSegment(lower, upper []byte, reverse bool)
	readNext() (cursorPosition, error)
	// countSteps returns a counter of the keys and versions that have been passed.
	countSteps() uint64
}

// A deadRangeIndex is where a skippingCursor finds and records the dead ranges of its source.
type deadRangeIndex interface {
	FindRange(query cache.DeadRange, reverse bool) (cache.DeadRange, bool)
	AddRange(added cache.DeadRange)
}

// A skippingCursor returns the positions of source outside the known dead ranges, and records the
// costly ones that it finds. So only the first scan that meets a dead key pays for it.
type skippingCursor struct {
	source    segmentCursor
	index     deadRangeIndex
	auxiliary *auxiliaryReader
	// remaining has the keys after the current segment, and the epoch and time at which source is read.
	remaining cache.DeadRange
	reverse   bool
	// segmentUpper is nil between segments.
	segmentUpper []byte
	seekCount    uint64

	// The current run of dead keys is between the keys runStart and runEnd. hasRunEnd is false if it is empty.
	runStart, runEnd []byte
	hasRunEnd        bool
	runTimeMs        uint64
	runStartSteps    uint64
	// runSkippedSteps is the cost of the known ranges in the run.
	runSkippedSteps uint64
	// end is the bound of the traversal at which the last run ends.
	end []byte
}

// reset keeps the cursor's buffers.
func (c *skippingCursor) reset(source segmentCursor, index deadRangeIndex, auxiliary *auxiliaryReader, epoch, timeMs uint64) {
	*c = skippingCursor{
		source: source, index: index, auxiliary: auxiliary, remaining: cache.DeadRange{Epoch: epoch, TimeMs: timeMs},
		runStart: c.runStart, runEnd: c.runEnd,
	}
}

func (c *skippingCursor) startSegment(lower, upper []byte, reverse bool) {
	c.finishRun()
	c.remaining.Lower, c.remaining.Upper, c.reverse, c.segmentUpper = lower, upper, reverse, nil
	if reverse {
		lower, upper = upper, lower
	}
	c.runStart, c.end, c.runStartSteps = append(c.runStart[:0], lower...), upper, c.countSteps()
}

func (c *skippingCursor) countSteps() uint64 {
	return c.source.countSteps() + c.seekCount*seekSteps
}

func (c *skippingCursor) readNext() (cursorPosition, error) {
	for c.segmentUpper != nil || c.startNextSegment() {
		position, err := c.source.readNext()
		if err != nil {
			c.hasRunEnd = false
			return position, err
		}
		if position.state != cursorExhausted {
			c.observePosition(position)
			return position, nil
		}
		c.segmentUpper = nil
	}
	c.runEnd, c.hasRunEnd = append(c.runEnd[:0], c.end...), true
	c.finishRun()
	return cursorPosition{state: cursorExhausted}, nil
}

// startNextSegment starts the source on the keys up to the next dead range. It returns false at the end.
func (c *skippingCursor) startNextSegment() bool {
	for !c.remaining.IsEmpty() {
		segment := c.remaining
		dead, found := c.index.FindRange(c.remaining, c.reverse)
		switch {
		case !found:
			c.remaining.Lower = c.remaining.Upper
		case c.reverse && bytes.Compare(dead.Upper, segment.Upper) < 0:
			segment.Lower, c.remaining.Upper = dead.Upper, dead.Upper
		case !c.reverse && bytes.Compare(dead.Lower, segment.Lower) > 0:
			segment.Upper, c.remaining.Lower = dead.Lower, dead.Lower
		default:
			c.skipRange(dead)
			continue
		}
		c.source.startSegment(segment.Lower, segment.Upper, c.reverse)
		c.segmentUpper = segment.Upper
		return true
	}
	return false
}

func (c *skippingCursor) skipRange(dead cache.DeadRange) {
	if c.reverse {
		c.remaining.Upper = dead.Lower
	} else {
		c.remaining.Lower = dead.Upper
	}
	c.seekCount++
	c.runTimeMs, c.runSkippedSteps = max(c.runTimeMs, dead.TimeMs), c.runSkippedSteps+dead.StepCount
}

func (c *skippingCursor) observePosition(position cursorPosition) {
	position.row.ExpiresAtMs = c.auxiliary.findFinalExpiry(position.key, position.row)
	isLive := position.row.IsLive(c.remaining.TimeMs)
	c.runEnd, c.hasRunEnd = c.appendBound(c.runEnd[:0], position.key, !isLive), true
	if isLive {
		c.finishRun()
		c.runStart = c.appendBound(c.runStart[:0], position.key, true)
	} else {
		c.runTimeMs = max(c.runTimeMs, position.row.ExpiresAtMs)
	}
	// Another step of the source would pass every old version of the key, only to find the segment's end.
	if !c.reverse && position.state == cursorAtRow && layout.IsSuccessor(c.segmentUpper, position.key) {
		c.segmentUpper = nil
	}
}

// appendBound appends the range bound that lies before key in the cursor's direction, or after it.
func (c *skippingCursor) appendBound(buffer, key []byte, isAfter bool) []byte {
	if buffer = append(buffer, key...); isAfter != c.reverse {
		return append(buffer, 0)
	}
	return buffer
}

// finishRun records the current run if it was costly. It must be called when the traversal is abandoned.
func (c *skippingCursor) finishRun() {
	if !c.hasRunEnd {
		return
	}
	steps := c.countSteps()
	run := cache.DeadRange{Lower: c.runStart, Upper: c.runEnd, Epoch: c.remaining.Epoch, TimeMs: c.runTimeMs}
	if c.reverse {
		run.Lower, run.Upper = run.Upper, run.Lower
	}
	if steps-c.runStartSteps >= minDeadRangeSteps && !run.IsEmpty() {
		run.Lower, run.Upper, run.StepCount = slices.Clone(run.Lower), slices.Clone(run.Upper), min(steps-c.runStartSteps+c.runSkippedSteps, math.MaxUint32)
		c.index.AddRange(run)
	}
	c.hasRunEnd, c.runTimeMs, c.runStartSteps, c.runSkippedSteps = false, 0, steps, 0
}
