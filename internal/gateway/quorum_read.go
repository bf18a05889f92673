package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// This file sends the frames of the quorum reads that package readplan plans, and applies what it decides.

// quorumState is an execution's quorum reads.
type quorumState struct {
	frames []*quorumFrame
	// checkAt is when a read may be late, or zero.
	checkAt time.Time
	// leaderOnlyCount counts the unfinished tasks that no quorum read can serve.
	leaderOnlyCount int32
	// heldCount counts the tasks that have a holder.
	heldCount  int32
	hedgeCount int32
	// largePayloadBytes sums the large responses that have been kept, proven or not.
	largePayloadBytes int
	// hasLeaderOnly is set if leaderOnlyCount has been positive.
	hasLeaderOnly bool
}

// quorumFrame is a planned frame that has been sent.
type quorumFrame struct {
	readplan.Frame
	node       *storageNode
	pending    transport.Pending
	sentAt     time.Time
	hedgeDelay time.Duration
	// cachePosition is that of the request.
	cachePosition *wire.CachePosition
	// isWaiting means that the frame counts at node.waiting.
	isInFlight, isWaiting bool
}

func (e *execution) holdLocked(attempt *readplan.Attempt) {
	attempt.IsHolder = true
	e.quorum.heldCount += int32(len(attempt.TaskIndexes))
	for _, index := range attempt.TaskIndexes {
		e.tasks[index].state = readplan.TaskHeld
		e.tasks[index].holder = attempt
	}
}

// releaseLocked leaves the attempt's tasks to the next dispatch, and reports whether it held them.
func (e *execution) releaseLocked(attempt *readplan.Attempt) bool {
	if !attempt.IsHolder {
		return false
	}
	attempt.IsHolder = false
	e.quorum.heldCount -= int32(len(attempt.TaskIndexes))
	for _, index := range attempt.TaskIndexes {
		e.tasks[index].state.Leave(readplan.TaskHeld)
		e.tasks[index].holder = nil
	}
	return true
}

// releaseFormerLeadersLocked ends the holds that wait for a node that no longer leads. A dispatch must follow.
func (e *execution) releaseFormerLeadersLocked() {
	table := e.gateway.view.Load().table
	for index := range e.tasks {
		task := &e.tasks[index]
		if holder := task.holder; holder != nil && holder.LeaderID != 0 && table.FindRoute(task.hash).LeaderNodeID != holder.LeaderID {
			e.releaseLocked(holder)
		}
	}
}

// sendPlanLocked may release tasks, so a dispatch must follow a first attempt.
func (e *execution) sendPlanLocked(now time.Time, plan *readPlan) {
	if len(plan.Frames) == 0 {
		return
	}
	scratch := acquireRequestScratch()
	defer scratch.release()
	request, query := &scratch.request, &scratch.query
	e.initializeStorageRequest(now, request, plan.Cluster.view.clusterID)
	operations := wire.OperationPool.Pointers.Allocate(&scratch.arena, len(e.tasks))
	// A large result is late because of its size, and a hedge's copies would only be later. A contended tenant must
	// reserve it first.
	if request.ReadQuery = query; e.quorum.hedgeCount > 0 || e.resources.tenant.IsContended(now) {
		request.ReservedResponseBytes = quota.MaxSmallBytes
	}
	view, frames := plan.Cluster.view, make([]quorumFrame, len(plan.Frames))
	e.quorum.frames = slices.Grow(e.quorum.frames, len(frames))
	for index, planned := range plan.Frames {
		frame := &frames[index]
		frame.Frame = planned
		frame.node = view.nodes[planned.NodeIndex]
		frame.cachePosition = request.CachePosition
		if len(planned.Parts) > 0 {
			frame.hedgeDelay = view.getShardHedgeDelay(planned.Parts[0].Attempt.Route.ShardID)
		} else {
			frame.hedgeDelay = frame.node.timing.getHedgeDelay()
		}
		e.quorum.frames = append(e.quorum.frames, frame)
		query.ShardIds, query.TouchHashCounts, query.TouchHashes = query.ShardIds[:0], query.TouchHashCounts[:0], query.TouchHashes[:0]
		request.Operations = operations[:0]
		for _, part := range frame.Parts {
			query.ShardIds = append(query.ShardIds, part.Attempt.Route.ShardID)
			query.TouchHashCounts = append(query.TouchHashCounts, uint32(len(part.Attempt.TouchHashes)))
			query.TouchHashes = append(query.TouchHashes, part.Attempt.TouchHashes...)
			for position := 0; part.HasReads && position < len(part.Attempt.TaskIndexes); position++ {
				request.Operations = append(request.Operations, e.tasks[part.Attempt.TaskIndexes[position]].operation)
			}
		}
		request.MaxResponseBytes = uint32(max(e.request.ResponseBudget()*int(frame.ReadCount)/len(e.tasks), 1))
		if !e.sendQuorumFrameLocked(now, frame, request) {
			e.endQuorumFrameLocked(frame)
			e.recordAnswersLocked(now, frame, nil, 0)
		}
	}
}

