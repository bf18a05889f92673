package gateway

import (
	"fmt"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// execution is one admitted request. It is driven by storage responses, one timer and view changes,
// each of which locks mutex and ends with unlockAndContinue.
type execution struct {
	admittedRequest
	resources resources
	reply     func(*wire.Response)

	mutex     sync.Mutex
	startedAt time.Time
	// tasks and results are parallel: the request's operations, then the parts of fanOuts.
	tasks   []task
	results []*wire.Result
	fanOuts []fanOut
	// pendingCount is the number of nil results.
	pendingCount  int
	responseBytes int
	finished      bool

	timer   *time.Timer
	timerAt time.Time
	// retryAt is when parked tasks are sent again without a routing change, or zero.
	retryAt          time.Time
	retryCount       int
	holdsParkedQuota bool
	// lastFailure says why a task was most recently parked.
	lastFailure string
	quorum      quorumState
	// cached is nil unless the request reads a declared partition.
	cached *cachedReads
}

// task is one operation on its way to one shard.
type task struct {
	operation *wire.Operation
	hash      uint64
	// frame is set in the state TaskInFlight, and holder in TaskHeld.
	frame  *frame
	holder *readplan.Attempt
	// route is what the last dispatch saw; nil before the first.
	route *topology.Route
	// giveUpAfter is the time since startedAt at which a parked task is refused; 0 until it fails.
	giveUpAfter time.Duration
	// failureCount counts the failed sends on route.
	failureCount int32
	state        readplan.TaskState
	// unanswered means that an earlier send may have been executed, or may be yet.
	unanswered bool
	// isLeaderOnly means that the task counts in quorumState.leaderOnlyCount, and isLate that it is hedged.
	isLeaderOnly, isLate bool
	// isResized means that the read has been sent again with a reservation, of which reservedBytes is unused.
	isResized bool
	// isDeclared means that the read is one of execution.cached.
	isDeclared    bool
	reservedBytes int32
}

var taskPool wire.SlicePool[task]

func (e *execution) start(now time.Time) {
	e.mutex.Lock()
	e.startedAt = now
	operations := e.request.Operations
	e.tasks = taskPool.Allocate(e.resources.arena, len(operations))
	e.results = wire.ResultPool.Pointers.Allocate(e.resources.arena, len(operations))
	e.pendingCount = len(operations)
	for index, operation := range operations {
		if e.prepareTaskLocked(now, index, operation); e.results[index] == nil && !operation.AllowsQuorumRead() {
			e.tasks[index].isLeaderOnly, e.quorum.hasLeaderOnly = true, true
			e.quorum.leaderOnlyCount++
		}
	}
	e.refuseWritesIfShardIsFullLocked(now)
	if e.gateway.addExecution(e) {
		e.sendAtTurnLocked(now)
	} else {
		e.abortLocked("the gateway shut down")
	}
	e.unlockAndContinue(now)
}

func (e *execution) prepareTaskLocked(now time.Time, index int, operation *wire.Operation) {
	task := &e.tasks[index]
	task.operation = operation
	if e.resources.changeNamespaceID != 0 {
		e.prepareChangeReadLocked(index)
		return
	}
	if failure := wire.ValidateOperation(operation); failure != nil {
		e.setResultLocked(index, failure)
		return
	}
	if len(operation.PartitionKey) == 0 {
		e.prepareLookupLocked(now, index)
		return
	}
	// A task's hash is MetadataHash until it is routed.
	if previous := &e.tasks[max(index-1, 0)]; previous.hash != wire.MetadataHash && operation.HasSameRoute(previous.operation) {
		task.hash = previous.hash
	} else {
		task.hash = operation.RoutingHash(e.request.ShardKey)
	}
	if len(operation.RequestId) == 0 && operation.IsWrite() {
		operation.RequestId = e.gateway.clock.NewRequestID(now, wire.HashKey(operation.PartitionKey))
	}
}

// reconcileAttempts reacts to the timer or to a view change.
func (e *execution) reconcileAttempts() {
	e.mutex.Lock()
	now := time.Now()
	if !e.finished {
		e.releaseFormerLeadersLocked()
		e.checkLateReadsLocked(now)
		e.dispatchLocked(now)
	}
	e.unlockAndContinue(now)
}

// abort answers the request now, with the results that have arrived.
func (e *execution) abort(reason string) {
	e.mutex.Lock()
	if !e.finished {
		e.abortLocked(reason)
	}
	e.unlockAndContinue(time.Now())
}

func (e *execution) abortLocked(reason string) {
	refusal := wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, e.appendLastFailureLocked(reason))
	refusedCount := 0
	for index := range e.tasks {
		task := &e.tasks[index]
		switch task.state {
		case readplan.TaskFinished:
		case readplan.TaskHeld, readplan.TaskCached:
			e.setResultLocked(index, wire.NewUnanswered(task.operation, reason+" before two replicas answered"))
		case readplan.TaskInFlight:
			message := fmt.Sprintf("%s before storage node %s answered", reason, task.frame.node.address)
			e.abandonSendLocked(task)
			e.setResultLocked(index, wire.NewUnanswered(task.operation, message))
		default:
			e.settleLocked(index, refusal)
			refusedCount++
		}
	}
	e.countRefusals(causeNoLeader, refusedCount)
}

