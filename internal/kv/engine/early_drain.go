package engine

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/background"
)

// A buffer is drained early, when that takes one slice of background work, so that neither a read nor another thread
// waits for a full list. That costs up to twice the CPU time per write, so early drains get only a small share of the
// CPUs. Above that write rate the lists grow until they are full (journal/background-work.md).
const (
	earlyDrainCPUShare = 1.0 / 32
	// maxEarlyDrainCPUCount bounds the CPUs of which that is a share. On more, a full list rarely delays another thread.
	maxEarlyDrainCPUCount = 2
	// maxEarlyDrainBurst lets all followers apply at one tick.
	maxEarlyDrainBurst = 10 * time.Millisecond
	drainTimePerWrite  = time.Microsecond
	drainTimePerKiB    = 500 * time.Nanosecond
)

// newEarlyDrainBudget returns a limiter whose tokens are nanoseconds.
func newEarlyDrainBudget(cpuCount int) *rate.Limiter {
	share := earlyDrainCPUShare * float64(min(cpuCount, maxEarlyDrainCPUCount))
	return rate.NewLimiter(rate.Limit(share*float64(time.Second)), int(maxEarlyDrainBurst))
}

func (l *WriteList) estimateDrainTime() time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(len(l.writes))*drainTimePerWrite + time.Duration(l.sizeBytes>>10)*drainTimePerKiB
}

// chargeDrain also takes the drains of full lists, so that early drains stop altogether at a high write rate. The budget
// may go into a bounded debt, or only short lists would ever fit in it.
func (s *writeBuffers) chargeDrain(drainTime time.Duration) {
	if s.earlyDrainBudget.Tokens() > -float64(maxEarlyDrainBurst) {
		s.earlyDrainBudget.ReserveN(time.Now(), int(min(drainTime, maxEarlyDrainBurst)))
	}
}

// queueEarlyDrain follows a commit.
func (b *WriteBuffer) queueEarlyDrain(drainTime time.Duration) {
	all := b.engine.buffers
	if drainTime >= background.SliceTime && !b.isQueued.Load() && all.earlyDrainBudget.Tokens() > 0 {
		all.chargeDrain(drainTime)
		b.isQueued.Store(true)
		b.engine.queue.Add(b.drainEarly)
	}
}

// drainEarly does nothing if a read has drained the buffer since it was queued.
func (b *WriteBuffer) drainEarly(*background.Slice) {
	b.mutex.Lock()
	drainTime := b.active.estimateDrainTime()
	b.mutex.Unlock()
	if drainTime >= background.SliceTime {
		_ = b.Drain() // A drain fails only with the engine, which later calls report.
	}
	b.isQueued.Store(false)
}
