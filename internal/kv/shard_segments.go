package kv

import (
	"bytes"
	"math"
	"math/rand/v2"
)

// shardSegments seeks within fixed bounds, because new ones make Pebble load its blocks again, and a block can have a
// value of 4 MiB. A segment can pass its upper bound. Its length is geometrically distributed, so whether the cursor
// pauses at a tombstone is independent of where the segment has started, which can be at a foreign row.
//
// A segment that starts in a range which the previous one has just passed gets the same position, so each tombstone has
// one chance of a pause. Pebble omits such a seek too, but not after a step, and so not after a foreign row.
type shardSegments struct {
	storedSegments
	shardLower, shardUpper []byte
	// retained is the first position from retainedLower on, unless that is nil. The iterator has not moved since.
	retained      cursorPosition
	retainedLower []byte
	isSeekOmitted bool
}

func (s *shardSegments) startSegment(lower, _ []byte, _ bool) {
	s.isSeekOmitted = s.retainedLower != nil && bytes.Compare(s.retainedLower, lower) <= 0 &&
		(s.retained.state == cursorExhausted || bytes.Compare(lower, s.retained.key) <= 0)
	if s.isSeekOmitted {
		s.resetKeyBudget()
		return
	}
	s.start(s.shardLower, s.shardUpper, false, drawSegmentKeys())
	s.lower, s.retainedLower = lower, nil
}

// readNext requires a new segment after a pause.
func (s *shardSegments) readNext() (cursorPosition, error) {
	if s.isSeekOmitted {
		s.isSeekOmitted = false
		return s.retained, nil
	}
	isSeek := !s.isStarted
	position, err := s.storedCursor.readNext()
	if s.retainedLower = nil; isSeek {
		s.retainPosition(s.lower, position)
	}
	return position, err
}

// retainPosition makes position, which is the latest, the result of a seek to any key from lower up to it.
func (s *shardSegments) retainPosition(lower []byte, position cursorPosition) {
	s.retainedLower, s.retained = lower, position
}

// stepToward reads the position after a row below lower, which saves the seek to lower unless it is below that too.
func (s *shardSegments) stepToward(lower []byte) (cursorPosition, error) {
	s.resetKeyBudget()
	position, err := s.readNext()
	s.retainPosition(lower, position)
	return position, err
}

// restartKeyCount keeps a live row from counting toward the next pause.
func (s *shardSegments) restartKeyCount() {
	if !s.isBudgetSpent {
		s.resetKeyBudget()
	}
}

// resetKeyBudget also cancels a pause that a row has deferred.
func (s *shardSegments) resetKeyBudget() {
	s.isBudgetSpent, s.limit[0], s.remainingKeyCount = false, math.MaxUint8, drawSegmentKeys()+1
}

func drawSegmentKeys() int {
	return 1 + int(rand.ExpFloat64()*listingSegmentKeys)
}
