package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A quorum read asks two replicas of a shard at once, and uses the results only if wire.ProvesCurrent accepts
// their evidence. It runs beside the leader's path, which takes over whatever it cannot prove. A first attempt
// holds its tasks back from that path until it fails, lacks a quorum replica or its leader is replaced. A hedge holds none.

// readKind is where the results of a quorum read come from.
type readKind int

const (
	readKindLeader readKind = iota
	readKindFollower
	readKindCached
)

var readKindNames = [...]string{"leader", "follower", "cache"}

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

// readGroup is one attempt at reads of one shard. They finish together, which keeps the reads of a key in order.
type readGroup struct {
	kind        readKind
	route       *topology.Route
	taskIndexes []int32
	// touchHashes is empty if only the leader's term can prove the results.
	touchHashes []uint64
	// leader is set if only the leader is asked for the data. allAskedAt is when every follower was then asked for
	// evidence, or zero.
	leader       *storageNode
	allAskedAt   time.Time
	isLeaderLate bool
	// isLeaderless means that the leader's path would refuse the reads.
	isLeaderless bool
	// snapshot is set for readKindCached.
	snapshot *partitionCacheEntry
	answers  []readAnswer
	// awaitedCount counts the replicas that have not answered, and awaitedDataCount those of them that read.
	awaitedCount, awaitedDataCount int
	isHolder, isOver               bool
}

type readAnswer struct {
	evidence *wire.ReadEvidence
	// results is parallel to readGroup.taskIndexes, or nil.
	results []*wire.Result
}

// quorumFrame is one request with a ReadQuery. parts is parallel to the query's shards.
type quorumFrame struct {
	node       *storageNode
	parts      []framePart
	readCount  int
	pending    transport.Pending
	sentAt     time.Time
	hedgeDelay time.Duration
	// isWaiting means that the frame counts at node.waiting.
	isInFlight, isWaiting bool
}

type framePart struct {
	group    *readGroup
	hasReads bool
}

func (e *execution) holdLocked(group *readGroup) {
	group.isHolder = true
	e.quorum.heldCount += int32(len(group.taskIndexes))
	for _, index := range group.taskIndexes {
		e.tasks[index].holder = group
	}
}

// releaseLocked leaves the group's tasks to the next dispatch, and reports whether it held them.
func (e *execution) releaseLocked(group *readGroup) bool {
	if !group.isHolder {
		return false
	}
	group.isHolder = false
	e.quorum.heldCount -= int32(len(group.taskIndexes))
	for _, index := range group.taskIndexes {
		e.tasks[index].holder = nil
	}
	return true
}

// releaseFormerLeadersLocked ends the holds that wait for a node that no longer leads. A dispatch must follow.
func (e *execution) releaseFormerLeadersLocked() {
	table := e.gateway.view.Load().table
	for index := range e.tasks {
		task := &e.tasks[index]
		if holder := task.holder; holder != nil && holder.leader != nil && table.FindRoute(task.hash).LeaderNodeID != holder.leader.id {
			e.releaseLocked(holder)
		}
	}
}

// sendPlanLocked may release tasks, so a dispatch must follow a first attempt.
func (e *execution) sendPlanLocked(now time.Time, plan *readPlan) {
	if len(plan.frames) == 0 {
		return
	}
	var scratch wire.Arena
	defer scratch.Release()
	request, query := e.newStorageRequest(now, plan.view.clusterID), &wire.ReadQuery{}
	operations := wire.OperationPool.Pointers.Allocate(&scratch, len(e.tasks))
	// A large result is late because of its size, and a hedge's copies would only be later. A contended tenant must
	// reserve it first.
	if request.ReadQuery = query; e.quorum.hedgeCount > 0 || e.resources.tenant.IsContended(now) {
		request.ReservedResponseBytes = quota.MaxSmallBytes
	}
	e.quorum.frames = append(e.quorum.frames, plan.frames...)
	for _, frame := range plan.frames {
		query.ShardIds, query.TouchHashCounts, query.TouchHashes = query.ShardIds[:0], query.TouchHashCounts[:0], query.TouchHashes[:0]
		request.Operations = operations[:0]
		for _, part := range frame.parts {
			query.ShardIds = append(query.ShardIds, part.group.route.ShardID)
			query.TouchHashCounts = append(query.TouchHashCounts, uint32(len(part.group.touchHashes)))
			query.TouchHashes = append(query.TouchHashes, part.group.touchHashes...)
			for position := 0; part.hasReads && position < len(part.group.taskIndexes); position++ {
				request.Operations = append(request.Operations, e.tasks[part.group.taskIndexes[position]].operation)
			}
		}
		request.MaxResponseBytes = uint32(max(e.request.ResponseBudget()*frame.readCount/len(e.tasks), 1))
		if !e.sendQuorumFrameLocked(now, frame, request) {
			e.endQuorumFrameLocked(frame)
			e.recordAnswersLocked(now, frame, nil, 0)
		}
	}
}

