package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/membudget"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxNodeBacklogBytes bounds the unwritten requests to one storage node, which outlive their
	// executions when the node is paused.
	maxNodeBacklogBytes = 16 << 20
	// A call takes callOverheadBytes besides its payload. That is charged for long batches only, so
	// that admission, which sheds whole actions, is what limits ordinary ones.
	callOverheadBytes         = 400
	unchargedCallCount        = 1000
	minCallBytes              = 8
	maxUnreservedPayloadBytes = 64 << 10
)

// resources is what an execution holds besides its admission ticket.
type resources struct {
	// tenantLimit is nil for a tenant without limits.
	tenantLimit *tenantLimit
	// requestCharge has no budget if the caller of Execute accounts for the request.
	requestCharge membudget.Charge
	// resultCharge covers the storage responses that the results alias. Its owner releases it once
	// the response has been passed on.
	resultCharge *membudget.Charge
	// arena holds the request, the tasks and those responses, and has the owner of resultCharge. It is nil
	// for a caller of Execute, who keeps the results.
	arena *wire.Arena
}

// acquireResources returns a refusal, or nil if the caller must call releaseResources.
func (g *Gateway) acquireResources(now time.Time, e *execution, limit *tenantLimit) *wire.Result {
	if !e.resources.requestCharge.TryAdd(e.ticket.Bytes + max(e.ticket.Calls-unchargedCallCount, 0)*callOverheadBytes) {
		return g.refuseForMemory(e.request.Tenant, "requests", e.ticket.Calls)
	}
	if limit != nil {
		if refusal := limit.acquire(now, &e.ticket); refusal != nil {
			e.resources.requestCharge.Release()
			e.countRefusals(causeTenantLimit, e.ticket.Calls)
			return refusal
		}
	}
	e.resources.tenantLimit = limit
	return nil
}

func (e *execution) releaseResources(isServed bool) {
	e.resources.requestCharge.Release()
	if limit := e.resources.tenantLimit; limit != nil {
		limit.release(&e.ticket, isServed)
	}
}

func (g *Gateway) refuseForMemory(tenant, transferKind string, callCount int) *wire.Result {
	g.countRefusals(tenant, causeMemory, callCount)
	return wire.NewRefusal(wire.CodeOverloaded, unavailableRetryAfter, "the gateway's memory for "+transferKind+" is in use")
}

// reserveDecoding charges the worst case of decoding a long payload, which every connection could
// otherwise do at once. It refuses a call that it cannot charge, that was not kept in memory, or whose
// response would only join the backlog of a client that does not read. The call count is unknown then,
// and is taken as 1.
func (g *Gateway) reserveDecoding(call *transport.Call, charge *membudget.Charge) *wire.Result {
	if call.IsBacklogged() && g.config.ResponseBudget.IsExceeded() {
		g.config.ResponseBudget.RecordRefusal()
		return g.refuseForMemory("", "responses", 1)
	}
	maxCallCount := min(len(call.Payload)/minCallBytes, wire.MaxBatchOperations)
	if call.IsDiscarded || len(call.Payload) > maxUnreservedPayloadBytes && !charge.TryAdd(len(call.Payload)+maxCallCount*callOverheadBytes) {
		return g.refuseForMemory("", "requests", 1)
	}
	return nil
}

// retainResponseLocked charges a response of payloadBytes. If its reads cannot be kept, it replaces
// them, copies the other results and returns false: no result then refers to the payload or its arena.
func (e *execution) retainResponseLocked(frame *frame, response *wire.Response, payloadBytes int) bool {
	isFull := e.responseBytes >= e.request.ResponseBudget()
	if response.Failure != nil || !isFull && e.resources.resultCharge.TryAdd(payloadBytes) {
		return true
	}
	replacement, replacedCount := &wire.Result{Code: wire.CodeResponseFull}, 0
	if !isFull {
		replacement = e.gateway.refuseForMemory(e.request.Tenant, "responses", 0)
	}
	for position, result := range response.Results {
		if returnsData(e.tasks[frame.taskIndexes[position]].operation, result) {
			response.Results[position] = replacement
			replacedCount++
		} else {
			response.Results[position] = result.CloneVT()
		}
	}
	if !isFull {
		e.countRefusals(causeMemory, replacedCount)
	}
	return false
}

func returnsData(operation *wire.Operation, result *wire.Result) bool {
	return result.Code == wire.CodeOK && (operation.Type == wire.OpGet || operation.Type == wire.OpScan || operation.Type == wire.OpRedisRead)
}

// refuseDiscardedLocked ends the tasks of a frame whose response the transport discarded. Sending
// them again would add to the overload. The node has executed them, so a write's outcome is unknown.
func (e *execution) refuseDiscardedLocked(frame *frame) {
	refusal := e.gateway.refuseForMemory(e.request.Tenant, "responses", frame.taskCount)
	for _, index := range frame.taskIndexes {
		if task := &e.tasks[index]; task.frame == frame {
			e.detachLocked(task)
			task.unanswered = true
			e.settleLocked(int(index), refusal)
		}
	}
}
