package raftlog

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"
)

// Entries have user data, such as deleted values and the replies of scripts, that the state machine keeps for only a day.
// A byte spends up to sealInterval in its segment while that is written, then as a young segment, as the spare, and as the stale
// content of a recycled file. With segmentRetention that adds up to 24 hours.
const (
	sealInterval     = time.Hour
	segmentRetention = 20 * time.Hour
)

// expiryState is the result of Store.ExpireSegments.
type expiryState struct {
	// Segments up to expiredSequence are dropped at any size, and those up to agedSequence are not recycled.
	expiredSequence, agedSequence atomic.Uint32
	// tailSequence has received the records since tailObservedAt. Both are guarded by Store.mutex.
	tailSequence   uint32
	tailObservedAt time.Time
}

// ExpireSegments starts to drop the segments that were last written over segmentRetention before now. It must be called
// about every minute, and may need the disk space for a new segment.
func (s *Store) ExpireSegments(now time.Time) error {
	tailSequence := s.sealOldSegment(now)
	sequences, err := s.directory.listSequences(segmentSuffix)
	if err != nil {
		return err
	}
	for _, sequence := range sequences {
		info, err := s.options.FS.Stat(s.directory.makePath(sequence, segmentSuffix))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		// The newest segment with an age decides, because a copy or a wrong clock can make an earlier one look young.
		if age := now.Sub(info.ModTime()); sequence < tailSequence && age >= sealInterval {
			if s.expiry.agedSequence.Store(sequence); age >= segmentRetention {
				s.expiry.expiredSequence.Store(sequence)
				notify(s.wakeTruncator)
			}
		}
	}
	return nil
}

// sealOldSegment starts a new segment every sealInterval, and returns the sequence of the last one.
func (s *Store) sealOldSegment(now time.Time) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopped {
		return 0
	}
	expiry := &s.expiry
	if s.segments[len(s.segments)-1].sequence == expiry.tailSequence && now.Sub(expiry.tailObservedAt).Abs() >= sealInterval {
		s.startSegmentLocked()
	}
	if sequence := s.segments[len(s.segments)-1].sequence; sequence != expiry.tailSequence {
		expiry.tailSequence, expiry.tailObservedAt = sequence, now
	}
	return expiry.tailSequence
}
