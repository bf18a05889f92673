package quota

import (
	"runtime"
	"time"
)

// The costs of this file are microseconds of CPU time. journal/idle-rounds.md has the design and the tuning.
const (
	// OverheadBurst is the cost that may start at once in a NewOverheadResource.
	OverheadBurst = 16_000
	// maxOverheadPerCPU is its highest rate, at which the accept loops still drain the kernel's queues.
	maxOverheadPerCPU = 500_000
	// MaxOverheadDelay sets its lowest rate, which is that of a server that is busy for other reasons.
	MaxOverheadDelay = 8 * time.Millisecond

	// roundCost is about what one kind of work adds to another request's wait for the CPU.
	roundCost = 300
)

// An IdleWaiter returns once the process has done the work that was ready at the call, has offered its CPU to other
// processes, and has looked for new input. That time is a round.
type IdleWaiter func()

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

// NewRefusalScheduler returns the scheduler of one port's refusals. They take the CPU time that nothing else needs, in
// short rounds. Without waitForIdle they take at most half of the CPU time.
func NewRefusalScheduler(waitForIdle IdleWaiter) *Scheduler {
	return NewScheduler(newIdleResource(waitForIdle))
}

// NewConnectionScheduler is NewRefusalScheduler for one port's new connections. The newest goes first, because the client of
// an old one has probably timed out. So the backlog of a burst delays nobody after it.
func NewConnectionScheduler(waitForIdle IdleWaiter) *Scheduler {
	resource := newIdleResource(waitForIdle)
	resource.IsNewestFirst = true
	return NewScheduler(resource)
}

// newIdleResource needs no count of the CPUs, because a round ends as soon as any of them is idle.
func newIdleResource(waitForIdle IdleWaiter) Resource {
	if waitForIdle == nil {
		return NewOverheadResource(0, nil)
	}
	return Resource{
		// The burst lets a pool open its connections, and a served request pay for its refusals.
		Burst:   3 * roundCost,
		GetRate: func(time.Time) float64 { return roundCost / MaxOverheadDelay.Seconds() },
		WaitForRound: func(int) float64 {
			waitForIdle()
			return roundCost
		},
	}
}

// NewExecutionScheduler returns the scheduler of admitted requests that each have a goroutine, or nil without waitForIdle.
// The runtime would run those in the order of their arrival. Each tenant gets roundCost, so that a server which many tenants
// keep busy loses no batching. The rate is for the long rounds of a server whose event loops are never idle.
func NewExecutionScheduler(waitForIdle IdleWaiter) *Scheduler {
	if waitForIdle == nil {
		return nil
	}
	return NewScheduler(Resource{
		Burst:   roundCost,
		GetRate: func(time.Time) float64 { return roundCost / time.Millisecond.Seconds() },
		WaitForRound: func(tenantCount int) float64 {
			waitForIdle()
			return roundCost * float64(tenantCount)
		},
	})
}