func (e *execution) sendQuorumFrameLocked(now time.Time, frame *quorumFrame, request *wire.Request) bool {
	node := frame.node
	if request.ConcurrencyReport = nil; frame.ReadCount > 0 {
		if frame.isWaiting = e.resources.reservation.TryWaitFor(&node.waiting); !frame.isWaiting {
			return false
		}
		request.ConcurrencyReport = e.gateway.buildConcurrencyReport(now, node)
		node.reach.recordRequest(&e.info)
	}
	e.gateway.recordRequest(now, node)
	var err error
	frame.pending, err = node.channel.Start(wire.Method_METHOD_EXECUTE, request, func(payload []byte, err error) {
		e.handleQuorumResponse(frame, payload, err)
	})
	frame.sentAt, frame.isInFlight = now, err == nil
	e.scheduleCheckLocked(now.Add(frame.hedgeDelay << e.quorum.hedgeCount))
	return frame.isInFlight
}

func (e *execution) endQuorumFrameLocked(frame *quorumFrame) {
	if frame.isWaiting {
		e.resources.reservation.StopWaitingFor(&frame.node.waiting)
	}
	frame.isInFlight, frame.isWaiting = false, false
}

// cancelQuorumFramesLocked runs when the execution has finished.
func (e *execution) cancelQuorumFramesLocked() {
	for _, frame := range e.quorum.frames {
		if frame.isInFlight {
			frame.pending.Cancel()
			e.endQuorumFrameLocked(frame)
		}
	}
	e.quorum.frames = nil
}

func (e *execution) handleQuorumResponse(frame *quorumFrame, payload []byte, err error) {
	scratch := acquireResponseScratch()
	defer scratch.release()
	response, err := e.decodeResponse(frame.node, scratch, payload, err)
	e.mutex.Lock()
	now := time.Now()
	if frame.isInFlight {
		e.endQuorumFrameLocked(frame)
		if response != nil {
			e.gateway.recordResponse(now, frame.node, frame.sentAt, response, true, e.isLargeTransfer(response, len(payload)))
		}
		// The probe that would show the node as reachable again may end after this frame.
		if errors.Is(err, transport.ErrFlowDropped) {
			frame.node.silentSince.Store(0)
		}
		if errors.Is(err, transport.ErrDiscarded) {
			e.refuseHeldReadsForMemoryLocked(now, frame)
		} else if failure := response.GetFailure(); failure.GetCode().IsRefusal() {
			e.countRefusals(causeStorage, e.endHeldReadsLocked(frame, failure.CloneVT()))
		}
		e.recordCacheReportLocked(response)
		isRetained, hasReleased := e.recordAnswersLocked(now, frame, response, len(payload))
		if isRetained {
			e.resources.arena.Adopt(&scratch.arena)
		}
		if hasReleased {
			e.dispatchLocked(now)
		}
	}
	e.unlockAndContinue(now)
}

// recordAnswersLocked takes a response of payloadBytes, or nil. It reports whether results of the response
// are in use, and whether tasks have been released.
func (e *execution) recordAnswersLocked(now time.Time, frame *quorumFrame, response *wire.Response, payloadBytes int) (isRetained, hasReleased bool) {
	// A node of a release without quorum reads ignores the query, and so never counts.
	evidence, results := response.GetReadEvidence(), response.GetResults()
	isComplete := len(evidence) == len(frame.Parts) && len(results) == int(frame.ReadCount)
	if isComplete && slices.ContainsFunc(frame.Parts, func(part readplan.Part) bool { return part.HasReads && !part.Attempt.IsOver }) {
		isRetained = e.retainAnswersLocked(now, frame, payloadBytes)
	}
	for position, part := range frame.Parts {
		attempt, answer, firstIndex := part.Attempt, readplan.Answer{}, int(frame.ReadCount)-len(results)
		if isComplete {
			answer.Evidence = evidence[position]
		}
		if part.HasReads && isComplete {
			answer.Results, results = results[:len(attempt.TaskIndexes)], results[len(attempt.TaskIndexes):]
		}
		if attempt.IsOver {
			continue
		}
		if !answer.Evidence.IsQuorumReplica() {
			frame.node.timing.startAvoidance(now.Sub(e.gateway.startedAt))
		}
		if !isRetained {
			answer.Results = nil
		}
		e.keepFillsLocked(frame, response, firstIndex, part, answer)
		if part.RecordAnswer(answer) {
			// A follower that had deferred the entries is applying them now.
			e.scheduleCheckLocked(now.Add(minHedgeBackoff << e.quorum.hedgeCount))
		}
		hasReleased = e.judgeAttemptLocked(now, attempt) || hasReleased
	}
	return isRetained, hasReleased
}

