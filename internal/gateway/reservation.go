package gateway

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A decoded call takes callOverheadBytes besides its payload.
	callOverheadBytes = 400
	// maxUnreservedPayloadBytes is the longest payload that is decoded without a charge.
	maxUnreservedPayloadBytes = 64 << 10
)

// resources is what an execution holds in the limiter and in memory.
type resources struct {
	tenant      *quota.Tenant
	reservation quota.Reservation
	// isRequestCharged means that the caller of Execute accounts for the request's bytes.
	isRequestCharged bool
	// changeNamespaceID is 0 unless the gateway has created the operations, to read the changes of that namespace.
	changeNamespaceID uint32
	// hasReservedReads is set once a task has been resized.
	hasReservedReads bool
	// The request's first large read sets hasAcceptedLargeReads or pacingRefusal.
	hasAcceptedLargeReads bool
	pacingRefusal         *wire.Result
	// resultCharge covers the storage responses that the results alias. Its owner releases it once
	// the response has been passed on.
	resultCharge *quota.Charge
	// arena holds the request, the tasks and those responses, and has the owner of resultCharge. It is nil
	// for a caller of Execute, who keeps the results.
	arena *wire.Arena
}

// reserveRequest returns a refusal, or nil if the caller must end e.resources.reservation.
func (e *execution) reserveRequest(now time.Time, callCount, sizeBytes int) *wire.Result {
	refusal := e.gateway.limiter.Reserve(now, quota.Request{
		Tenant: e.resources.tenant, Calls: callCount, IsInProgress: e.request.ActionInProgress, IsCharged: e.resources.isRequestCharged,
		ActionID: e.info.ActionID, IsResumed: e.request.ActionOrigin != 0 && e.info.Tenant != admission.HashTenant(e.request.Tenant),
		// The limit on calls bounds the overhead of short batches.
		Bytes: sizeBytes + max(callCount*callOverheadBytes-quota.MaxSmallBytes, 0),
	}, &e.resources.reservation)
	if refusal == nil {
		return nil
	}
	return e.gateway.refuseAtLimit(e.request.Tenant, refusal, callCount)
}

func (g *Gateway) refuseAtLimit(tenant string, refusal *quota.Refusal, callCount int) *wire.Result {
	g.countRefusals(tenant, refusal.Cause, callCount)
	return convertRefusal(refusal)
}

func convertRefusal(refusal *quota.Refusal) *wire.Result {
	return wire.NewRefusal(wire.CodeOverloaded, min(refusal.RetryAfter, wire.MaxTimeout), refusal.Message)
}

func (g *Gateway) refuseForMemory(tenant, transferKind string, callCount int) *wire.Result {
	g.countRefusals(tenant, causeMemory, callCount)
	return wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "the gateway's memory for "+transferKind+" is in use")
}

// reserveDecoding charges the decoding of a long payload, which every connection could otherwise do at once. It refuses
// a call that it cannot charge or that was not kept in memory, and counts that as one call of the token's tenant.
func (g *Gateway) reserveDecoding(call *transport.Call, charge *quota.Charge) *wire.Result {
	if call.IsDiscarded || len(call.Payload) > maxUnreservedPayloadBytes && !charge.TryAdd(len(call.Payload)+wire.CountEncodedOperations(call.Payload)*callOverheadBytes) {
		var header wire.Request
		call.Grant.AssignTenant(&header)
		return g.refuseForMemory(header.Tenant, "requests", 1)
	}
	return nil
}

// announceReservationLocked tells the node how much the gateway can take for the tasks. The size of a
// result is unknown before the read, so a tenant that has room is sent whatever it reads, in one round
// trip. A contended one gets small results, and those that resizeReadLocked has reserved.
func (e *execution) announceReservationLocked(now time.Time, request *wire.Request, taskIndexes []int32) {
	if !e.resources.hasReservedReads && !e.resources.tenant.IsContended(now) {
		return
	}
	var reservedBytes uint32
	for _, index := range taskIndexes {
		reservedBytes += uint32(e.tasks[index].reservedBytes)
	}
	request.ReservedResponseBytes = reservedBytes + quota.MaxSmallBytes
	request.MaxResponseBytes = max(request.MaxResponseBytes, reservedBytes)
}

