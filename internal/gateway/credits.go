package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// chargeCredit returns the response of a new action that has no credit, or nil. See admission/credits.go.
func (e *execution) chargeCredit(now time.Time) *wire.Response {
	g, credits := e.gateway, e.request.Credits
	g.credits.RecordLease(now, g, g.admission.GrantCredits(now, g.id, g.credits.GetDemand(now)))
	isAdmitted, level := g.credits.Admit(now, &e.ticket, admission.CreditState(credits.GetState()), int(credits.GetWithheldCount()))
	if isAdmitted {
		if !e.ticket.InProgress {
			e.request.ShedLevel = level
		}
		return nil
	}
	load := g.getLoad(now)
	load.IsShed, load.Credits = true, e.grantCredit(now)
	return &wire.Response{Failure: storageOverloadRefusal, Load: load}
}

func (e *execution) grantCredit(now time.Time) *wire.Credits {
	if !admission.UsesCredits || e.ticket.Tenant != admission.HashTenant(e.request.Tenant) {
		return nil
	}
	isLimited, isGranted := e.gateway.credits.Grant(now, e.ticket.Tenant, e.request.Credits.GetNeedsCredit())
	return &wire.Credits{IsLimited: isLimited, IsGranted: isGranted}
}

func (g *Gateway) describeCreditDemand(now time.Time) *wire.Credits {
	if !admission.UsesCredits {
		return nil
	}
	demand := g.credits.GetDemand(now)
	return &wire.Credits{HolderId: g.id, OfferedRate: float32(demand.Offered), AdmittedRate: float32(demand.Admitted)}
}
