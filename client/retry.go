package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxLostFrames stops a frame that itself breaks connections from visiting the whole fleet.
	maxLostFrames = 5
	// maxDeniedFrames exceeds 1, because one gateway may lag behind a new token or a new authority.
	maxDeniedFrames = 3
	// immediateFailovers is how many unsent frames of an execution are re-sent without a backoff.
	immediateFailovers = 3
	failoverBackoff    = 5 * time.Millisecond
	maxFailoverBackoff = 200 * time.Millisecond
	// memoryRetryAfter is the hint of a read whose result the caller has no memory for.
	memoryRetryAfter = 100 * time.Millisecond
)

// handleFailureLocked fails over after a transport error. That needs no budget, since the cluster
// is not the cause and an unsent frame has cost it nothing.
func (e *execution) handleFailureLocked(now time.Time, failed *attempt, err error) {
	e.core.fleet.failFrame(now, &failed.route)
	needsDecision := e.removeAttemptLocked(failed)
	isLost := failed.states != nil && !errors.Is(err, transport.ErrNotSent)
	failure := newUnavailableResult("gateway=%s: %v", failed.route.backend.Address(), err)
	if denial := transport.FindDenial(err); denial != nil {
		failure.Code = denial.Code
		e.deniedCount++
	}
	// Every attempt covers all operations that are still unfinished.
	for _, state := range e.states {
		if state.isDone {
			continue
		}
		state.isUncertain = state.isUncertain || isLost
		if state.result == nil || failure.Code != wire.CodeUnavailable {
			state.result = failure
		}
	}
	if isLost {
		e.lostCount++
	} else {
		e.unsentCount++
	}
	switch {
	case !needsDecision:
	case e.lostCount >= maxLostFrames, e.deniedCount >= maxDeniedFrames:
		for _, state := range e.states {
			e.stopRetryingLocked(state, nil)
		}
	case isLost || e.unsentCount <= immediateFailovers:
		e.sendLocked(now, reasonFailover)
	default:
		backoff := min(failoverBackoff*time.Duration(e.unsentCount-immediateFailovers), maxFailoverBackoff)
		sendAt := now.Add(jitter.Lengthen(backoff))
		if e.isOutOfTime(sendAt) {
			// An attempt that the deadline overtakes would turn a write that is known not to be applied into an unknown outcome.
			sendAt = e.deadline
		}
		e.scheduleLocked(sendAt, reasonFailover)
	}
}

func (e *execution) handleResponseLocked(now time.Time, answered *attempt, response *wire.Response, payloadBytes int) {
	e.recordSheddingLocked(now, answered, response)
	e.core.fleet.completeFrame(now, &answered.route, response, len(answered.states))
	if e.lane != nil && !e.lane.key.isWrite && answered == &e.firstAttempt && !response.ResultAt(0).Code.IsRetryable() {
		e.core.batcher.queueing.addSample(now, now.Sub(e.startedAt))
	}
	needsDecision := e.removeAttemptLocked(answered)
	if e.isOrdered && e.unfinishedCount > 0 && response.Failure == nil {
		postponeOvertakingReads(answered.states, response.Results)
	}
	if e.reserveResults != nil && e.unfinishedCount > 0 && response.Failure == nil && !e.reserveResults(payloadBytes+response.MeasureDecodedLists()) {
		e.refuseReadsForMemoryLocked(answered.states, response.Results)
	}
	hasRetryableWrite, isServed := false, false
	for index, state := range answered.states {
		result := response.ResultAt(index)
		isServed = isServed || !result.Code.IsRetryable()
		// A client that polls no list learns only here that its estimate is wrong, as after a long suspension.
		e.core.fleet.clock.ObserveTime(now, result.Detail.GetShardTimeMs())
		if state.isDone {
			continue
		}
		if state.result = result; state.isSkippedForCaller() {
			e.finishLocked(state, nil)
			continue
		}
		if result.Code.IsRetryable() && state.operation.IsWrite() {
			hasRetryableWrite = true
			state.isUncertain = state.isUncertain || !result.Code.IsRefusal()
		}
	}
	if !isServed {
		refuseSkippedReads(answered.states, response.Results)
	}
	if hasRetryableWrite && e.isOrdered && response.Failure == nil {
		e.finishOvertakenWritesLocked(answered.states)
	}
	for _, state := range answered.states {
		if !state.isDone && !state.result.Code.IsRetryable() {
			e.finishLocked(state, nil)
		}
	}
	switch {
	case !needsDecision || e.unfinishedCount == 0:
	case response.Load.GetIsShed():
		e.handleSheddingLocked(now, answered.isInProgress)
	case e.action != nil && !answered.isInProgress && response.Failure.GetCode() == wire.CodeOverloaded && !e.isOutOfTime(now):
		e.handleRefusedStartLocked(now, response.Failure.RetryAfter())
	default:
		e.retryLocked(now, isServed)
	}
}

