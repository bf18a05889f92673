// Package background runs the work of a storage node for which no request waits: follower applies, drains of write
// buffers, flushes, compactions and sweeps. Neither the Go scheduler nor an unprivileged thread has a priority that
// can be lowered and raised again, so such work runs in short slices and gives up its CPU between them
// (journal/background-work.md).
//
// Invariants:
//   - A slice ends at its work's first check after SliceTime, so a request waits about that long for a CPU.
//   - Work that falls behind is not this package's concern: its owner then runs it without yielding.
package background

import "github.com/kiwave/kvgate/internal/tailprobe"

import "time"

const (
	// SliceTime is how long background work keeps a CPU.
	SliceTime = 250 * time.Microsecond
	// maxYieldTime bounds the wait for an idle CPU between two slices.
	maxYieldTime = 8 * SliceTime
	// minSwitchTime is the shortest yield during which another thread has run.
	minSwitchTime = 20 * time.Microsecond
)

// A Slice is one period of background work on one goroutine. A nil Slice never ends.
type Slice struct {
	startedAt time.Time
}

// IsUsedUp reports whether the work must yield. That is true of the zero value.
func (s *Slice) IsUsedUp() bool {
	return s != nil && time.Since(s.startedAt) >= SliceTime
}

// YieldIfUsedUp starts the next slice once no other thread waits for this CPU. The caller must hold no lock.
func (s *Slice) YieldIfUsedUp() {
	if !s.IsUsedUp() {
		return
	}
	s.startedAt = time.Now()
	for deadline := s.startedAt.Add(maxYieldTime); ; {
		yieldedAt := s.startedAt
		yieldCPU()
		s.startedAt = time.Now()
		if tailprobe.OneYield.Load() || s.startedAt.Sub(yieldedAt) < minSwitchTime || s.startedAt.After(deadline) {
			return
		}
	}
}

func YieldOnce() { yieldCPU() }
