package client

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// singleCall is the pooled memory of a call. A merged call is woken exactly once, after it has finished.
type singleCall struct {
	operation wire.Operation
	state     operationState
	// wakeGroup has the calls that finished together with this one, and next links them.
	wakeGroup *wakeGroup
	next      *singleCall

	// done is set if the caller watches a context. The others wait on wakeup, which is cheaper. A channel
	// cannot be pooled, because it belongs to the synctest bubble that made it.
	done    chan struct{}
	mutex   sync.Mutex
	wakeup  sync.Cond
	isWoken bool
}

var callPool = sync.Pool{New: func() any {
	call := &singleCall{}
	call.wakeup.L = &call.mutex
	return call
}}

func acquireCall() *singleCall { return callPool.Get().(*singleCall) }

// release leaves the call to the garbage collector if a late answer may still use its state.
func (c *singleCall) release() {
	if c.wakeGroup != nil && c.wakeGroup.hasReusableCalls {
		c.operation, c.state = wire.Operation{}, operationState{}
		c.wakeGroup, c.next, c.done, c.isWoken = nil, nil, nil, false
		callPool.Put(c)
	}
}

func (c *singleCall) wakeCaller() {
	if c.done != nil {
		close(c.done)
		return
	}
	c.mutex.Lock()
	c.isWoken = true
	c.mutex.Unlock()
	c.wakeup.Signal()
}

func (c *singleCall) waitUntilWoken() {
	c.mutex.Lock()
	for !c.isWoken {
		c.wakeup.Wait()
	}
	c.mutex.Unlock()
	c.wakeGroup.recordResumption(c.next)
}

// executeSingle runs call, in one frame with concurrent calls if possible, and finishes call.state.
func (c *core) executeSingle(ctx context.Context, namespace string, call *singleCall) {
	// A woken goroutine loads its stack from another processor's cache, so it waits outside the large stack frames.
	if c.submitCall(ctx, namespace, call) {
		call.waitUntilWoken()
	}
}

// submitCall finishes call.state, or reports that the caller must wait until call is woken.
func (c *core) submitCall(ctx context.Context, namespace string, call *singleCall) (mustWait bool) {
	now, state := time.Now(), &call.state
	if call.operation.Type == wire.OpAtomicBatch || len(namespace) > wire.MaxNameBytes {
		// Only these can exceed the limits of a whole request.
		state.result = wire.ValidateRequest(&wire.Request{Namespace: namespace, Operations: []*wire.Operation{&call.operation}})
	}
	if !state.prepare(&c.fleet.clock, now, &call.operation) {
		return false
	}
	if err := ctx.Err(); err != nil {
		state.decideOutcome(err)
		return false
	}
	key := laneKey{namespace: namespace, action: findAction(ctx), isWrite: call.operation.IsWrite(), traceParent: findTraceParent(ctx)}
	deadline := computeDeadline(ctx, now, 0)
	if callCount := countMergedCalls(&call.operation); callCount > 0 {
		return c.submitToGroup(ctx, now, key, deadline, call, callCount)
	}
	run := c.newExecution(namespace, key.action, key.traceParent, deadline)
	run.states, run.done = []*operationState{state}, make(chan struct{})
	run.runToCompletion(ctx)
	return false
}

// submitToGroup is submitCall for a merged call. The goroutines of an action mostly share one context, so the opener
// watches that for all of them, and the others need neither a channel nor a select.
func (c *core) submitToGroup(ctx context.Context, now time.Time, key laneKey, deadline time.Time, call *singleCall, callCount int) (mustWait bool) {
	state, contextDone, payloadBytes := &call.state, ctx.Done(), call.operation.PayloadBytes()
	joined, isOpener := c.lockGroup(now, key, deadline, key.action == nil && key.isWrite && call.operation.AddsData())
	if isOpener {
		joined.openerDone = contextDone
	}
	state.hasOpenerContext = contextDone == joined.openerDone
	if contextDone != nil && (isOpener || !state.hasOpenerContext) {
		call.done = make(chan struct{})
	}
	state.call, joined.states = call, append(joined.states, state)
	if key.action != nil {
		if previous := key.action.latestWakeGroup.Load(); previous != nil {
			if isResuming := previous.recordLaterCall(); isOpener {
				joined.previousWakeGroup, joined.isPreviousResuming = previous, isResuming
			}
		}
	}
	if joined.finishJoiningAndUnlock(isOpener, callCount, payloadBytes) {
		joined.startWhenComplete(ctx, now)
	}
	if call.done == nil {
		return true
	}
	joined.watchContext(ctx, call, isOpener)
	return false
}

// watchContext returns once call is woken, and aborts it if ctx ends first.
func (e *execution) watchContext(ctx context.Context, call *singleCall, isOpener bool) {
	select {
	case <-call.done:
		if isOpener && !call.wakeGroup.hasReusableCalls {
			e.watchOpenerContext(ctx)
		}
	case <-ctx.Done():
		if isOpener {
			e.abortOpenerContext(ctx.Err())
		} else {
			e.abortOperation(&call.state, ctx.Err())
		}
		<-call.done
	}
	call.wakeGroup.recordResumption(call.next)
}

// abortOperation finishes one merged call because of cause. It may precede the sealing of its group.
func (e *execution) abortOperation(state *operationState, cause error) {
	e.mutex.Lock()
	defer e.unlock(time.Now())
	e.finishLocked(state, cause)
}

// abortOpenerContext finishes the calls of a sealed group whose context is the opener's.
func (e *execution) abortOpenerContext(cause error) {
	e.mutex.Lock()
	defer e.unlock(time.Now())
	for _, state := range e.states {
		if state.hasOpenerContext {
			e.finishLocked(state, cause)
		}
	}
}

// watchOpenerContext takes over from an opener that returns before the other calls of its group.
func (e *execution) watchOpenerContext(ctx context.Context) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isComplete {
		e.stopContextWatch = context.AfterFunc(ctx, func() { e.abortOpenerContext(ctx.Err()) })
	}
}