// resizeReadLocked handles a read that a node has refused for its size. It reports that the task
// must be dispatched again, now or at its turn, or else settles it with a refusal.
func (e *execution) resizeReadLocked(now time.Time, index int, refusal *wire.Result) bool {
	task, sizeBytes := &e.tasks[index], int(min(refusal.Detail.RequiredBytes, transport.MaxMessageBytes))
	e.resources.tenant.MarkContended(now)
	isLarge := sizeBytes > quota.MaxSmallBytes
	if isLarge && e.resources.pacingRefusal != nil {
		e.refuseReadLocked(index, e.resources.pacingRefusal)
		return false
	}
	if task.isResized || !e.resources.resultCharge.TryAdd(sizeBytes) {
		e.refuseReadLocked(index, wire.NewRefusal(refusal.Code, quota.RetryAfter, refusal.Detail.Message))
		return false
	}
	task.isResized, task.route, e.resources.hasReservedReads = true, nil, true
	if !isLarge || e.gateway.largeReads.TryStart(now, e.resources.tenant, float64(sizeBytes)) {
		task.reservedBytes = int32(sizeBytes)
		return true
	}
	task.state = readplan.TaskPaced
	// A waiting read holds no memory, so only the wait limits the queue.
	e.resources.resultCharge.Add(-sizeBytes)
	work := quota.Work{
		Tenant: e.resources.tenant, Cost: float64(sizeBytes), IsInProgress: e.info.InProgress, MaxWait: quota.ComputeMaxWait(e.deadline.Sub(now)),
	}
	e.gateway.largeReads.Enqueue(work, func(mayStart bool) { e.resumeRead(index, sizeBytes, mayStart) })
	return true
}

// decideLargeReadsLocked takes a node's results for taskIndexes, before they are applied. The first that hold a large read
// decide whether all of the request's may wait for their turns, because a refusal is sent only with the other results.
func (e *execution) decideLargeReadsLocked(now time.Time, taskIndexes []int32, results []*wire.Result) {
	first := slices.IndexFunc(results, isLargeReadRefusal)
	if first < 0 || e.resources.hasAcceptedLargeReads || e.resources.pacingRefusal != nil {
		return
	}
	// The node's hint includes the wait in its own queue.
	wait := e.gateway.largeReads.PredictWait(now, e.resources.tenant, e.info.InProgress) + max(results[first].RetryAfter()-quota.RetryAfter, 0)
	totalWait := wait * time.Duration(e.countPacedRounds(taskIndexes, results))
	e.resources.hasAcceptedLargeReads = wait <= quota.MaxAcceptedWait && totalWait <= quota.ComputeAcceptedWait(e.deadline.Sub(now))
	if !e.resources.hasAcceptedLargeReads {
		e.resources.pacingRefusal = newPacingRefusal(totalWait)
	}
}

// countPacedRounds returns how often the caller must at least wait for a turn. It sends a read again if that was
// skipped, or follows a large read of the same rows.
func (e *execution) countPacedRounds(taskIndexes []int32, results []*wire.Result) int {
	order, postponedCounts, laterRoundCount := batchorder.ReadOrder{Operations: e.request.Operations}, map[uint64]int{}, 0
	for position, index := range taskIndexes {
		switch result := results[position]; {
		case result.Code == wire.CodeResponseFull:
			laterRoundCount = max(laterRoundCount, 1)
		case isLargeReadRefusal(result):
			if hash := e.tasks[index].hash; order.FindCause(int(index)) != nil {
				postponedCounts[hash]++
				laterRoundCount = max(laterRoundCount, postponedCounts[hash])
			}
			order.Postpone(int(index), result)
		}
	}
	return 1 + laterRoundCount
}

func isLargeReadRefusal(result *wire.Result) bool {
	return result.Code.IsRefusal() && result.Detail.GetRequiredBytes() > quota.MaxSmallBytes
}