func (e *execution) appendLastFailureLocked(message string) string {
	if e.lastFailure == "" {
		return message
	}
	return message + "; last failure: " + e.lastFailure
}

// settleLocked ends the task at index with result, under the package's safety rule.
func (e *execution) settleLocked(index int, result *wire.Result) {
	task := &e.tasks[index]
	if task.unanswered && task.operation.IsWrite() && !result.Code.IsRecordedOutcome() {
		result = wire.NewUnanswered(task.operation, "an attempt was not answered: "+result.GetDetail().GetMessage())
	}
	e.setResultLocked(index, result)
}

func (e *execution) setResultLocked(index int, result *wire.Result) {
	e.results[index] = result
	e.tasks[index].state = readplan.TaskFinished
	e.pendingCount--
	if e.tasks[index].isLeaderOnly {
		e.quorum.leaderOnlyCount--
	}
}

// unlockAndContinue replies if every task has a result, and otherwise arms the timer.
func (e *execution) unlockAndContinue(now time.Time) {
	if e.finished {
		e.mutex.Unlock()
		return
	}
	if e.cached != nil && e.cached.hitCount > 0 {
		e.advanceHitsLocked(now)
	}
	if e.pendingCount > 0 {
		e.armTimerLocked(now)
		e.mutex.Unlock()
		return
	}
	e.finished = true
	if e.timer != nil {
		e.timer.Stop()
	}
	e.releaseParkedQuotaLocked()
	e.cancelQuorumFramesLocked()
	e.mutex.Unlock()
	e.finish(now)
}

func (e *execution) armTimerLocked(now time.Time) {
	wakeAt := e.deadline
	var validationCheckAt time.Time
	if e.cached != nil {
		validationCheckAt = e.cached.checkAt
	}
	for _, dueAt := range [...]time.Time{e.retryAt, e.getCheckTimeLocked(), validationCheckAt} {
		if !dueAt.IsZero() && dueAt.Before(wakeAt) {
			wakeAt = dueAt
		}
	}
	if e.timer == nil {
		e.timer = time.AfterFunc(wakeAt.Sub(now), e.reconcileAttempts)
	} else if !wakeAt.Equal(e.timerAt) {
		e.timer.Reset(wakeAt.Sub(now))
	}
	e.timerAt = wakeAt
}

func (e *execution) finish(now time.Time) {
	g := e.gateway
	for _, fanOut := range e.fanOuts {
		e.results[fanOut.index] = mergeLookup(e.request.Operations[fanOut.index], fanOut.listResults(e.results))
	}
	g.admission.RecordResponse(now, &e.info, admission.Work{Calls: e.callCount, Bytes: e.responseBytes, Level: e.level})
	g.removeExecution(e)
	e.resources.reservation.Release()
	g.concurrency.RecordCompletion(e.callCount, now.Sub(e.receivedAt)+e.schedulerDelay)
	results := e.results[:len(e.request.Operations)]
	e.countCompletion(now.Sub(e.receivedAt), results)
	g.unavailable.RecordFrame(now, countUnavailable(results), len(results))
	response := &wire.Response{Results: results, Load: e.buildLoad(now)}
	e.span.End(response, e.getQueueDelay(e.startedAt))
	e.reply(response)
	// The runtime keeps a stopped timer, and with it e, for a while. Nothing reads these once e is finished.
	e.request, e.reply, e.tasks, e.results, e.cached = nil, nil, nil, nil, nil
}
