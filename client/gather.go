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

// gatherCalls returns once the calls that are concurrent with the opener's are likely to have joined. previous is
// the action's latest wave, or nil. isResuming means that the opener called before all of that wave's callers had resumed.
func (g *group) gatherCalls(ctx context.Context, previous *wave, isResuming bool) {
	switch {
	case previous == nil:
	case isResuming:
		// Each goroutine makes a series of calls. They are runnable, so this needs no timeout.
		if previous.resumed.Wait(); previous.isReplaced() {
			return
		}
	case !previous.isHalfReplaced():
		g.waitForStage(ctx, previous)
	}
	g.yieldWhileGrowing()
}

// waitForStage serves an action that starts new goroutines for each stage. On a busy machine, the thread that the
// first of them wakes often preempts the one that is starting the others, and yielding does not let that one run.
func (g *group) waitForStage(ctx context.Context, previous *wave) {
	holdLimit := g.core.batcher.queueing.computeHoldLimit()
	if holdLimit == 0 {
		return
	}
	timer := time.NewTimer(holdLimit / stageWaitDivisor)
	defer timer.Stop()
	select {
	case <-previous.halfReplaced:
	case <-timer.C:
	case <-ctx.Done():
	}
}

// yieldWhileGrowing measures time rather than yields, because one yield of a busy process runs every
// runnable goroutine, and one of an idle process none.
func (g *group) yieldWhileGrowing() {
	previousCount, grownAt := g.callCount.Load(), time.Now()
	for range maxYields {
		runtime.Gosched()
		if count := g.callCount.Load(); count >= maxGroupCalls {
			return
		} else if count != previousCount {
			previousCount, grownAt = count, time.Now()
		} else if time.Since(grownAt) >= quietTime {
			return
		}
	}
}
