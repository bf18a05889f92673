package eventloop

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxYieldCount is how often a loop without events yields before it waits.
	maxYieldCount = 3
	// minSwitchTime is the shortest yield during which another thread has run.
	minSwitchTime = 20 * time.Microsecond
	// maxMeanYieldTime is somewhat less than the kernel's time slice, which a CPU-bound thread uses up.
	maxMeanYieldTime = 2500 * time.Microsecond
	// maxYieldSample keeps a single stall from suspending the yields.
	maxYieldSample   = 4 * time.Millisecond
	yieldSampleCount = 64
	yieldSuspension  = 250 * time.Millisecond
)

// yielder offers the CPU of a loop without events to other threads. On an idle CPU that takes a microsecond. On a
// busy one events arrive meanwhile, which then need no wake-up and share a batch. But a thread that has yielded does
// not preempt as a woken one does, so beside CPU-bound threads the yields are suspended (journal/event-loops.md).
// Concurrent updates may lose a sample.
type yielder struct {
	// meanTime is a moving average of the yields during which another thread ran.
	meanTime atomic.Int64
	resumeAt atomic.Pointer[time.Time]
}

// tryYield returns false during a suspension.
func (y *yielder) tryYield() bool {
	startedAt := time.Now()
	if y.isSuspended(startedAt) {
		return false
	}
	_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
	y.recordYield(startedAt, time.Since(startedAt))
	return true
}

func (y *yielder) isSuspended(now time.Time) bool {
	resumeAt := y.resumeAt.Load()
	return resumeAt != nil && now.Before(*resumeAt)
}

func (y *yielder) recordYield(startedAt time.Time, duration time.Duration) {
	if duration < minSwitchTime {
		return
	}
	mean := time.Duration(y.meanTime.Load())
	mean += (min(duration, maxYieldSample) - mean) / yieldSampleCount
	if y.meanTime.Store(int64(mean)); min(mean, duration) > maxMeanYieldTime {
		y.resumeAt.Store(new(startedAt.Add(yieldSuspension)))
	}
}
