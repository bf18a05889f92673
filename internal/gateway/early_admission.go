package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/tracing"
	"github.com/kiwave/kvgate/internal/wire"
)

// CheckEarlyAdmission returns the refusal that Execute would give a request with the tenant, priority, action and
// timeout of header and about callCount calls, or nil. It spares the caller the decoding of a request
// that would be refused. It may set header.ActionId, so that Execute decides alike.
func (g *Gateway) CheckEarlyAdmission(receivedAt time.Time, header *wire.Request, callCount int) *wire.Result {
	now := time.Now()
	cause, refusal := g.findEarlyRefusal(now, header, callCount, header.Timeout()-now.Sub(receivedAt))
	if refusal != nil {
		// Refusals use the CPU too, so the queue delay must stay measured.
		queueDelay := now.Sub(receivedAt) + g.scheduler.RecordCalls(callCount)
		g.admission.ObserveDelay(now, admission.Queue, queueDelay)
		g.countArrival(now, header, callCount, queueDelay)
		g.countRefusals(header.Tenant, cause, callCount)
		tracing.StartSpan(g.config.Tracer, spanName, header, receivedAt).End(&wire.Response{Failure: refusal}, queueDelay)
	}
	return refusal
}

// GetQueueDelay returns how long requests have recently waited for the CPU.
func (g *Gateway) GetQueueDelay(now time.Time) time.Duration {
	return g.admission.GetDelay(now, admission.Queue)
}

func (g *Gateway) findEarlyRefusal(now time.Time, header *wire.Request, callCount int, timeout time.Duration) (cause string, refusal *wire.Result) {
	if refusal := g.limiter.GetTenant(header.Tenant).CheckQuota(now, callCount, header.ActionInProgress); refusal != nil {
		return refusal.Cause, convertRefusal(refusal)
	}
	if header.ActionId == 0 {
		// A request without an action is ranked by its partition, which is worth decoding unless this gateway's own CPU is short.
		if g.admission.GetReport() == nil {
			return "", nil
		}
		header.ActionId = rand.Uint64() | 1
	}
	view := g.view.Load()
	info := view.newRequestInfo(header)
	return g.findRefusal(now, &info, g.computeShedLevels(now, view, &info, &nodeSet{}), timeout)
}
