package quota

import (
	"runtime"
	"time"
)

// Overhead is the work that shedding cannot control: connections, handshakes and refusals. Its costs are in
// microseconds of CPU time. journal/http-overhead.md has their measurement and the tuning.
const (
	// OverheadBurst is the cost that may start at once.
	OverheadBurst = 16_000
	// maxOverheadPerCPU is the highest rate, at which the accept loops still drain the kernel's queues.
	maxOverheadPerCPU = 500_000
	// MaxOverheadDelay sets the lowest rate, which is that of a server that is busy for other reasons.
	MaxOverheadDelay = 8 * time.Millisecond
)

// NewOverheadResource returns a resource of which window passes in the time that one request waits for the CPU, so that
// a request finds about that much ahead of it. getCPUDelay may be nil.
func NewOverheadResource(window float64, getCPUDelay func(now time.Time) time.Duration) Resource {
	maxRate := maxOverheadPerCPU * float64(runtime.GOMAXPROCS(0))
	return Resource{Burst: OverheadBurst, GetRate: func(now time.Time) float64 {
		if getCPUDelay == nil {
			return maxRate
		}
		return min(window/min(getCPUDelay(now), MaxOverheadDelay).Seconds(), maxRate)
	}}
}

// NewConnectionScheduler returns the scheduler of one port's new connections. The newest goes first, because the client of
// an old one has probably timed out. So the backlog of a burst delays nobody after it.
func NewConnectionScheduler(window float64, getCPUDelay func(now time.Time) time.Duration) *Scheduler {
	scheduler := NewScheduler(NewOverheadResource(window, getCPUDelay))
	scheduler.queue.IsNewestFirst = true
	return scheduler
}
