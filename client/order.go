package client

import (
	"context"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/wire"
)

// runInStages finishes states with one execution per stage of schedule. e describes the batch, and is
// never started itself.
func (e *execution) runInStages(ctx context.Context, schedule *batchorder.Schedule, states []operationState) {
	results := make([]*wire.Result, len(states))
	for index := range states {
		results[index] = states[index].result
	}
	if e.action == nil {
		// Overload would otherwise shed each stage by itself.
		e.action = findAction(WithAction(ctx, func(created *action) { created.isImplicit = true }))
	}
	schedule.Run(results, e.maxResultBytes, func(indexes []int, remainingBytes int) {
		stage := e.core.newExecution(e.namespace, e.action, e.traceParent, e.deadline)
		stage.tenant, stage.isOrdered, stage.done = e.tenant, true, make(chan struct{})
		stage.maxResultBytes, stage.earlierResultBytes = e.maxResultBytes, e.maxResultBytes-remainingBytes
		stage.reserveResults = e.reserveResults
		for _, index := range indexes {
			stage.states = append(stage.states, &states[index])
		}
		stage.runToCompletion(ctx)
		for _, index := range indexes {
			results[index] = states[index].result
		}
	})
	for index := range states {
		if state := &states[index]; state.result == nil {
			state.result, state.cause = results[index], e.findCause(ctx)
		}
	}
}

// findCause returns the error that has ended the call, or nil.
func (e *execution) findCause(ctx context.Context) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case e.core.lifetime.Err() != nil:
		return ErrClosed
	case !time.Now().Before(e.deadline):
		return context.DeadlineExceeded
	default:
		return nil
	}
}

// postponeOvertakingReads replaces the results of one attempt that could be older than that of an earlier read of the
// same key: one that will be sent again, or that another attempt has answered. The batch must be unfinished.
func postponeOvertakingReads(states []*operationState, results []*wire.Result) {
	var order batchorder.ReadOrder
	for index, state := range states {
		cause := order.FindCause(index)
		switch {
		case cause != nil:
			results[index] = cause
		case state.isDone:
			cause = &wire.Result{Code: wire.CodeResponseFull}
		case results[index].Code.IsRetryable():
			cause = results[index]
		default:
			continue
		}
		if order.Operations == nil {
			for _, sent := range states {
				order.Operations = append(order.Operations, sent.operation)
			}
		}
		order.Postpone(index, cause)
	}
}

// finishOvertakenWritesLocked ends the answered writes whose retry would reorder the writes to a key.
func (e *execution) finishOvertakenWritesLocked(states []*operationState) {
	operations, results := make([]*wire.Operation, len(states)), make([]*wire.Result, len(states))
	for index, state := range states {
		if !state.isDone {
			operations[index], results[index] = state.operation, state.result
		}
	}
	for _, index := range batchorder.FindOvertakenWrites(operations, results) {
		e.finishLocked(states[index], nil)
	}
}
