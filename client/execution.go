package client

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/balancer"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxAttemptsInFlight bounds the copies of one frame that hedging can have outstanding. An
// execution whose copies all went to paused gateways waits until its deadline.
const maxAttemptsInFlight = 5

// maxSpeculativeBytes bounds the payload of a speculative hedge. A larger frame is late because of its
// size, and the budget counts calls, so it would not limit the bytes replicated twice (journal/width.md).
const maxSpeculativeBytes = 512 << 10

// execution drives the operations of one batch, or of several merged calls, to their final results.
// It has no goroutine: callers, transport callbacks and the registry's timer advance it under its mutex.
//
// Every attempt carries all unfinished operations, in order. Operations are read only under the
// mutex and only while unfinished, so a caller that has finished its own may reuse their memory.
type execution struct {
	core        *core
	namespace   string
	tenant      string
	action      *action
	traceParent string
	// isOrdered is true if writes to one key must take effect in order.
	isOrdered bool
	// maxResultBytes, unless 0, is the size of results at which skipped reads are not sent again.
	maxResultBytes int
	// reserveResults, unless nil, is asked for the memory of each response.
	reserveResults wire.ResultReserver
	// earlierResultBytes is the part of maxResultBytes that the batch's earlier stages have used.
	earlierResultBytes int
	// done, if set, is closed when every operation is finished.
	done chan struct{}
	// arena, unless nil, holds the states and their results, but no value. See releaseArena.
	arena *wire.Arena
	// lane is nil unless the execution has merged calls.
	lane *lane
	// registryIndex is guarded by the registry's mutex.
	registryIndex int

	// The batcher may extend these until start. adapterCallerCount counts the merged calls of ExecuteIndependent.
	adapterCallerCount int
	// sealedCallCount is the number of merged calls with which the execution started.
	sealedCallCount int
	states          []*operationState
	deadline        time.Time

	mutex     sync.Mutex
	startedAt time.Time
	sheddingState
	unfinishedCount int
	// actionCount goes to the core when the execution completes.
	actionCount          actionCount
	hasFinishedOperation bool
	// finishedCalls, unless nil, are woken at the end of the current event.
	finishedCalls *wakeGroup
	// occupiesWindow ends with the event that sets isAnsweredOrOverdue or isComplete.
	occupiesWindow      bool
	isAnsweredOrOverdue bool
	isComplete          bool
	attempts            []*attempt
	// current is the latest attempt while it is unanswered.
	current  *attempt
	previous *balancer.Backend
	// Most executions have one attempt, which these two hold without an allocation.
	firstAttempt  attempt
	firstAttempts [1]*attempt

	// The timer sends the next frame at nextSendAt, unless that is zero or past the deadline.
	nextSendAt time.Time
	nextReason sendReason
	// stopContextWatch is set by watchOpenerContext.
	stopContextWatch func() bool

	retryCount, lostCount, unsentCount, deniedCount int
	// nextHedgeAge is the least age for a speculative hedge.
	nextHedgeAge     time.Duration
	isHedgePostponed bool
}

func (c *core) newExecution(namespace string, action *action, traceParent string, deadline time.Time) *execution {
	created := &execution{}
	c.initializeExecution(created, namespace, action, traceParent, deadline)
	return created
}

func (c *core) initializeExecution(e *execution, namespace string, action *action, traceParent string, deadline time.Time) {
	e.core, e.namespace, e.tenant, e.action, e.traceParent, e.deadline = c, namespace, c.config.Tenant, action, traceParent, deadline
	e.attempts = e.firstAttempts[:0]
}

// start sends the first frame.
func (e *execution) start() {
	e.mutex.Lock()
	now := time.Now()
	defer e.unlock(now)
	e.startedAt, e.occupiesWindow = now, e.lane != nil
	for _, state := range e.states {
		if !state.isDone {
			e.unfinishedCount++
		}
	}
	e.core.registry.add(e)
	e.prepareRequestInfoLocked(now)
	callCount := e.unfinishedCount
	e.sendLocked(now, reasonFirst)
	e.recordLocalLoadLocked(now, callCount)
}

// runToCompletion starts an execution that has a done channel, and returns when every operation is finished.
func (e *execution) runToCompletion(ctx context.Context) {
	if err := ctx.Err(); err != nil {
		e.abort(err)
		return
	}
	e.start()
	select {
	case <-e.done:
	case <-ctx.Done():
		e.abort(ctx.Err())
	}
}

// abort finishes every operation because of cause.
func (e *execution) abort(cause error) {
	e.mutex.Lock()
	defer e.unlock(time.Now())
	e.finishAllLocked(cause)
}

func (e *execution) handleTimer() {
	e.mutex.Lock()
	now := time.Now()
	defer e.unlock(now)
	e.isAnsweredOrOverdue = true
	if !now.Before(e.deadline) {
		e.finishAllLocked(context.DeadlineExceeded)
	} else if !e.nextSendAt.IsZero() && !now.Before(e.nextSendAt) && !e.postponeHedgeLocked(now) {
		e.sendLocked(now, e.nextReason)
	}
}