// refuseReadsForMemoryLocked finishes the reads of a response that cannot be kept, since a retry would add to the
// overload. It copies the results of the writes, so that nothing refers to the payload.
func (e *execution) refuseReadsForMemoryLocked(states []*operationState, results []*wire.Result) {
	refusal := wire.NewRefusal(wire.CodeOverloaded, memoryRetryAfter, "the sidecar's memory for responses is in use")
	for index, state := range states {
		if state.operation.IsWrite() {
			results[index] = results[index].CloneVT()
		} else if !state.isDone {
			state.result = refusal
			e.finishLocked(state, nil)
		}
	}
}

// refuseSkippedReads gives the unfinished reads that a response has skipped the refusal that has kept it from serving any.
func refuseSkippedReads(states []*operationState, results []*wire.Result) {
	index := slices.IndexFunc(results, func(result *wire.Result) bool {
		return result.Code == wire.CodeOverloaded || result.Code == wire.CodeUnavailable
	})
	for _, state := range states {
		if index >= 0 && !state.isDone && state.result.Code == wire.CodeResponseFull && !state.operation.IsWrite() {
			state.result = results[index]
		}
	}
}

// isOutOfTime reports whether an attempt has used nearly all the time. It has then timed out, and so would the next.
func (e *execution) isOutOfTime(now time.Time) bool {
	return e.deadline.Sub(now) < e.deadline.Sub(e.startedAt)/10
}

// isWaitFutile reports whether the shard of an adapter's operation had been down for half the timeout when the execution
// started. The retries then only try other gateways, because a connection's later commands wait, and fail with this one.
func (e *execution) isWaitFutile(now time.Time, state *operationState) bool {
	outage := time.Duration(state.result.GetDetail().GetOutageMs()) * time.Millisecond
	return state.isIndependent && outage-now.Sub(e.startedAt) >= e.deadline.Sub(e.startedAt)/2
}

// tryScheduleRetryLocked reports whether the attempt limit and the retry budget allow callCount operations to be sent again after hint.
func (e *execution) tryScheduleRetryLocked(now time.Time, callCount int, hint time.Duration) bool {
	if e.retryCount+1 >= e.core.config.MaxAttempts || !e.core.fleet.allowRetry(now, callCount) {
		return false
	}
	e.retryCount++
	e.scheduleLocked(now.Add(min(jitter.Lengthen(hint), (hint+e.deadline.Sub(now))/2)), reasonRetry)
	return true
}

// retryLocked re-sends the unfinished operations that may be retried, and finishes the others.
// hasProgress is true if the last response served at least one operation.
func (e *execution) retryLocked(now time.Time, hasProgress bool) {
	e.failReadsPastLimitLocked()
	remaining, isOutOfTime := e.deadline.Sub(now), e.isOutOfTime(now)
	isRemainder := func(state *operationState) bool { return hasProgress && state.result.Code == wire.CodeResponseFull }
	retryableCount, remainderCount, hint := 0, 0, time.Duration(0)
	for _, state := range e.states {
		switch {
		case state.isDone || !state.result.Code.IsRetryable():
		case isRemainder(state):
			remainderCount++
		case isOutOfTime:
			e.stopRetryingLocked(state, context.DeadlineExceeded)
		case state.result.RetryAfter() >= remaining:
			e.stopRetryingLocked(state, nil)
		default:
			retryableCount++
			if !e.isWaitFutile(now, state) {
				hint = max(hint, state.result.RetryAfter())
			}
		}
	}
	if retryableCount > 0 && e.tryScheduleRetryLocked(now, retryableCount, hint) {
		return
	}
	for _, state := range e.states {
		if !state.isDone && !isRemainder(state) {
			e.stopRetryingLocked(state, nil)
		}
	}
	if remainderCount > 0 {
		e.sendLocked(now, reasonRemainder)
	}
}

// failReadsPastLimitLocked finishes the skipped reads if the results have reached maxResultBytes.
func (e *execution) failReadsPastLimitLocked() {
	if e.maxResultBytes == 0 {
		return
	}
	resultBytes := e.earlierResultBytes
	for _, state := range e.states {
		resultBytes += state.result.SizeVT()
	}
	if resultBytes < e.maxResultBytes {
		return
	}
	failure := batchorder.NewResultLimitFailure(e.maxResultBytes)
	for _, state := range e.states {
		if !state.isDone && state.result.Code == wire.CodeResponseFull && !state.operation.IsWrite() {
			state.result = failure
			e.finishLocked(state, nil)
		}
	}
}

// stopRetryingLocked finishes state, unless an earlier attempt may still answer it.
func (e *execution) stopRetryingLocked(state *operationState, cause error) {
	if state.inFlightCount == 0 {
		e.finishLocked(state, cause)
	}
}
