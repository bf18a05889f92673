package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxTimeoutMargin caps how much earlier than the gateway a storage node times out. The margin lets
// the node's partial results arrive before the gateway's own deadline.
const maxTimeoutMargin = 20 * time.Millisecond

// frame is one request in flight to a storage node.
type frame struct {
	node *storageNode
	// taskIndexes is parallel to the frame's operations. A task that was re-sent meanwhile points to
	// another frame, and its result in this one is ignored.
	taskIndexes []int32
	// taskCount is the number of tasks that still point to this frame.
	taskCount int
	pending   transport.Pending
	sentAt    time.Time
	// expiresAt is the deadline that the node was given.
	expiresAt time.Time
	// cachePosition is that of the request.
	cachePosition *wire.CachePosition
}

// sendAssignmentsLocked sends one frame per node. A counting sort keeps the request order.
func (e *execution) sendAssignmentsLocked(now time.Time, view *view, assignments []assignment) {
	if len(assignments) == 0 {
		return
	}
	slab := make([]int32, len(view.nodes)+1+len(assignments))
	offsets, taskIndexes := slab[:len(view.nodes)+1], slab[len(view.nodes)+1:]
	for _, assignment := range assignments {
		offsets[assignment.nodeIndex+1]++
	}
	for nodeIndex := range view.nodes {
		offsets[nodeIndex+1] += offsets[nodeIndex]
	}
	scratch := acquireRequestScratch()
	defer scratch.release()
	operations := wire.OperationPool.Pointers.Allocate(&scratch.arena, len(assignments))
	for _, assignment := range assignments {
		offset := offsets[assignment.nodeIndex]
		taskIndexes[offset], operations[offset] = assignment.taskIndex, e.tasks[assignment.taskIndex].operation
		offsets[assignment.nodeIndex]++
	}
	request := &scratch.request
	e.initializeStorageRequest(now, request, view.clusterID)
	start := 0
	for nodeIndex, node := range view.nodes {
		// Only the parts of fanned-out lookups can overflow one frame.
		for nodeEnd := int(offsets[nodeIndex]); start < nodeEnd; {
			end := start + countFittingOperations(operations[start:nodeEnd])
			request.Operations = operations[start:end]
			request.MaxResponseBytes = uint32(max(e.request.ResponseBudget()*(end-start)/len(e.tasks), 1))
			e.announceReservationLocked(now, request, taskIndexes[start:end])
			e.sendFrameLocked(now, node, request, taskIndexes[start:end])
			start = end
		}
	}
}

func countFittingOperations(operations []*wire.Operation) int {
	callCount := 0
	for index, operation := range operations {
		if callCount += operation.CallCount(); callCount > wire.MaxBatchOperations {
			return index
		}
	}
	return len(operations)
}

func (e *execution) initializeStorageRequest(now time.Time, request *wire.Request, clusterID uint64) {
	*request = wire.Request{
		ClusterId:     clusterID,
		CredentialId:  e.request.CredentialId,
		NamespaceId:   e.namespace.Id,
		ShardKey:      e.request.ShardKey,
		DefaultTtlMs:  e.namespace.DefaultTtlMs,
		CachePosition: e.getCachePosition(),
		Tenant:        e.request.Tenant,
		TraceParent:   e.span.TraceParent(),
	}
	e.describeAction(request)
	remaining := e.deadline.Sub(now)
	request.SetTimeout(remaining - min(remaining/10, maxTimeoutMargin))
}

func (e *execution) sendFrameLocked(now time.Time, node *storageNode, request *wire.Request, taskIndexes []int32) {
	g := e.gateway
	if !e.resources.reservation.TryWaitFor(&node.waiting) {
		refusal := wire.NewRefusal(wire.CodeOverloaded, unavailableRetryAfter, "too many requests are waiting for storage node "+node.address)
		for _, index := range taskIndexes {
			e.settleLocked(int(index), refusal)
		}
		e.countRefusals(causeNodeLimit, len(taskIndexes))
		return
	}
	frame := &frame{node: node, taskIndexes: taskIndexes, taskCount: len(taskIndexes), sentAt: now, expiresAt: now.Add(request.Timeout())}
	frame.cachePosition = request.CachePosition
	for _, index := range taskIndexes {
		e.tasks[index].state = readplan.TaskInFlight
		e.tasks[index].frame = frame
	}
	g.recordRequest(now, node)
	node.reach.recordRequest(&e.info)
	e.scheduleCheckLocked(now.Add(node.timing.getHedgeDelay()))
	request.ConcurrencyReport = g.buildConcurrencyReport(now, node)
	var err error
	frame.pending, err = node.channel.Start(wire.Method_METHOD_EXECUTE, request, func(payload []byte, err error) {
		e.handleResponse(frame, payload, err)
	})
	if err != nil {
		e.failFrameLocked(now, frame, err)
	} else if request.ReservedResponseBytes > quota.MaxSmallBytes {
		frame.pending.MarkReserved()
	}
}

