package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// laneWindow is the number of unanswered frames at which a lane holds further calls back.
	laneWindow = 8
	// A group at either limit is sent at once. Both are far below the limits of a request.
	maxGroupCalls = 512
	maxGroupBytes = 256 << 10
	// maxMergedCallBytes keeps a large value from delaying small calls.
	maxMergedCallBytes = 32 << 10
	// Calls merge if their deadlines differ by at most the remaining time over this divisor.
	deadlineToleranceDivisor = 8
	// speculativeGroupCount is how many groups of an action yield, while frames queue, before it counts as sequential.
	speculativeGroupCount = 3
	// initialGroupCapacity is the number of states for which a group that expects further calls has room.
	initialGroupCapacity = 32
	// A call that has missed a frame by less than the hold limit over this divisor is not held.
	nearMissDivisor = 16

	batcherStripes = 16
)

// batcher merges concurrent single calls into executions. It has no goroutine: the call that opens a
// group sends it, after waiting for runnable goroutines to join. journal/single-calls.md
// has the design.
type batcher struct {
	stripes  [batcherStripes]batcherStripe
	queueing queueingEstimator
}

type batcherStripe struct {
	mutex sync.Mutex
	// lanes has an entry only while the lane has an open group or an unanswered frame.
	lanes map[laneKey]*lane
}

// laneKey is what calls must have in common to share a request. Reads are apart from writes, so
// that they never wait for an fsync.
type laneKey struct {
	namespace string
	action    *action
	isWrite   bool
	// traceParent is empty unless the call is sampled.
	traceParent string
	// adapterTimeout is the timeout of ExecuteIndependent, and 0 for other calls.
	adapterTimeout time.Duration
	// hasIntents is that of the admission.Decision of ExecuteIndependent.
	hasIntents bool
}

// lane and its groups are guarded by the stripe's mutex.
type lane struct {
	key           laneKey
	stripe        *batcherStripe
	inFlightCount int
	// adapterCallerCount and sealedCallCount sum those of the unanswered frames.
	adapterCallerCount int
	sealedCallCount    int
	lastStartedAt      time.Time
	openGroups         []*group
}

// group is an execution that calls can join until it is sealed.
type group struct {
	execution
	firstDeadline time.Time
	payloadBytes  int
	// addsData keeps unrelated deletes out of a frame that full disks refuse. It is false within an action, whose writes are refused together.
	addsData bool
	// callCount counts a scan as its limit.
	callCount atomic.Int32
	// openerDone is the Done channel of the opener's context.
	openerDone <-chan struct{}
	// previousWakeGroup and isPreviousResuming are the opener's arguments of gatherCallsLocked.
	previousWakeGroup  *wakeGroup
	isPreviousResuming bool
	isSealed           bool
	// wake, unless nil, is closed once the group is sealed or fewer than window frames are unanswered.
	wake   chan struct{}
	window int
}

// countMergedCalls returns how much of maxGroupCalls operation takes, or 0 if it needs a frame of its
// own. A frame is answered as a whole, so an operation that can take long is not merged.
func countMergedCalls(operation *wire.Operation) int {
	switch {
	case operation.PayloadBytes() > maxMergedCallBytes:
		return 0
	case operation.HasSingleRow():
		return 1
	case operation.Type == wire.OpScan && operation.GetOptions().GetLimit() <= wire.DefaultScanLimit:
		return int(cmp.Or(operation.GetOptions().GetLimit(), wire.DefaultScanLimit))
	default:
		return 0
	}
}

// lockGroup returns an open group of the lane of key, with the stripe's mutex held. If the group is new,
// the caller is its opener and must call startWhenComplete.
func (c *core) lockGroup(now time.Time, key laneKey, deadline time.Time, addsData bool) (_ *group, isOpener bool) {
	target := c.batcher.lockLane(key)
	tolerance := deadline.Sub(now) / deadlineToleranceDivisor
	for _, open := range target.openGroups {
		if open.addsData == addsData && deadline.Sub(open.firstDeadline).Abs() <= tolerance {
			// The execution takes the latest deadline; a caller with an earlier one aborts only its own operation.
			if deadline.After(open.deadline) {
				open.deadline = deadline
			}
			return open, false
		}
	}
	opened := &group{firstDeadline: deadline, addsData: addsData}
	c.initializeExecution(&opened.execution, key.namespace, key.action, key.traceParent, deadline)
	opened.lane, target.openGroups = target, append(target.openGroups, opened)
	if opened.expectsCallsLocked() {
		opened.states = make([]*operationState, 0, initialGroupCapacity)
	}
	return opened, true
}

// lockLane returns the lane of key, with its stripe's mutex held.
func (b *batcher) lockLane(key laneKey) *lane {
	stripe := &b.stripes[0]
	if key.action != nil {
		stripe = &b.stripes[key.action.id%batcherStripes]
	}
	stripe.mutex.Lock()
	found := stripe.lanes[key]
	if found == nil {
		if stripe.lanes == nil {
			stripe.lanes = map[laneKey]*lane{}
		}
		found = &lane{key: key, stripe: stripe}
		stripe.lanes[key] = found
	} else if key.action != nil && !key.action.isConcurrent.Load() {
		key.action.isConcurrent.Store(true)
	}
	return found
}

// expectsCallsLocked reports whether other goroutines are likely to call at the same time. If not, a call
// is sent without yielding.
func (g *group) expectsCallsLocked() bool {
	return g.lane.inFlightCount > 0 || g.action != nil &&
		(g.action.isConcurrent.Load() || g.action.groupCount.Load() < speculativeGroupCount && g.core.batcher.queueing.computeHoldLimit() > 0)
}

