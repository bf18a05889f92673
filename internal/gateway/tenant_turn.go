package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/quota"
)

// sendAtTurnLocked sends the tasks for the first time, once the tenant's max_outstanding_calls has room for them.
func (e *execution) sendAtTurnLocked(now time.Time) {
	reservation := &e.resources.reservation
	if !reservation.NeedsTurn() || reservation.TakeTurn(quota.ComputeMaxWait(e.deadline.Sub(now)), e.resumeAtTurn) {
		e.sendFirstAttemptsLocked(now)
		return
	}
	for index := range e.tasks {
		if e.tasks[index].state == readplan.TaskUnsent {
			e.tasks[index].state = readplan.TaskPaced
		}
	}
}

// resumeAtTurn takes nil, or the refusal of a request whose wait has ended without a turn.
func (e *execution) resumeAtTurn(refusal *quota.Refusal) {
	e.mutex.Lock()
	now := time.Now()
	switch {
	case e.finished:
	case refusal != nil:
		result := e.gateway.refuseAtLimit(e.request.Tenant, refusal, e.callCount)
		for index := range e.tasks {
			if e.tasks[index].state == readplan.TaskPaced {
				e.setResultLocked(index, result)
			}
		}
	default:
		for index := range e.tasks {
			e.tasks[index].state.Leave(readplan.TaskPaced)
		}
		e.sendFirstAttemptsLocked(now)
	}
	e.unlockAndContinue(now)
}

func (e *execution) sendFirstAttemptsLocked(now time.Time) {
	e.gateway.countActionStart(&e.info)
	e.lookUpCacheLocked(now)
	e.startQuorumReadsLocked(now)
	e.dispatchLocked(now)
}