func (e *execution) finishAllLocked(cause error) {
	for _, state := range e.states {
		e.finishLocked(state, cause)
	}
}

func (e *execution) finishLocked(state *operationState, cause error) {
	if state.isDone {
		return
	}
	state.decideOutcome(cause)
	e.countActionLocked(state)
	if !e.startedAt.IsZero() {
		e.unfinishedCount--
	}
	if state.call != nil {
		if e.finishedCalls == nil {
			e.finishedCalls = &wakeGroup{}
		}
		e.finishedCalls.addCall(state.call)
	} else if state.waiter != nil {
		state.waiter.Done()
	}
}

// unlock ends every event: it completes the execution or sets the timer, releases the mutex and wakes the finished calls.
func (e *execution) unlock(now time.Time) {
	switch {
	case e.startedAt.IsZero() || e.isComplete:
	case e.unfinishedCount == 0:
		e.core.actionCounter.addCount(e.tenant, e.actionCount)
		e.completeLocked(now)
	default:
		e.setTimerLocked(now)
	}
	finished := e.takeFinishedCallsLocked(now)
	// An opener that the window holds must find the wake group, and the wake group's next calls must find the window free.
	if e.occupiesWindow && (e.isAnsweredOrOverdue || e.isComplete) {
		e.occupiesWindow = false
		e.lane.releaseWindow(e.adapterCallerCount, e.sealedCallCount)
	}
	e.mutex.Unlock()
	if finished != nil {
		finished.wakeCallers()
	}
}

// takeFinishedCallsLocked returns the wake group of the current event, or nil.
func (e *execution) takeFinishedCallsLocked(now time.Time) *wakeGroup {
	finished := e.finishedCalls
	if finished == nil {
		return nil
	}
	e.finishedCalls = nil
	if e.isComplete && len(e.attempts) == 0 {
		finished.hasReusableCalls, e.states = true, nil
	}
	if e.action != nil {
		finished.publishTo(now, e.action)
	}
	return finished
}

func (e *execution) setTimerLocked(now time.Time) {
	dueAt := e.deadline
	if isDueEarlier(e.nextSendAt, dueAt) {
		dueAt = e.nextSendAt
	}
	e.core.registry.schedule(now, e, dueAt)
}

func (e *execution) completeLocked(now time.Time) {
	e.isComplete = true
	e.core.registry.remove(e)
	if e.stopContextWatch != nil {
		e.stopContextWatch()
	}
	e.setPendingStartLocked(false)
	for _, unanswered := range e.attempts {
		// If Cancel is too late, the callback ends the frame.
		if unanswered.pending.Cancel() {
			e.core.fleet.abandonFrame(now, &unanswered.route)
		}
	}
	if e.done != nil {
		close(e.done)
	}
}

// releaseArena ends the caller's use of the states, which must all be finished. If an attempt is
// unanswered, its callback may still use them, so they are left to the garbage collector.
func (e *execution) releaseArena() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.attempts) == 0 {
		e.states = nil
		e.arena.Release()
	}
}

func (e *execution) scheduleLocked(sendAt time.Time, reason sendReason) {
	e.nextSendAt, e.nextReason = sendAt, reason
}

// sendLocked sends the unfinished operations to a gateway other than the previous one.
func (e *execution) sendLocked(now time.Time, reason sendReason) {
	e.nextSendAt = time.Time{}
	if !now.Before(e.deadline) {
		e.finishAllLocked(context.DeadlineExceeded)
	}
	if e.unfinishedCount == 0 || (reason == reasonHedge && len(e.attempts) >= maxAttemptsInFlight) {
		return
	}
	if (reason == reasonFirst || reason == reasonRetry) && e.withholdIfShedLocked(now) {
		return
	}
	if reason == reasonHedge && (now.Sub(e.startedAt) < e.nextHedgeAge || e.core.local.isOverloaded(now) || e.countUnfinishedBytesLocked() > maxSpeculativeBytes) {
		reason = reasonStallHedge
	}
	next := &e.firstAttempt
	if e.previous != nil {
		next = &attempt{}
	}
	hedgeDelay, isAllowed := e.core.fleet.beginFrame(now, &next.route, e.previous, reason, e.unfinishedCount)
	switch {
	case isAllowed:
		if reason.isHedge() {
			e.nextHedgeAge = balancer.ComputeNextHedgeAge(now.Sub(e.startedAt))
		}
		e.scheduleLocked(now.Add(hedgeDelay), reasonHedge)
		e.startAttemptLocked(now, next)
	case reason.isHedge():
		// The checks back off, so that many slow executions do not keep the client busy.
		e.scheduleLocked(now.Add(max(hedgeDelay, now.Sub(e.startedAt)/4)), reasonHedge)
	default:
		e.finishAllLocked(ErrClosed)
	}
}

func (e *execution) countUnfinishedBytesLocked() (payloadBytes int) {
	for _, state := range e.states {
		if !state.isDone {
			payloadBytes += state.operation.PayloadBytes()
		}
	}
	return payloadBytes
}
