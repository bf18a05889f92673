package client

import (
	"context"
	"runtime"
	"time"
)

const (
	// A group is complete once it has not grown for quietTime. maxYields bounds that wait.
	quietTime = 20 * time.Microsecond
	maxYields = 128
	// A busy client waits for the first half of a stage for at most the hold limit over this divisor.
	stageWaitDivisor = 8
)

// gatherCallsLocked releases the stripe's mutex until the calls that are concurrent with the opener's are likely to have
// joined. previous is a wake group of the action, or nil. isResuming means that its callers were still resuming when the opener called.
//
// The opener of a sealed group waits for nothing. Any other has an unfinished call, whose wake group will be published after
// previous. So a wake group waits only for earlier ones, and there is no cycle.
func (g *group) gatherCallsLocked(ctx context.Context, previous *wakeGroup, isResuming bool) {
	if !g.isSealed && previous != nil && !isResuming && !previous.isHalfReplaced() {
		g.waitForStageLocked(ctx, previous)
	}
	if g.isSealed {
		return
	}
	g.lane.stripe.mutex.Unlock()
	defer g.lane.stripe.mutex.Lock()
	if previous != nil && isResuming {
		// Each goroutine makes a series of calls. They are runnable, so this needs no timeout.
		if previous.resumed.Wait(); previous.isReplaced() {
			return
		}
	}
	g.yieldWhileGrowing(previous)
}

// waitForStageLocked serves an action that starts new goroutines for each stage. On a busy machine, the thread that the
// first of them wakes often preempts the one that is starting the others, and yielding does not let that one run.
func (g *group) waitForStageLocked(ctx context.Context, previous *wakeGroup) {
	if holdLimit := g.core.batcher.queueing.computeHoldLimit(); holdLimit > 0 {
		timer := time.NewTimer(holdLimit / stageWaitDivisor)
		defer timer.Stop()
		g.waitLocked(ctx, 0, previous.halfReplaced, timer.C)
	}
}

// yieldWhileGrowing measures time rather than yields, because one yield of a busy process runs every
// runnable goroutine, and one of an idle process none.
func (g *group) yieldWhileGrowing(previous *wakeGroup) {
	// The action's calls in other groups also show that its goroutines are still calling.
	counter := &g.callCount
	if previous != nil {
		counter = &previous.laterCallCount
	}
	previousCount, grownAt := counter.Load(), time.Now()
	for range maxYields {
		runtime.Gosched()
		if g.callCount.Load() >= maxGroupCalls {
			return
		} else if count := counter.Load(); count != previousCount {
			previousCount, grownAt = count, time.Now()
		} else if time.Since(grownAt) >= quietTime {
			return
		}
	}
}