// detachLocked takes task out of its frame, and reports whether the frame is now empty.
func (e *execution) detachLocked(task *task) bool {
	frame := task.frame
	task.state.Leave(readplan.TaskInFlight)
	task.frame = nil
	if frame.taskCount--; frame.taskCount > 0 {
		return false
	}
	e.resources.reservation.StopWaitingFor(&frame.node.waiting)
	return true
}

// abandonSendLocked stops waiting for the answer to task's current send.
func (e *execution) abandonSendLocked(task *task) {
	task.unanswered = true
	if frame := task.frame; e.detachLocked(task) {
		frame.pending.Cancel()
	}
}

// decodeResponse takes the arguments of a frame's callback. If a result stays in use, the request's arena
// must adopt that of scratch.
func (e *execution) decodeResponse(node *storageNode, scratch *responseScratch, payload []byte, err error) (*wire.Response, error) {
	if err != nil {
		return nil, err
	}
	arena := &scratch.arena
	if e.resources.arena == nil {
		arena = nil
	}
	return arena.DecodeRelayedResponseInto(&scratch.buffer, node.channel.RetainPayload(arena, payload))
}

func (e *execution) handleResponse(frame *frame, payload []byte, err error) {
	scratch := acquireResponseScratch()
	defer scratch.release()
	response, err := e.decodeResponse(frame.node, scratch, payload, err)
	if err == nil && response.Failure == nil && len(response.Results) != len(frame.taskIndexes) {
		err = fmt.Errorf("response has %d results, expected %d", len(response.Results), len(frame.taskIndexes))
	}
	e.mutex.Lock()
	now := time.Now()
	switch {
	case frame.taskCount == 0:
	case errors.Is(err, transport.ErrDiscarded):
		e.refuseDiscardedLocked(now, frame)
	case err != nil:
		e.failFrameLocked(now, frame, err)
		e.dispatchLocked(now)
	default:
		e.gateway.recordResponse(now, frame.node, frame.sentAt, response, !e.quorum.hasLeaderOnly, e.isLargeTransfer(response, len(payload)))
		e.recordCacheReportLocked(response)
		e.fillFromLeaderPathLocked(frame, response)
		isRetained, pendingCount := e.retainResponseLocked(now, frame, response, len(payload)+response.MeasureDecodedLists()), e.pendingCount
		hasParked := e.applyResponseLocked(now, frame, response)
		if isRetained && e.pendingCount < pendingCount {
			e.resources.arena.Adopt(&scratch.arena)
		}
		if hasParked {
			e.dispatchLocked(now)
		}
	}
	e.unlockAndContinue(now)
}

// recordResponse takes the measurements and the load in a node's response to a frame that was sent at sentAt.
func (g *Gateway) recordResponse(now time.Time, node *storageNode, sentAt time.Time, response *wire.Response, hasOnlyReads, isLarge bool) {
	load := response.Load
	age, latency, residence := g.getAge(now), now.Sub(sentAt), time.Duration(load.GetResidenceUs())*time.Microsecond
	node.recordResponse(latency - residence)
	node.timing.respondedAt.Store(int64(age))
	if hasOnlyReads && !isLarge {
		node.timing.recordReadLatency(latency)
	}
	switch {
	case isLarge:
	case response.Failure == nil && len(response.Results) == 0:
		// A query for evidence alone bypasses the node's queue, so its residence would hide that queue's delay.
		g.admission.ObserveDelay(now, admission.Link, latency-residence)
	case residence > 0:
		g.admission.ObserveRoundTrip(now, latency, residence)
	}
	g.concurrency.ObserveFleetMean(now, float64(load.GetFleetMeanConcurrency()))
	g.recordStorageReport(now, node, load.GetShedReport())
	g.recordFullShards(age, node, load.GetFullShardIds())
}

