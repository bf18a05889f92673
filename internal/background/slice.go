// Package background runs the work of a storage node for which no request waits: follower applies, drains of write
// buffers, flushes, compactions and sweeps. Neither the Go scheduler nor an unprivileged thread has a priority that
// can be lowered and raised again, so such work runs in short slices and offers its CPU to other threads between them
// (journal/background-work.md).
//
// Invariants:
//   - A slice ends at its work's first check after SliceTime, so a request waits about that long for a CPU.
//   - Yielding slows no work by more than a fixed factor, however busy the CPUs are.
package background

import "github.com/kiwave/kvgate/internal/tailprobe"

import "time"

const (
	// SliceTime is how long background work keeps a CPU.
	SliceTime = 250 * time.Microsecond
	// yieldTimePerSlice bounds the mean time of the yields, so the work keeps a quarter of its speed.
	yieldTimePerSlice = 3 * SliceTime
	// maxYieldDebt is how far the yields may exceed that mean. It spans a peak of requests.
	maxYieldDebt = 50 * time.Millisecond
	// A yield of more than contendedYieldTime shows that requests queue for the CPU. The kernel would still give the work an equal
	// share, so it then sleeps for twice that yield, up to maxSleepTime (journal/late-windows.md).
	contendedYieldTime, maxSleepTime = time.Millisecond, 10 * time.Millisecond
	// bytesPerCheck takes about a tenth of SliceTime to copy, check and compress.
	bytesPerCheck = 4 << 10
)

// A Slice is the current period of background work on one goroutine. A nil Slice never ends.
type Slice struct {
	startedAt time.Time
	yieldDebt time.Duration
	// uncheckedBytes is the work since ChargeBytes last read the clock.
	uncheckedBytes int
}

// IsUsedUp reports whether the work must yield. That is true of the zero value.
func (s *Slice) IsUsedUp() bool {
	return s != nil && time.Since(s.startedAt) >= SliceTime
}

// YieldIfUsedUp starts the next slice after the garbage collector and the threads that wait for this CPU.
// No request may wait for the caller.
func (s *Slice) YieldIfUsedUp() {
	if s.IsUsedUp() {
		WaitForCollection()
		s.startNext(yieldCPU)
	}
}

// ChargeBytes is YieldIfUsedUp for a loop over small items, whose work takes about as long as reading the clock.
func (s *Slice) ChargeBytes(sizeBytes int) {
	if s.uncheckedBytes += sizeBytes; s.uncheckedBytes >= bytesPerCheck {
		s.uncheckedBytes = 0
		s.YieldIfUsedUp()
	}
}

func (s *Slice) startNext(yield func()) {
	s.startedAt = time.Now()
	if s.yieldDebt = max(s.yieldDebt-yieldTimePerSlice, 0); s.yieldDebt < maxYieldDebt && !tailprobe.C.Load() {
		yield()
		if yieldTime := time.Since(s.startedAt); yieldTime > contendedYieldTime {
			startedAt := time.Now()
			time.Sleep(min(2*yieldTime, maxSleepTime))
			tailprobe.Record("sleep", startedAt, 0)
		}
		yieldTime := time.Since(s.startedAt)
		s.startedAt = s.startedAt.Add(yieldTime)
		s.yieldDebt += yieldTime
	}
}
