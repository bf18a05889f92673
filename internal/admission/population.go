package admission

import (
	"math"
	"time"
)

const (
	// demandTimeConstant is long enough for one large request not to make its tenant dominant.
	demandTimeConstant = time.Second
	// Traffic is dispersed if it is less concentrated than that of this many equal tenants.
	minDispersedTenantCount = 8
	// startWeight stresses an action's first request, since a backlog holds back the later ones.
	startWeight = 8
	// dominanceDelay is the time from the start of an overload in which a bursting tenant becomes dominant.
	dominanceDelay = 100 * time.Millisecond
)

// population sheds all tenants alike while none of them dominates. In a large fleet a server sees a
// tenant about once a second. Its usage is then nearly 0 whenever its next request arrives, so a level
// that depends on its share would never refuse it.
type population struct {
	// common has the usage and the levels of all tenants together.
	common      tenant
	isDispersed bool
	// healthyAt is the last time at which the server was not overloaded.
	healthyAt time.Time
}

// recordRequest takes a ticket of owner.
func (p *population) recordRequest(owner *tenant, ticket *Ticket, cost float64, isAdmitted bool) {
	if isAdmitted {
		p.common.getFlow(ticket.Priority).usage += cost
	}
	if !ticket.InProgress {
		cost *= startWeight
	}
	// The admitted part stands for what is refused upstream, so that a tenant stays dominant while it is shed.
	if integral := owner.getFlow(ticket.Priority).integral; isAdmitted && integral > 0 {
		cost *= math.Exp(integral)
	}
	owner.demand += cost
}

func (p *population) decayUsage(tenants []*tenant, usageFactor float64, elapsed time.Duration) {
	for index := range p.common.flows {
		p.common.flows[index].usage *= usageFactor
	}
	var sum, sumOfSquares float64
	factor := math.Exp(-float64(elapsed) / float64(demandTimeConstant))
	for _, entry := range tenants {
		entry.demand *= factor
		sum, sumOfSquares = sum+entry.demand, sumOfSquares+entry.demand*entry.demand
	}
	p.isDispersed = sum*sum > minDispersedTenantCount*sumOfSquares
}

// adjustLevels runs one step of the loops, lowest priority first, and reports whether any sheds.
func (p *population) adjustLevels(now time.Time, step controlStep) (isShedding bool) {
	step.maxShare = 0
	p.common.visitFlows(1, func(_ *flow, share float64) { step.maxShare = max(step.maxShare, share) })
	p.common.visitFlows(1, func(current *flow, share float64) {
		if !p.isDispersed || now.Sub(p.healthyAt) < dominanceDelay {
			share = 0
		}
		current.adjustLevel(step, share)
		isShedding = isShedding || current.level > 0 || current.integral > 0
	})
	return isShedding
}