// finishJoiningAndUnlock follows the addition of callCount calls to g.states. It starts a group that is
// complete already, and otherwise reports whether the caller must call startWhenComplete.
func (g *group) finishJoiningAndUnlock(isOpener bool, callCount, payloadBytes int) (mustStart bool) {
	g.payloadBytes += payloadBytes
	if g.callCount.Add(int32(callCount)) >= maxGroupCalls || g.payloadBytes >= maxGroupBytes || g.isFullForAdapter() ||
		isOpener && !g.expectsCallsLocked() {
		g.sealAndUnlock()
		g.start()
		return false
	}
	g.lane.stripe.mutex.Unlock()
	return isOpener
}

// startWhenComplete waits for further calls and for the lane's window, and starts the group unless the
// call that filled it has. ctx is the opener's.
func (g *group) startWhenComplete(ctx context.Context, openedAt time.Time) {
	l := g.lane
	l.stripe.mutex.Lock()
	g.gatherCallsLocked(ctx, g.previousWakeGroup, g.isPreviousResuming)
	if holdLimit := g.computeHoldLimitLocked(openedAt); holdLimit > 0 {
		timer := time.NewTimer(holdLimit)
		g.waitForWindowLocked(ctx, 1, timer.C)
		timer.Stop()
	}
	for !g.isSealed && l.inFlightCount >= l.computeWindowLocked() && ctx.Err() == nil {
		g.waitForWindowLocked(ctx, l.computeWindowLocked(), nil)
	}
	if g.isSealed {
		l.stripe.mutex.Unlock()
		return
	}
	g.sealAndUnlock()
	if err := ctx.Err(); err != nil {
		g.abortOpenerContext(err)
	}
	g.start()
}

// computeHoldLimitLocked returns how long an action's calls wait for its unanswered frames, to leave with the callers of those.
func (g *group) computeHoldLimitLocked(openedAt time.Time) time.Duration {
	l, queueing := g.lane, &g.core.batcher.queueing
	if g.action == nil || g.isSealed || l.inFlightCount == 0 {
		return 0
	}
	// While frames queue in the cluster, all calls wait, except one that has only just missed a frame and would lose a whole round trip.
	if holdLimit := queueing.computeHoldLimit(); holdLimit > 0 && openedAt.Sub(l.lastStartedAt) > holdLimit/nearMissDivisor {
		return holdLimit
	}
	// Goroutines that waited for another frame, usually one of writes, while more calls left have fallen behind. They rejoin the
	// others once, or each of their remaining reads would take a frame. A late call of those others' own stage does not qualify.
	previous := g.previousWakeGroup
	if !l.key.isWrite && previous != nil && l.lastStartedAt.Before(previous.startedAt) && len(g.states) < l.sealedCallCount {
		return queueing.getMeanLatency()
	}
	return 0
}

// waitForWindowLocked releases the stripe's mutex until fewer than window frames are unanswered, and the
// callers of the answered frame have had time to join.
func (g *group) waitForWindowLocked(ctx context.Context, window int, timeout <-chan time.Time) {
	g.waitLocked(ctx, window, nil, timeout)
	if g.action != nil && g.lane.inFlightCount < window {
		g.gatherCallsLocked(ctx, g.action.latestWakeGroup.Load(), true)
	}
}

// waitLocked releases the stripe's mutex until the group is sealed, fewer than window frames are unanswered,
// event is closed, or timeout or ctx ends.
func (g *group) waitLocked(ctx context.Context, window int, event <-chan struct{}, timeout <-chan time.Time) {
	wake := make(chan struct{})
	g.wake, g.window = wake, window
	g.lane.stripe.mutex.Unlock()
	defer g.lane.stripe.mutex.Lock()
	select {
	case <-wake:
	case <-event:
	case <-timeout:
	case <-ctx.Done():
	}
}

func (g *group) wakeOpenerLocked() {
	if g.wake != nil {
		close(g.wake)
		g.wake = nil
	}
}

func (g *group) sealAndUnlock() {
	l := g.lane
	g.isSealed = true
	if g.action != nil {
		g.action.groupCount.Add(1)
	}
	g.wakeOpenerLocked()
	l.openGroups = slices.DeleteFunc(l.openGroups, func(other *group) bool { return other == g })
	l.inFlightCount++
	l.lastStartedAt = time.Now()
	g.sealedCallCount = len(g.states)
	l.sealedCallCount += g.sealedCallCount
	l.adapterCallerCount += g.adapterCallerCount
	l.stripe.mutex.Unlock()
}

// releaseWindow follows a frame that is answered or overdue.
func (l *lane) releaseWindow(adapterCallerCount, sealedCallCount int) {
	l.stripe.mutex.Lock()
	defer l.stripe.mutex.Unlock()
	l.inFlightCount, l.adapterCallerCount = l.inFlightCount-1, l.adapterCallerCount-adapterCallerCount
	l.sealedCallCount -= sealedCallCount
	for _, open := range l.openGroups {
		if l.inFlightCount < open.window || adapterCallerCount > 0 && l.inFlightCount < l.computeWindowLocked() {
			open.wakeOpenerLocked()
		}
	}
	if l.inFlightCount == 0 && len(l.openGroups) == 0 {
		delete(l.stripe.lanes, l.key)
	}
}
