package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/tracing"
	"github.com/kiwave/kvgate/internal/wire"
)

// Screen returns the refusal that Execute would give a request with the tenant, priority, action and
// timeout of header and about callCount calls, or nil. It spares the caller the decoding of a request
// that would be refused. header.ActionId must be set, so that Execute decides alike.
func (g *Gateway) Screen(receivedAt time.Time, header *wire.Request, callCount int) *wire.Result {
	now := time.Now()
	ticket := admission.Ticket{
		Tenant: header.Tenant, Priority: header.Priority, ActionID: header.ActionId, InProgress: header.ActionInProgress,
		Calls: callCount, Timeout: header.Timeout() - now.Sub(receivedAt),
	}
	cause, refusal := g.findEarlyRefusal(now, &ticket)
	if refusal != nil {
		// Refusals use the CPU too, so the queue delay must stay measured.
		queueDelay := now.Sub(receivedAt) + g.scheduler.recordCalls(callCount)
		g.admission.ObserveQueueDelay(now, queueDelay)
		g.countArrival(now, header, callCount, queueDelay)
		g.countRefusals(header.Tenant, cause, callCount)
		tracing.StartSpan(g.config.Tracer, spanName, header, receivedAt).End(&wire.Response{Failure: refusal}, queueDelay)
	}
	return refusal
}

func (g *Gateway) findEarlyRefusal(now time.Time, ticket *admission.Ticket) (cause string, refusal *wire.Result) {
	if g.findCommonStorageShedding(now, ticket).Refuses(ticket) {
		return causeStorage, wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "storage is overloaded: "+admission.ReasonOverload)
	}
	if refusal := g.ledger.GetTenant(ticket.Tenant).CheckQuota(now, ticket.Calls, ticket.InProgress); refusal != nil {
		return refusal.Cause, convertRefusal(refusal)
	}
	if decision := g.admission.Screen(now, *ticket); !decision.Admitted {
		return decision.Reason, wire.NewRefusal(wire.CodeOverloaded, decision.RetryAfter, "the gateway is overloaded: reason="+decision.Reason)
	}
	return "", nil
}

// findCommonStorageShedding returns the lowest level of any storage node, which applies to a request
// whatever its keys.
func (g *Gateway) findCommonStorageShedding(now time.Time, ticket *admission.Ticket) (lowest admission.Shedding) {
	for index, node := range g.view.Load().nodes {
		if shedding := node.advice.Lookup(now, ticket); index == 0 || shedding.Level < lowest.Level {
			lowest = shedding
		}
		if lowest.Level == 0 {
			break
		}
	}
	return lowest
}