// findProvenResultsLocked returns the results that the answers so far prove current, or nil.
func (e *execution) findProvenResultsLocked(attempt *readplan.Attempt) []*wire.Result {
	proof, answer := attempt.FindProof()
	if proof == readplan.ProofSnapshot {
		return e.readSnapshotLocked(attempt)
	}
	if proof == readplan.ProofTerm {
		e.storeFillsLocked(answer.Evidence)
	}
	if answer.Evidence.GetLeaderTerm() != 0 {
		attempt.Source = readplan.SourceLeader
	}
	return answer.Results
}

// judgeAttemptLocked ends the attempt if it has succeeded or no longer can, and reports whether that released tasks.
func (e *execution) judgeAttemptLocked(now time.Time, attempt *readplan.Attempt) (hasReleased bool) {
	if slices.ContainsFunc(attempt.TaskIndexes, func(index int32) bool { return e.results[index] != nil || e.tasks[index].isResized }) {
		attempt.IsOver = true
		return false
	}
	if results := e.findProvenResultsLocked(attempt); results != nil {
		attempt.IsOver = true
		e.releaseLocked(attempt)
		e.decideLargeReadsLocked(now, attempt.TaskIndexes, results)
		refusedCount, unserved := 0, batchorder.ReadOrder{Operations: e.request.Operations}
		for position, index := range attempt.TaskIndexes {
			hasReleased = e.endOtherAttemptsLocked(&e.tasks[index]) || hasReleased
			result := cmp.Or(unserved.FindCause(int(index)), results[position])
			hasReleased = e.applyResultLocked(now, int(index), result, &unserved, &refusedCount) || hasReleased
		}
		e.countRefusals(causeStorage, refusedCount)
		if attempt.Source == readplan.SourceLeader {
			e.gateway.outages.recordSuccess(attempt.Route.ShardID)
		}
		e.gateway.metrics.quorumReads[attempt.Source].served.Add(float64(len(results)))
		return hasReleased
	}
	if attempt.MaySucceed() {
		return false
	}
	attempt.IsOver = true
	e.gateway.metrics.quorumReads[attempt.Source].unproven.Add(float64(len(attempt.TaskIndexes)))
	if attempt.Snapshot != nil {
		attempt.Snapshot.(*partitionCacheEntry).discard(now.Sub(e.gateway.startedAt))
	}
	return e.releaseLocked(attempt)
}

// endOtherAttemptsLocked reports whether it has released tasks.
func (e *execution) endOtherAttemptsLocked(task *task) (hasReleased bool) {
	if task.frame != nil {
		e.abandonSendLocked(task)
	}
	return task.holder != nil && e.releaseLocked(task.holder)
}

// retainAnswersLocked charges a response of payloadBytes, or ends its first attempts and returns false. Each node
// serves its first read whatever its size, so the responses of many nodes could exceed the budget many times.
func (e *execution) retainAnswersLocked(now time.Time, frame *quorumFrame, payloadBytes int) bool {
	isLarge := payloadBytes > quota.MaxSmallBytes
	switch {
	case isLarge && e.quorum.largePayloadBytes >= e.request.ResponseBudget():
		e.endHeldReadsLocked(frame, &wire.Result{Code: wire.CodeResponseFull})
		return false
	case !e.chargeUnreservedLocked(now, payloadBytes):
		e.refuseHeldReadsForMemoryLocked(now, frame)
		return false
	case isLarge:
		e.quorum.largePayloadBytes += payloadBytes
	}
	return true
}

// endHeldReadsLocked gives failure to the first attempts whose data frame asked for, because the leader's path would only
// repeat it. It returns the number of their reads.
func (e *execution) endHeldReadsLocked(frame *quorumFrame, failure *wire.Result) (readCount int) {
	for _, part := range frame.Parts {
		if attempt := part.Attempt; part.HasReads && attempt.LeaderID != 0 && e.releaseLocked(attempt) {
			attempt.IsOver, readCount = true, readCount+len(attempt.TaskIndexes)
			for _, index := range attempt.TaskIndexes {
				e.setResultLocked(int(index), failure)
			}
		}
	}
	return readCount
}

func (e *execution) refuseHeldReadsForMemoryLocked(now time.Time, frame *quorumFrame) {
	e.resources.tenant.MarkContended(now)
	e.countRefusals(causeMemory, e.endHeldReadsLocked(frame, e.gateway.refuseForMemory(e.request.Tenant, "responses", 0)))
}