// failFrameLocked parks the tasks of a frame that got no response.
func (e *execution) failFrameLocked(now time.Time, frame *frame, err error) {
	e.lastFailure = fmt.Sprintf("storage node %s: %+q", frame.node.address, err.Error())
	mayHaveArrived := !errors.Is(err, transport.ErrNotSent)
	for _, index := range frame.taskIndexes {
		if task := &e.tasks[index]; task.frame == frame {
			e.detachLocked(task)
			task.unanswered = task.unanswered || mayHaveArrived
			e.recordLostSendLocked(now, frame.node, task, err)
		}
	}
}

// applyResponseLocked settles the frame's tasks or parks them, and reports whether it parked any.
func (e *execution) applyResponseLocked(now time.Time, frame *frame, response *wire.Response) bool {
	var hints []*wire.ShardLeader
	var lastFailure *wire.Result
	refusedCount, hasResized := 0, false
	// parked has the reads that this execution sends again together, and unserved the others without their data.
	var parked, unserved batchorder.ReadOrder
	if response.Failure == nil {
		parked.Operations, unserved.Operations = e.request.Operations, e.request.Operations
		e.decideLargeReadsLocked(now, frame.taskIndexes, response.Results)
	}
	for resultIndex, index := range frame.taskIndexes {
		task := &e.tasks[index]
		if task.frame != frame {
			continue
		}
		e.detachLocked(task)
		result := cmp.Or(unserved.FindCause(int(index)), parked.FindCause(int(index)), response.ResultAt(resultIndex))
		// Before the node's deadline, these codes mean that it lost leadership.
		isUnanswered := result.Code == wire.CodeOutcomeUnknown || result.Code == wire.CodeDeadlineExceeded
		if result.Code == wire.CodeNotLeader || (isUnanswered && now.Before(frame.expiresAt)) {
			task.unanswered = task.unanswered || isUnanswered
			e.recordFailureLocked(now, task)
			parked.Postpone(int(index), result)
			lastFailure = result
			if hint := result.GetDetail().GetLeader(); hint != nil {
				hints = append(hints, hint)
			}
			continue
		}
		if !result.Code.IsRefusal() && !isUnanswered {
			e.gateway.outages.recordSuccess(task.route.ShardID)
		}
		hasResized = e.applyResultLocked(now, int(index), result, &unserved, &refusedCount) || hasResized
	}
	e.countRefusals(causeStorage, refusedCount)
	if lastFailure == nil {
		return hasResized
	}
	e.lastFailure = fmt.Sprintf("storage node %s: %s %s", frame.node.address, lastFailure.Code.Name(), lastFailure.GetDetail().GetMessage())
	e.gateway.learnLeaders(hints)
	return true
}

// applyResultLocked ends the task at index with a node's result, and counts a refusal in refusedCount. It returns
// true instead if the task is a read that must be dispatched again with a reservation. A read that does not get
// its data is added to unserved, with the result for the later reads of its keys.
func (e *execution) applyResultLocked(now time.Time, index int, result *wire.Result, unserved *batchorder.ReadOrder, refusedCount *int) (isResized bool) {
	if result.Code.IsRefusal() && result.Detail.GetRequiredBytes() > 0 && unserved.FindCause(index) == nil {
		if e.resizeReadLocked(now, index, result) {
			unserved.Postpone(index, &wire.Result{Code: wire.CodeResponseFull})
			return true
		}
	} else {
		if result.Code.IsRefusal() {
			*refusedCount++
		}
		e.settleLocked(index, e.chargeResponseBudgetLocked(e.tasks[index].operation, result))
	}
	if settled := e.results[index]; settled.Code.IsRetryable() {
		unserved.Postpone(index, settled)
	}
	return false
}

// chargeResponseBudgetLocked returns result, or CODE_RESPONSE_FULL for a read past the budget. Each
// node serves its first read whatever its size, so the nodes' shares alone do not bound the total.
func (e *execution) chargeResponseBudgetLocked(operation *wire.Operation, result *wire.Result) *wire.Result {
	if !returnsData(operation, result) {
		return result
	}
	if e.responseBytes >= e.request.ResponseBudget() {
		return &wire.Result{Code: wire.CodeResponseFull}
	}
	e.responseBytes += result.MeasureMemory()
	return result
}
