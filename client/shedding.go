package client

import (
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/wire"
)

// siblingPollInterval is how often a refused execution checks whether a concurrent one got its action admitted.
const siblingPollInterval = time.Millisecond

// localRefusal is the result of an operation that the cluster would refuse if it were sent.
var localRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "the cluster is shedding this action, so the request was not sent")

// sheddingState is what an execution knows about the admission of its action.
type sheddingState struct {
	info admission.RequestInfo
	// actionStart has only the level that the client has applied, until the action is in progress.
	actionStart
	// isPendingStart means that the execution counts in action.pendingStartCount.
	isPendingStart bool
	// isShed means that the gateways have refused the execution for good, unless its action is admitted after all.
	isShed bool
	// decision is set by ExecuteIndependent, until the execution starts.
	decision admission.Decision
}

// prepareRequestInfoLocked describes the execution for shedding. It reads only unfinished operations.
func (e *execution) prepareRequestInfoLocked(now time.Time) {
	e.info = admission.RequestInfo{Flow: admission.Flow{Tenant: admission.HashTenant(e.tenant)}}
	if e.action != nil {
		e.adoptAdmissionLocked(now)
		e.info.ActionID, e.info.Priority = e.action.id, e.action.priority
	}
	switch {
	case e.info.ActionID != 0:
		e.info.ActionID += e.action.renewalCount.Load()
	case e.decision.ActionID != 0:
		e.info.ActionID, e.level = e.decision.ActionID, e.decision.Level
	default:
		e.info.ActionID, e.info.IsStandalone = max(rand.Uint64(), 1), true
	}
	if !e.info.InProgress && e.unfinishedCount == len(e.states) {
		e.info.Partition = wire.FindDominantPartition(len(e.states), func(index int) *wire.Operation { return e.states[index].operation })
	}
	if e.decision.InProgress {
		e.info.InProgress, e.partition = true, e.info.Partition
	}
}

// adoptAdmissionLocked marks the execution as in progress if its action has been admitted.
func (e *execution) adoptAdmissionLocked(now time.Time) {
	if admitted := e.action.spendAdmission(now, e.unfinishedCount); admitted != nil {
		e.info.InProgress, e.info.Partition, e.actionStart = true, admitted.partition, admitted.actionStart
	}
}

func (e *execution) setPendingStartLocked(isPending bool) {
	if e.action == nil || e.isPendingStart == isPending {
		return
	}
	if e.isPendingStart = isPending; isPending {
		e.action.pendingStartCount.Add(1)
	} else {
		e.action.pendingStartCount.Add(-1)
	}
}

// withholdIfShedLocked reports whether the execution must not be sent, because its action is shed. It then
// finishes the operations that no attempt can still answer.
//
// An action can begin with concurrent requests, on which gateways may disagree. If one is admitted, all
// are, so a refusal waits for the decisions on the others.
func (e *execution) withholdIfShedLocked(now time.Time) bool {
	if e.info.InProgress {
		return false
	}
	shedding, refusal := e.core.fleet.shedLevels.Lookup(now, &e.info), localRefusal
	if local := e.findLocalSheddingLocked(now); local.Level > shedding.Level {
		shedding, refusal = local, processRefusal
	}
	e.level = max(shedding.Level, e.decision.Level)
	isShed, hasPendingSibling := e.isShed || shedding.Refuses(now, &e.info), false
	if e.action != nil {
		isShed = isShed || monotonic.ConvertToNanos(now) < e.action.refusedUntil.Load()
		e.setPendingStartLocked(!isShed)
		// A sibling records its admission before it stops counting, so the count is read first.
		hasPendingSibling = e.action.pendingStartCount.Load() > 0
		if e.adoptAdmissionLocked(now); e.info.InProgress {
			e.setPendingStartLocked(false)
			return false
		}
	}
	if !isShed {
		return false
	}
	if hasPendingSibling {
		e.scheduleLocked(now.Add(siblingPollInterval), reasonRetry)
	} else if e.action != nil && monotonic.ConvertToNanos(now) >= e.action.refusedUntil.Load() {
		e.action.refusedUntil.Store(monotonic.ConvertToNanos(now.Add(admission.RetryAfter)))
	}
	for _, state := range e.states {
		if !state.isDone && state.result == nil {
			state.result = refusal
		}
		if !hasPendingSibling {
			e.stopRetryingLocked(state, nil)
		}
	}
	return true
}

// handleSheddingLocked continues after a gateway has shed the execution. Only another gateway can decide
// otherwise, so one is asked at once, unless the gateways are known to agree.
func (e *execution) handleSheddingLocked(now time.Time, wasInProgress bool) {
	if wasInProgress {
		for _, state := range e.states {
			e.stopRetryingLocked(state, nil)
		}
		return
	}
	e.isShed = e.retryCount > 0 || e.core.config.MaxAttempts == 1 || e.core.fleet.shedLevels.Lookup(now, &e.info).Refuses(now, &e.info) ||
		!e.core.fleet.allowRetry(now, e.unfinishedCount)
	e.retryCount++
	e.sendLocked(now, reasonRetry)
}

// handleRefusedStartLocked continues after a gateway has refused an action's first frame for a quota or another limit. Once
// no retry is left, that counts as shedding, so that the action's concurrent first calls end alike.
func (e *execution) handleRefusedStartLocked(now time.Time, hint time.Duration) {
	if hint >= e.deadline.Sub(now) || !e.tryScheduleRetryLocked(now, e.unfinishedCount, hint) {
		e.isShed = true
		e.sendLocked(now, reasonRetry)
	}
}

// recordSheddingLocked keeps a gateway's level and its decision on the action.
func (e *execution) recordSheddingLocked(now time.Time, answered *attempt, response *wire.Response) {
	load := response.Load
	// The level of an action in progress is that of the tenant that started it, which may be another.
	if e.origin == 0 || e.origin == e.core.fleet.origin.Load() {
		shedding := admission.Shedding{Level: load.GetShedLevel(), IsHotPartition: load.GetShedPartition() != 0}
		e.core.fleet.shedLevels.Record(now, answered.route.backend.Address(), &e.info, shedding, load.GetStorageShedLevel())
	}
	if response.Failure != nil || e.info.InProgress {
		return
	}
	e.info.InProgress, e.actionStart = true, actionStart{load.GetActionOrigin(), e.info.Partition, load.GetAdmissionLevel()}
	if e.action != nil {
		if e.origin != e.core.fleet.origin.Load() {
			e.core.fleet.origin.Store(e.origin)
		}
		e.action.recordAdmission(now, e.actionStart)
		e.setPendingStartLocked(false)
	}
}

// describeActionLocked adds the action to request.
func (e *execution) describeActionLocked(request *wire.Request) {
	request.ActionId, request.Priority, request.IsStandalone = e.info.ActionID, e.info.Priority, e.info.IsStandalone
	if request.ShedLevel = e.level; e.info.InProgress {
		e.describeInProgress(request)
	}
}
