// Package fairqueue divides one resource among tenants by deficit round robin. journal/fair-queue.md has the design.
//
// Work adds its cost to its tenant's debt when it starts. The resource repays the debts at a rate that the caller
// supplies, in equal parts, and a tenant's work waits while its debt is above its share of the burst. Because the
// cost is paid afterwards, an entry of any size starts without delaying another tenant's entries.
//
// Invariants:
//   - A tenant without debt never waits for the rate, and adds nothing to the cost of a round.
//   - Within a tenant, the entries of actions in progress start first, and otherwise the order is that of arrival.
//   - Tenants that stay in debt are repaid equally, whatever the number and the size of their entries.
//
// The package does no I/O and reads no clock.
package fairqueue

import (
	"container/list"
	"slices"
	"time"
)

// shareTurnCount is about how many recent turns predict the share of new actions.
const shareTurnCount = 16

// An Entry is one unit of work.
type Entry struct {
	// Tenant is any comparable value.
	Tenant any
	// Cost is in the unit of the queue's rate and burst.
	Cost         float64
	IsInProgress bool
	// Value is for the caller.
	Value any

	// element is nil unless the entry waits.
	element *list.Element
}

// A Queue has the tenants that are in debt or wait. It is not safe for concurrent use.
type Queue struct {
	// Burst is the debt that a tenant may have without waiting. It is divided by the number of debtors when that debt begins.
	Burst float64
	// IsNewestFirst reverses the order of arrival.
	IsNewestFirst bool

	flowByTenant map[any]*flow
	// creditByTenant has the refunds that found no debt, up to Burst each.
	creditByTenant map[any]float64
	// flows is in the order of the turns, and nextIndex is that of the next turn.
	flows        []*flow
	nextIndex    int
	waitingCount int
	advancedAt   time.Time
}

// flow is the state of one tenant.
type flow struct {
	tenant any
	// allowance is the debt at which entries wait. If it followed the number of flows, entries would start in lumps.
	allowance float64
	// debt is negative while waiting entries have been paid for in advance.
	debt            float64
	inProgress, new class
	// turnCount is a decaying count of the flow's turns, and newTurnCount of those that went to new actions.
	turnCount, newTurnCount float64
	// turnsPerAction is the recent peak of their ratio. A few new actions that start in a row must not lower it.
	turnsPerAction float64
}

// class is a part of a flow's entries.
type class struct {
	waiting     list.List
	waitingCost float64
}

func (f *flow) selectClass(entry *Entry) *class {
	if entry.IsInProgress {
		return &f.inProgress
	}
	return &f.new
}

func (f *flow) isWaiting() bool { return f.inProgress.waiting.Len()+f.new.waiting.Len() > 0 }

// getBacklog returns the cost that remains to be repaid once every waiting entry has started.
func (f *flow) getBacklog() float64 { return max(f.debt+f.inProgress.waitingCost+f.new.waitingCost, 0) }

// Advance repays the debts for the time since the previous call, at ratePerSecond.
func (q *Queue) Advance(now time.Time, ratePerSecond float64) {
	if now.After(q.advancedAt) {
		q.Repay(now.Sub(q.advancedAt).Seconds() * ratePerSecond)
		q.advancedAt = now
	}
}

// Repay divides budget equally among the debts.
func (q *Queue) Repay(budget float64) {
	// Each round after the first divides what the smaller debts have left.
	for debtorCount, previousCount := len(q.flows), 0; debtorCount > 0 && debtorCount != previousCount; {
		quantum := budget / float64(debtorCount)
		debtorCount, previousCount = 0, debtorCount
		for _, current := range q.flows {
			payment := current.getBacklog()
			if payment > quantum {
				payment = quantum
				debtorCount++
			}
			current.debt -= payment
			budget -= payment
		}
	}
	q.flows = slices.DeleteFunc(q.flows, func(current *flow) bool {
		isIdle := current.debt <= 0 && !current.isWaiting()
		if isIdle {
			delete(q.flowByTenant, current.tenant)
		}
		return isIdle
	})
}