// resumeRead ends the wait of the task at index.
func (e *execution) resumeRead(index, sizeBytes int, mayStart bool) {
	e.mutex.Lock()
	now := time.Now()
	if !e.finished && e.results[index] == nil {
		task := &e.tasks[index]
		task.state.Leave(readplan.TaskPaced)
		switch {
		case !mayStart:
			e.refuseReadLocked(index, newPacingRefusal(quota.MaxAcceptedWait))
		case !e.resources.resultCharge.TryAdd(sizeBytes):
			e.settleLocked(index, e.gateway.refuseForMemory(e.request.Tenant, "responses", 1))
		default:
			task.reservedBytes = int32(sizeBytes)
			e.resources.tenant.MarkContended(now)
			e.dispatchLocked(now)
		}
	}
	e.unlockAndContinue(now)
}

func (e *execution) refuseReadLocked(index int, refusal *wire.Result) {
	e.countRefusals(causeMemory, 1)
	e.settleLocked(index, refusal)
}

// newPacingRefusal has a hint beyond the request's timeout, because a retry would only delay the refusal.
func newPacingRefusal(wait time.Duration) *wire.Result {
	retryAfter := min(2*wait+quota.RetryAfter, wire.MaxTimeout)
	return wire.NewRefusal(wire.CodeOverloaded, retryAfter, "the tenant has its share of the time for large reads")
}

// isLargeTransfer reports whether a storage response of payloadBytes is part of a large read or write, whose
// duration says nothing about the queues.
func (e *execution) isLargeTransfer(response *wire.Response, payloadBytes int) bool {
	return max(e.resources.reservation.GetBytes(), payloadBytes) > quota.MaxSmallBytes || e.resources.hasReservedReads ||
		len(response.Results) > 0 && response.Results[0].Detail.GetRequiredBytes() > 0
}

// chargeUnreservedLocked charges a response that has arrived without a reservation. If it has come before its turn,
// the tenant's further large results are reserved, and so paced.
func (e *execution) chargeUnreservedLocked(now time.Time, payloadBytes int) bool {
	if payloadBytes > quota.MaxSmallBytes && !e.gateway.largeReads.TryStart(now, e.resources.tenant, float64(payloadBytes)) {
		e.resources.tenant.MarkContended(now)
	}
	return e.resources.resultCharge.TryAdd(payloadBytes)
}

// chargeResponseLocked replaces the reservations of frame with payloadBytes, if the tenant's share covers that.
func (e *execution) chargeResponseLocked(now time.Time, frame *frame, payloadBytes int) bool {
	charge, reservedBytes := e.resources.resultCharge, 0
	if e.resources.hasReservedReads {
		for _, index := range frame.taskIndexes {
			if task := &e.tasks[index]; task.frame == frame {
				reservedBytes, task.reservedBytes = reservedBytes+int(task.reservedBytes), 0
			}
		}
	}
	if reservedBytes == 0 {
		return e.chargeUnreservedLocked(now, payloadBytes)
	}
	// The node has kept the payload within a small allowance of the reservation.
	charge.Add(payloadBytes - reservedBytes)
	return true
}

// retainResponseLocked charges a response of payloadBytes. If its reads cannot be kept, it replaces
// them, copies the other results and returns false: no result then refers to the payload or its arena.
func (e *execution) retainResponseLocked(now time.Time, frame *frame, response *wire.Response, payloadBytes int) bool {
	isFull := e.responseBytes >= e.request.ResponseBudget()
	if response.Failure != nil || !isFull && e.chargeResponseLocked(now, frame, payloadBytes) {
		return true
	}
	replacement, replacedCount := &wire.Result{Code: wire.CodeResponseFull}, 0
	if !isFull {
		e.resources.tenant.MarkContended(now)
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
	return result.Code == wire.CodeOK && (operation.Type == wire.OpGet || operation.Type == wire.OpScan || operation.Type == wire.OpRedisRead ||
		operation.Type == wire.OpListKeys || operation.Type == wire.OpReadChanges)
}

// refuseDiscardedLocked ends the tasks of a frame whose response the transport discarded. Sending
// them again would add to the overload. The node has executed them, so a write's outcome is unknown.
func (e *execution) refuseDiscardedLocked(now time.Time, frame *frame) {
	e.resources.tenant.MarkContended(now)
	refusal := e.gateway.refuseForMemory(e.request.Tenant, "responses", frame.taskCount)
	for _, index := range frame.taskIndexes {
		if task := &e.tasks[index]; task.frame == frame {
			e.detachLocked(task)
			task.unanswered = true
			e.settleLocked(int(index), refusal)
		}
	}
}
