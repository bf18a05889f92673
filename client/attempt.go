package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

var requestPool wire.SlicePool[wire.Request]

// attempt is one frame of an execution.
type attempt struct {
	route route
	// states is nil until the frame is handed to the channel.
	states  []*operationState
	pending transport.Pending
	// isInProgress means that the frame belongs to an admitted action.
	isInProgress bool
}

// startAttemptLocked sends the frame, or first waits for a connection by means of a probe. A frame
// in the channel's dial queue could not be withdrawn, so a write that ends there would have an
// unknown outcome although it never left the process.
func (e *execution) startAttemptLocked(now time.Time, next *attempt) {
	e.attempts, e.current, e.previous = append(e.attempts, next), next, next.route.backend
	if next.route.channel.Ready() {
		e.transmitLocked(now, next)
		return
	}
	var err error
	next.pending, err = next.route.channel.Start(wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, func(_ []byte, err error) {
		e.handleConnect(next, err)
	})
	if err != nil {
		e.handleFailureLocked(now, next, err)
	}
}

func (e *execution) handleConnect(waiting *attempt, err error) {
	e.mutex.Lock()
	now := time.Now()
	defer e.unlock(now)
	switch {
	case err != nil:
		e.handleFailureLocked(now, waiting, err)
	case e.unfinishedCount > 0 && e.current == waiting:
		e.transmitLocked(now, waiting)
	default:
		e.removeAttemptLocked(waiting)
		e.core.fleet.abandonFrame(now, &waiting.route)
	}
}

func (e *execution) transmitLocked(now time.Time, next *attempt) {
	next.states = e.states
	if e.unfinishedCount < len(e.states) {
		next.states = slices.DeleteFunc(slices.Clone(e.states), func(state *operationState) bool { return state.isDone })
	}
	var scratch wire.Arena
	defer scratch.Release()
	request := &requestPool.Allocate(&scratch, 1)[0]
	request.Namespace, request.Tenant, request.Operations = e.namespace, e.tenant, wire.OperationPool.Pointers.Allocate(&scratch, len(next.states))
	request.SetTimeout(e.deadline.Sub(now))
	request.TraceParent, request.ClusterId = e.traceParent, e.core.fleet.cluster.id.Load()
	request.MinGeneration = e.core.fleet.cluster.generation.Load()
	e.describeActionLocked(request)
	e.core.actionCounter.moveCountTo(request)
	next.isInProgress = request.ActionInProgress
	for index, state := range next.states {
		request.Operations[index] = state.operation
		state.inFlightCount++
	}
	var err error
	next.pending, err = next.route.channel.Start(wire.Method_METHOD_EXECUTE, request, func(payload []byte, err error) {
		e.handleCallback(next, payload, err)
	})
	if err != nil {
		e.handleFailureLocked(now, next, err)
	}
}

func (e *execution) handleCallback(answered *attempt, payload []byte, err error) {
	// Values alias payload, which is never reused. Only the messages around them are pooled.
	var arena *wire.Arena
	if e.arena != nil {
		arena = &wire.Arena{}
	}
	var response *wire.Response
	if err == nil {
		response, err = e.decodeResponse(arena, payload, len(answered.states))
	}
	if err == nil {
		err = e.core.fleet.cluster.checkResponse(response)
	}
	e.mutex.Lock()
	now := time.Now()
	defer e.unlock(now)
	e.isAnsweredOrOverdue = true
	if !e.isComplete {
		e.arena.Adopt(arena)
	}
	if err != nil {
		e.handleFailureLocked(now, answered, err)
	} else {
		e.handleResponseLocked(now, answered, response, len(payload))
	}
}

func (e *execution) decodeResponse(arena *wire.Arena, payload []byte, callCount int) (*wire.Response, error) {
	decode := (*wire.Arena).DecodeResponse
	if e.maxResultBytes > 0 {
		decode = (*wire.Arena).DecodeRelayedResponse
	}
	response, err := decode(arena, payload)
	if err != nil {
		return nil, fmt.Errorf("malformed response: %w", err)
	}
	if response.Failure == nil && len(response.Results) != callCount {
		return nil, fmt.Errorf("response has %d results, expected %d", len(response.Results), callCount)
	}
	return response, nil
}

// removeAttemptLocked forgets an attempt that has ended. It reports whether the unfinished
// operations now need a decision, because no later attempt is in flight or scheduled.
func (e *execution) removeAttemptLocked(ended *attempt) (needsDecision bool) {
	e.attempts = slices.DeleteFunc(e.attempts, func(other *attempt) bool { return other == ended })
	for _, state := range ended.states {
		state.inFlightCount--
	}
	if e.current == ended {
		e.current, e.nextSendAt = nil, time.Time{}
	}
	return e.current == nil && e.nextSendAt.IsZero()
}