func (q *Queue) openFlow(tenant any) *flow {
	current := q.flowByTenant[tenant]
	if current == nil {
		if q.flowByTenant == nil {
			q.flowByTenant = map[any]*flow{}
		}
		current = &flow{tenant: tenant, allowance: q.Burst / float64(len(q.flows)+1), turnCount: 1, newTurnCount: 1, turnsPerAction: 1}
		q.flowByTenant[tenant] = current
		q.flows = append(q.flows, current)
	}
	return current
}

// Charge adds cost to the debt of tenant, without waiting.
func (q *Queue) Charge(tenant any, cost float64) { q.openFlow(tenant).debt += cost }

// Refund repays cost for tenant alone. The tenant saves what exceeds its backlog, so the set of refunded tenants must be bounded.
func (q *Queue) Refund(tenant any, cost float64) {
	if current := q.flowByTenant[tenant]; current != nil {
		payment := min(cost, current.getBacklog())
		current.debt -= payment
		cost -= payment
	}
	if q.creditByTenant == nil {
		q.creditByTenant = map[any]float64{}
	}
	q.creditByTenant[tenant] = min(q.creditByTenant[tenant]+cost, q.Burst)
}

// TryStart charges cost if tenant need not wait, and reports whether it did.
func (q *Queue) TryStart(tenant any, cost float64) bool {
	if credit := q.creditByTenant[tenant]; credit > 0 && credit >= cost {
		q.creditByTenant[tenant] = credit - cost
		return true
	}
	current := q.openFlow(tenant)
	if current.isWaiting() || current.debt >= current.allowance {
		return false
	}
	current.debt += cost
	return true
}

// Push adds an entry that is not waiting. Its exported fields must not change until it has left the queue.
func (q *Queue) Push(entry *Entry) {
	target := q.openFlow(entry.Tenant).selectClass(entry)
	entry.element = target.waiting.PushBack(entry)
	if q.IsNewestFirst {
		target.waiting.MoveToFront(entry.element)
	}
	target.waitingCost += entry.Cost
	q.waitingCount++
}

// Remove reports whether entry was waiting. It charges nothing.
func (q *Queue) Remove(entry *Entry) bool {
	if entry.element == nil {
		return false
	}
	source := q.flowByTenant[entry.Tenant].selectClass(entry)
	source.waiting.Remove(entry.element)
	source.waitingCost -= entry.Cost
	entry.element = nil
	q.waitingCount--
	return true
}

// Pop charges and returns the next entry that may start, or nil. Successive calls visit the tenants in turn.
func (q *Queue) Pop() *Entry {
	for range q.flows {
		index := q.nextIndex % len(q.flows)
		current := q.flows[index]
		q.nextIndex = index + 1
		if !current.isWaiting() || current.debt >= current.allowance {
			continue
		}
		current.turnCount += 1 - current.turnCount/shareTurnCount
		current.newTurnCount -= current.newTurnCount / shareTurnCount
		element := current.inProgress.waiting.Front()
		if element == nil {
			element = current.new.waiting.Front()
			current.newTurnCount++
		}
		current.turnsPerAction = max(current.turnCount/max(current.newTurnCount, 1), current.turnsPerAction*(1-0.5/shareTurnCount))
		entry := element.Value.(*Entry)
		q.Remove(entry)
		current.debt += entry.Cost
		return entry
	}
	return nil
}

// CountWaiting returns the number of entries that wait.
func (q *Queue) CountWaiting() int { return q.waitingCount }

// CountTenants returns the number of tenants that are in debt or wait.
func (q *Queue) CountTenants() int { return len(q.flows) }

// PredictCost returns how much must be repaid, to all tenants, before a further entry of tenant can start.
func (q *Queue) PredictCost(tenant any, isInProgress bool) (totalCost float64) {
	own := q.flowByTenant[tenant]
	if own == nil {
		return 0
	}
	precedingCost := max(own.debt-own.allowance, 0) + own.inProgress.waitingCost
	if !isInProgress {
		// The actions that start meanwhile will add entries that overtake it.
		precedingCost += own.new.waitingCost * own.turnsPerAction
	}
	for _, current := range q.flows {
		totalCost += min(current.getBacklog(), precedingCost)
	}
	return totalCost + max(precedingCost-own.getBacklog(), 0)
}
