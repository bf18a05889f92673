package client

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// spendCreditLocked lets the first execution of an action pay for all. See admission/credits.go.
func (e *execution) spendCreditLocked(now time.Time) {
	if !admission.UsesCredits || e.ticket.InProgress {
		return
	}
	if e.action != nil && e.action.hasPayer.Swap(true) {
		e.creditState = admission.CreditShared
		return
	}
	var maySend bool
	e.creditState, maySend = e.core.fleet.credits.Spend(now)
	e.isShed = !maySend
}

func (e *execution) describeCreditsLocked(request *wire.Request) {
	if admission.UsesCredits {
		request.Credits = &wire.Credits{State: uint32(e.creditState)}
		if e.origin == 0 || e.origin == e.core.fleet.origin.Load() {
			withheldCount, needsCredit := e.core.fleet.credits.TakeDemand(time.Now())
			request.Credits.WithheldCount, request.Credits.NeedsCredit = uint32(withheldCount), needsCredit
		}
	}
}
