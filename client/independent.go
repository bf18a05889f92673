package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxMergedOperations is the count from which operations fill a frame well enough.
	maxMergedOperations = 256
	// maxAdapterCallers keeps a distant cluster from being limited to one frame per round trip.
	maxAdapterCallers = 128
)

// isFullForAdapter reports whether a group of ExecuteIndependent leaves whatever the window is.
func (g *group) isFullForAdapter() bool {
	return g.adapterCallerCount >= maxAdapterCallers || g.adapterCallerCount > 0 && len(g.states) >= maxMergedOperations
}

// computeWindowLocked narrows the window as more callers of ExecuteIndependent wait. Their calls arrive over sockets,
// spread out in time. A few are served best at once, and many by few, full frames (journal/redis.md).
func (l *lane) computeWindowLocked() int {
	callerCount := max(l.adapterCallerCount, laneWindow)
	return (laneWindow*laneWindow + callerCount - 1) / callerCount
}

// ExecuteIndependent executes operations in no particular order, in one frame with concurrent calls if
// they are few and none lists keys, and appends their results to results. It serves kvgate's own
// protocol adapters; applications use the typed methods.
//
// operations must be within the limits of one request. A write without a request ID gets one in place.
// Unlike Execute it can return CODE_RESPONSE_FULL, for an operation that no attempt has executed, so
// that the caller decides how many bytes of results it holds.
func (c *Client) ExecuteIndependent(operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result {
	return c.executeIndependent(nil, operations, timeout, decision, results)
}

// ExecuteIndependentInAction is ExecuteIndependent for the action of ctx, of which it uses nothing else. It uses only HasIntents of
// decision. A gateway admits or refuses a frame as a whole, so only admitted actions with the default priority share frames.
func (c *Client) ExecuteIndependentInAction(
	ctx context.Context, operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result,
) []*wire.Result {
	named := findAction(ctx)
	if named != nil && named.priority == 0 {
		if admitted := named.spendAdmission(time.Now(), len(operations)); admitted != nil {
			decision.ActionID = named.id + named.renewalCount.Load()
			decision.Level = admitted.level
			decision.InProgress = true
			return c.executeIndependent(nil, operations, timeout, decision, results)
		}
	}
	return c.executeIndependent(named, operations, timeout, admission.Decision{}, results)
}

func (c *Client) executeIndependent(named *action, operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result {
	now := time.Now()
	var waiter sync.WaitGroup
	states := make([]operationState, len(operations))
	sendable := make([]*operationState, 0, len(operations))
	key, payloadBytes := laneKey{namespace: c.namespace, adapterTimeout: timeout, hasIntents: decision.HasIntents}, 0
	// A storage node reads one page of key listings per request, and the other calls of that request wait for it.
	hasListing := false
	for index, operation := range operations {
		if state := &states[index]; state.prepare(&c.core.fleet.clock, now, operation) {
			state.waiter, state.isIndependent, sendable = &waiter, true, append(sendable, state)
			key.isWrite = key.isWrite || operation.IsWrite()
			hasListing = hasListing || operation.Type == wire.OpListKeys
			payloadBytes += operation.PayloadBytes()
		}
	}
	waiter.Add(len(sendable))
	if (named != nil || hasListing) && len(sendable) > 0 || len(sendable) >= maxMergedOperations || payloadBytes > maxMergedCallBytes {
		run := c.core.newExecution(c.namespace, named, "", now.Add(timeout))
		run.states, run.decision = sendable, decision
		run.start()
	} else if len(sendable) > 0 {
		joined, isOpener := c.core.lockGroup(now, key, now.Add(timeout), key.isWrite && slices.ContainsFunc(operations, (*wire.Operation).AddsData))
		joined.states, joined.decision = append(joined.states, sendable...), joined.decision.Merge(decision)
		joined.adapterCallerCount++
		if joined.finishJoiningAndUnlock(isOpener, len(sendable), payloadBytes) {
			joined.startWhenComplete(context.Background(), now)
		}
	}
	waiter.Wait()
	for index := range states {
		results = append(results, states[index].result)
	}
	return results
}

// FindShedding returns what the gateways would apply to a new action on partitionKey. It serves kvgate's own
// protocol adapters, which decide before ExecuteIndependent merges their calls.
func (c *Client) FindShedding(now time.Time, partitionKey []byte) admission.Shedding {
	flow := admission.Flow{Tenant: admission.HashTenant(c.core.config.Tenant), Partition: wire.HashKey(partitionKey)}
	return c.core.fleet.shedLevels.Lookup(now, &admission.RequestInfo{Flow: flow})
}

// isSkippedForCaller reports whether s.result is a CODE_RESPONSE_FULL that ExecuteIndependent returns.
func (s *operationState) isSkippedForCaller() bool {
	return s.isIndependent && s.result.Code == wire.CodeResponseFull &&
		(!s.operation.IsWrite() || !s.isUncertain && s.inFlightCount == 0)
}
