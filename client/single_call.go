package client

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// singleCall holds all that a call needs in one allocation.
type singleCall struct {
	operation wire.Operation
	state     operationState
	waiter    sync.WaitGroup
}

// executeSingle runs call, in one frame with concurrent calls if possible, and finishes call.state.
func (c *core) executeSingle(ctx context.Context, namespace string, call *singleCall) {
	now, state := time.Now(), &call.state
	if call.operation.Type == wire.OpAtomicBatch || len(namespace) > wire.MaxNameBytes {
		// Only these can exceed the limits of a whole request.
		state.result = wire.ValidateRequest(&wire.Request{Namespace: namespace, Operations: []*wire.Operation{&call.operation}})
	}
	if !state.prepare(&c.fleet.clock, now, &call.operation) {
		return
	}
	if err := ctx.Err(); err != nil {
		state.settle(err)
		return
	}
	key, deadline := laneKey{namespace, findAction(ctx), call.operation.IsWrite(), findTraceParent(ctx), laneWindow}, computeDeadline(ctx, now, 0)
	if callCount := countMergedCalls(&call.operation); callCount > 0 {
		c.executeMerged(ctx, now, key, deadline, call, callCount)
		return
	}
	run := c.newExecution(namespace, key.action, key.traceParent, deadline)
	run.states, run.done = []*operationState{state}, make(chan struct{})
	run.runToCompletion(ctx)
}

// executeMerged runs call in a group. The goroutines of an action mostly share one context, so the opener
// watches that for all of them, and the others need neither a channel nor a select.
func (c *core) executeMerged(ctx context.Context, now time.Time, key laneKey, deadline time.Time, call *singleCall, callCount int) {
	state, contextDone, payloadBytes := &call.state, ctx.Done(), call.operation.PayloadBytes()
	joined, isOpener := c.lockGroup(now, key, deadline)
	if isOpener {
		joined.openerDone = contextDone
	}
	state.hasOpenerContext = contextDone == joined.openerDone
	if contextDone == nil || state.hasOpenerContext && !isOpener {
		state.waiter = &call.waiter
		call.waiter.Add(1)
	} else {
		state.done = make(chan struct{})
	}
	joined.states = append(joined.states, state)
	if joined.finishJoiningAndUnlock(isOpener, callCount, payloadBytes) {
		joined.startWhenComplete(ctx, now)
	}
	if state.waiter != nil {
		call.waiter.Wait()
		return
	}
	select {
	case <-state.done:
		if isOpener {
			joined.watchOpenerContext(ctx)
		}
	case <-contextDone:
		if isOpener {
			joined.abortOpenerContext(ctx.Err())
		} else {
			joined.abortOperation(state, ctx.Err())
		}
	}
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