func (e *execution) sendQuorumFrameLocked(now time.Time, frame *quorumFrame, request *wire.Request) bool {
	node := frame.node
	if request.ConcurrencyReport = nil; frame.readCount > 0 {
		if frame.isWaiting = e.resources.reservation.TryWaitFor(&node.waiting); !frame.isWaiting {
			return false
		}
		request.ConcurrencyReport = e.gateway.buildConcurrencyReport(now, node)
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
	arena := &wire.Arena{}
	defer arena.Release()
	response, err := e.decodeResponse(frame.node, arena, payload, err)
	e.mutex.Lock()
	now := time.Now()
	if frame.isInFlight {
		e.endQuorumFrameLocked(frame)
		if response != nil {
			e.gateway.recordResponse(now, frame.node, frame.sentAt, response, true, e.isLargeTransfer(response, len(payload)))
		}
		if errors.Is(err, transport.ErrDiscarded) {
			e.refuseHeldReadsForMemoryLocked(now, frame)
		} else if failure := response.GetFailure(); failure.GetCode().IsRefusal() {
			e.countRefusals(causeStorage, e.endHeldReadsLocked(frame, failure.CloneVT()))
		}
		isRetained, hasReleased := e.recordAnswersLocked(now, frame, response, len(payload))
		if isRetained {
			e.resources.arena.Adopt(arena)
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
	isComplete := len(evidence) == len(frame.parts) && len(results) == frame.readCount
	if isComplete && slices.ContainsFunc(frame.parts, func(part framePart) bool { return part.hasReads && !part.group.isOver }) {
		isRetained = e.retainAnswersLocked(now, frame, payloadBytes)
	}
	for position, part := range frame.parts {
		group, answer := part.group, readAnswer{}
		if isComplete {
			answer.evidence = evidence[position]
		}
		if group.awaitedCount--; part.hasReads {
			group.awaitedDataCount--
		}
		if part.hasReads && isComplete {
			answer.results, results = results[:len(group.taskIndexes)], results[len(group.taskIndexes):]
		}
		if group.isOver {
			continue
		}
		if !answer.evidence.IsQuorumReplica() {
			frame.node.timing.startAvoidance(now.Sub(e.gateway.startedAt))
		}
		if !isRetained || answer.evidence.GetDataIndex() == 0 || slices.ContainsFunc(answer.results, group.needsLeaderPath) {
			answer.results = nil
		}
		if part.hasReads && answer.results == nil {
			// A follower that had deferred the entries is applying them now.
			e.scheduleCheckLocked(now.Add(minHedgeBackoff << e.quorum.hedgeCount))
		}
		group.answers = append(group.answers, answer)
		hasReleased = e.judgeGroupLocked(now, group) || hasReleased
	}
	return isRetained, hasReleased
}

// needsLeaderPath accepts a refusal only from the leader of a first attempt, because another attempt may be served.
func (g *readGroup) needsLeaderPath(result *wire.Result) bool {
	return result.Code == wire.CodeNotLeader || result.Code == wire.CodeDeadlineExceeded || result.Code.IsRefusal() && (g.leader == nil || !g.isHolder)
}

// findProvenResults returns the results that the answers so far prove current, or nil.
func (e *execution) findProvenResults(group *readGroup) []*wire.Result {
	for _, first := range group.answers {
		for _, second := range group.answers {
			if group.snapshot != nil && wire.ProvesCurrent(group.snapshot.evidence, first.evidence, second.evidence) {
				return e.readSnapshotLocked(group)
			}
			if first.results != nil && wire.ProvesCurrent(first.evidence, first.evidence, second.evidence) {
				if first.evidence.LeaderTerm != 0 {
					group.kind = readKindLeader
				}
				return first.results
			}
		}
	}
	return nil
}

// judgeGroupLocked ends the group if it has succeeded or no longer can, and reports whether that released tasks.
func (e *execution) judgeGroupLocked(now time.Time, group *readGroup) (hasReleased bool) {
	if slices.ContainsFunc(group.taskIndexes, func(index int32) bool { return e.results[index] != nil || e.tasks[index].isResized }) {
		group.isOver = true
		return false
	}
	if results := e.findProvenResults(group); results != nil {
		group.isOver = true
		e.releaseLocked(group)
		e.decideLargeReadsLocked(now, group.taskIndexes, results)
		refusedCount, unserved := 0, batchorder.ReadOrder{Operations: e.request.Operations}
		for position, index := range group.taskIndexes {
			hasReleased = e.endOtherAttemptsLocked(&e.tasks[index]) || hasReleased
			result := cmp.Or(unserved.FindCause(int(index)), results[position])
			hasReleased = e.applyResultLocked(now, int(index), result, &unserved, &refusedCount) || hasReleased
		}
		e.countRefusals(causeStorage, refusedCount)
		if group.kind == readKindLeader {
			e.gateway.outages.recordSuccess(group.route.ShardID)
		}
		e.gateway.metrics.quorumReads[group.kind].served.Add(float64(len(results)))
		return hasReleased
	}
	mayGetData := group.snapshot != nil || group.awaitedDataCount > 0 ||
		slices.ContainsFunc(group.answers, func(answer readAnswer) bool { return answer.results != nil })
	if mayGetData && group.awaitedCount > 0 {
		return false
	}
	group.isOver = true
	e.gateway.metrics.quorumReads[group.kind].unproven.Add(float64(len(group.taskIndexes)))
	if group.snapshot != nil {
		group.snapshot.discard(now.Sub(e.gateway.startedAt))
	}
	return e.releaseLocked(group)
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
	for _, part := range frame.parts {
		if group := part.group; part.hasReads && group.leader != nil && e.releaseLocked(group) {
			group.isOver, readCount = true, readCount+len(group.taskIndexes)
			for _, index := range group.taskIndexes {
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
