package client

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// laneWindow is the window of the lanes of single calls.
	laneWindow = 8
	// A group at either limit is sent at once. Both are far below the limits of a request.
	maxGroupCalls = 512
	maxGroupBytes = 256 << 10
	// maxMergedCallBytes keeps a large value from delaying small calls.
	maxMergedCallBytes = 32 << 10
	// Calls merge if their deadlines differ by at most the remaining time over this divisor.
	deadlineToleranceDivisor = 8
	// A group is sent once it has not grown for quietYields scheduler yields per unanswered frame
	// of its lane, or after maxYields.
	quietYields = 4
	maxYields   = 256

	batcherStripes = 16
)

// batcher merges concurrent single calls into executions, without a timer. A call on an idle lane
// is sent at once. Otherwise it opens a group and yields the processor while runnable goroutines
// join. If the lane's window is full, the group stays open until a frame is answered or overdue.
type batcher struct {
	stripes [batcherStripes]batcherStripe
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
	// window is the number of unanswered frames at which the lane holds further calls back.
	window int
}

type lane struct {
	key           laneKey
	stripe        *batcherStripe
	inFlightCount int
	openGroups    []*group
}

// group is an execution that has not started.
type group struct {
	execution     *execution
	firstDeadline time.Time
	payloadBytes  int
	callCount     atomic.Int32
	isSealed      bool
	// isParked is true once the group only waits for the lane's window.
	isParked bool
}

// submit adds state to an execution that is or will be started, and returns that execution.
func (c *core) submit(now time.Time, key laneKey, deadline time.Time, state *operationState) *execution {
	payloadBytes := state.operation.PayloadBytes()
	// A frame is answered as a whole, so an operation that can take long is not merged.
	if !state.operation.HasSingleKey() || payloadBytes > maxMergedCallBytes {
		run := c.newExecution(key.namespace, key.action, key.traceParent, deadline)
		run.states = []*operationState{state}
		run.start(nil)
		return run
	}
	return c.joinGroup(now, key, deadline, payloadBytes, state)
}

// joinGroup adds states to one group of the lane of key, and returns that group's execution.
func (c *core) joinGroup(now time.Time, key laneKey, deadline time.Time, payloadBytes int, states ...*operationState) *execution {
	target := c.batcher.lockLane(key)
	joined := target.findGroupLocked(now, deadline)
	isOpener := joined == nil
	if isOpener {
		joined = &group{execution: c.newExecution(key.namespace, key.action, key.traceParent, deadline), firstDeadline: deadline}
		target.openGroups = append(target.openGroups, joined)
	}
	isFull := joined.addLocked(states, deadline, payloadBytes)
	inFlightCount := target.inFlightCount
	if isFull || (isOpener && inFlightCount == 0) {
		target.startAndUnlock(joined)
		return joined.execution
	}
	target.stripe.mutex.Unlock()
	if isOpener {
		joined.yieldWhileGrowing(quietYields * min(inFlightCount, key.window))
		target.startOrPark(joined)
	}
	return joined.execution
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
	}
	return found
}

func (l *lane) findGroupLocked(now, deadline time.Time) *group {
	tolerance := deadline.Sub(now) / deadlineToleranceDivisor
	for _, open := range l.openGroups {
		if deadline.Sub(open.firstDeadline).Abs() <= tolerance {
			return open
		}
	}
	return nil
}

// addLocked adds calls and reports whether the group is full. The execution takes the latest
// deadline; a caller with an earlier one aborts only its own operation.
func (g *group) addLocked(states []*operationState, deadline time.Time, payloadBytes int) bool {
	g.execution.states = append(g.execution.states, states...)
	if deadline.After(g.execution.deadline) {
		g.execution.deadline = deadline
	}
	g.payloadBytes += payloadBytes
	return g.callCount.Add(int32(len(states))) >= maxGroupCalls || g.payloadBytes >= maxGroupBytes
}

func (g *group) yieldWhileGrowing(quietLimit int) {
	previousCount, quietCount := int32(1), 0
	for range maxYields {
		runtime.Gosched()
		if count := g.callCount.Load(); count != previousCount {
			previousCount, quietCount = count, 0
		} else if quietCount++; quietCount >= quietLimit {
			return
		}
	}
}

func (l *lane) startOrPark(open *group) {
	l.stripe.mutex.Lock()
	if !open.isSealed && l.inFlightCount < l.key.window {
		l.startAndUnlock(open)
		return
	}
	open.isParked = true
	l.stripe.mutex.Unlock()
}

func (l *lane) startAndUnlock(open *group) {
	open.isSealed = true
	l.openGroups = slices.DeleteFunc(l.openGroups, func(other *group) bool { return other == open })
	l.inFlightCount++
	l.stripe.mutex.Unlock()
	open.execution.start(l.releaseWindow)
}

// releaseWindow starts the oldest parked group in place of a frame that is answered or overdue.
func (l *lane) releaseWindow() {
	l.stripe.mutex.Lock()
	l.inFlightCount--
	if index := slices.IndexFunc(l.openGroups, func(open *group) bool { return open.isParked }); index >= 0 {
		l.startAndUnlock(l.openGroups[index])
		return
	}
	if l.inFlightCount == 0 && len(l.openGroups) == 0 {
		delete(l.stripe.lanes, l.key)
	}
	l.stripe.mutex.Unlock()
}
