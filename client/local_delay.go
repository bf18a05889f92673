package client

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/schedulerdelay"
	"github.com/kiwave/kvgate/internal/wire"
)

// processRefusal is the result of an operation whose action the process itself has no CPU for.
var processRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "this process is short of CPU and is shedding new actions, so the request was not sent")

func (e *execution) isOutsideAction() bool {
	return e.action == nil || e.action.isImplicit || e.info.IsStandalone
}

// findLocalSheddingLocked returns the process's own shedding of the execution. Calls outside an action are
// exempt: refusing some of each job's calls would save little, and a batch job has no other queue to wait in.
func (e *execution) findLocalSheddingLocked(now time.Time) admission.Shedding {
	if e.isOutsideAction() {
		return admission.Shedding{}
	}
	return e.core.local.controller.GetReport().Lookup(now, &e.info.Flow)
}

// recordLocalLoadLocked follows the decision on an execution's first frame. A healthy process reports every
// stage too, because the controller must know the cost of a whole action when a burst begins.
func (e *execution) recordLocalLoadLocked(now time.Time, callCount int) {
	local := &e.core.local
	local.scheduler.RecordCalls(callCount)
	if e.isOutsideAction() {
		return
	}
	// A delay of 0 is reported too, or the controller would learn the usual delay from its peaks alone.
	local.controller.ObserveDelay(now, admission.Queue, local.scheduler.EstimateDelay(now))
	if e.previous != nil {
		local.controller.RecordWork(now, &e.info, admission.Work{Calls: callCount, Timeout: e.deadline.Sub(now), Level: e.level})
	}
}

// postponeHedgeLocked reports whether a due hedge waits, once, because the process is late itself. The
// response is then likely to be in a socket buffer, and a copy would only add to the process's work.
func (e *execution) postponeHedgeLocked(now time.Time) bool {
	if e.nextReason != reasonHedge || e.isHedgePostponed {
		e.isHedgePostponed = false
		return false
	}
	// The request and the response each wait for a CPU.
	delay := 2 * e.core.local.scheduler.EstimateDelay(now)
	if lateness := now.Sub(e.nextSendAt); lateness > schedulerdelay.TimerResolution {
		// After a pause of the process, the backlog takes no longer than a frame is allowed to.
		delay = max(delay, min(lateness, e.nextSendAt.Sub(e.startedAt)))
	}
	if e.isHedgePostponed = delay > 0; e.isHedgePostponed {
		e.nextSendAt = now.Add(delay)
	}
	return e.isHedgePostponed
}
