package admission

import (
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

// This file is the alternative to levels: servers issue credits, and a new action spends one, after
// Breakwater (OSDI 2020). A server cannot see an action end, so credits are issued at a rate instead of
// being returned. The delay signal and its targets are those of the levels. See journal/credits.md.

func readParameter(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("KVGATE_CREDITS_"+name), 64); err == nil {
		return value
	}
	return fallback
}

var (
	// UsesCredits replaces the levels.
	UsesCredits = readParameter("ENABLED", 0) != 0
	// usesAIMD selects Breakwater's rule in place of one that derives the rate from the measured capacity.
	usesAIMD = readParameter("AIMD", 0) != 0
	// additiveStep is a fraction of the usual rate, and decreaseFactor Breakwater's beta. Both apply per window.
	additiveStep   = readParameter("ALPHA", 0.02)
	decreaseFactor = readParameter("BETA", 0.02)
	creditGain     = readParameter("GAIN", gain)
	// bucketSeconds of credits, and at least minBucketCredits, may accumulate at a gateway.
	bucketSeconds    = readParameter("BUCKET", 0.1)
	minBucketCredits = readParameter("MIN_BUCKET", 4)
	// grantsToClients false leaves the credits at the gateways.
	grantsToClients = readParameter("CLIENTS", 1) != 0
	// askInterval is the least time between two requests of a client without a credit.
	askInterval = time.Duration(readParameter("ASK_MS", 50) * float64(time.Millisecond))
)

// CreditDemand is a gateway's recent rates of new actions, per second.
type CreditDemand struct{ Offered, Admitted float64 }

type creditHolder struct {
	CreditDemand
	reportedAt time.Time
}

// creditIssuer is a server's side. The Controller's mutex guards it.
type creditIssuer struct {
	holders map[uint64]*creditHolder
	total   CreditDemand
	// rate is in credits per second, or 0 while actions need none.
	rate float64
	// admitted and usage are slow averages, whose ratio converts a capacity to actions. usualRate follows a healthy server.
	admitted, usage, usualRate float64
	delayError                 float64
}

// GrantCredits records a holder's demand and returns its credits per second, or 0 if it needs none.
func (c *Controller) GrantCredits(now time.Time, holderID uint64, demand CreditDemand) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	issuer := &c.credits
	holder := issuer.holders[holderID]
	if holder == nil {
		if holder = new(creditHolder); issuer.holders == nil {
			issuer.holders = map[uint64]*creditHolder{}
		}
		issuer.holders[holderID] = holder
	}
	*holder = creditHolder{demand, now}
	// A holder without demand gets a part too, as in Breakwater's overcommitment.
	floor := 0.25*issuer.total.Offered/float64(len(issuer.holders)) + 1e-3
	return issuer.rate * (demand.Offered + floor) / (max(issuer.total.Offered, demand.Offered) + floor*float64(len(issuer.holders)))
}

// updateCreditsLocked runs once per window, after the delay's error is known.
func (c *Controller) updateCreditsLocked(now time.Time, elapsed time.Duration) {
	issuer := &c.credits
	maps.DeleteFunc(issuer.holders, func(_ uint64, holder *creditHolder) bool { return now.Sub(holder.reportedAt) > ReportLifetime })
	issuer.total = CreditDemand{}
	for _, holder := range issuer.holders {
		issuer.total.Offered, issuer.total.Admitted = issuer.total.Offered+holder.Offered, issuer.total.Admitted+holder.Admitted
	}
	weight := 1 - computeDecay(elapsed, usualTimeConstant)
	if !c.isOverloaded || issuer.delayError < 1 {
		// A long queue means that the admitted actions have not done their work yet.
		issuer.admitted += (issuer.total.Admitted - issuer.admitted) * weight
		issuer.usage += (c.demand.usage - issuer.usage) * weight
	}
	switch {
	case !c.isOverloaded:
		issuer.rate, issuer.usualRate = 0, issuer.usualRate+(issuer.total.Admitted-issuer.usualRate)*weight
		return
	case !usesAIMD:
		issuer.rate = c.capacity * issuer.admitted / max(issuer.usage, 1) * math.Exp(-creditGain*issuer.delayError)
	case issuer.rate == 0:
		issuer.rate = issuer.usualRate
	case issuer.delayError < 0:
		issuer.rate += additiveStep * issuer.usualRate
	default:
		issuer.rate *= max(1-decreaseFactor*math.Expm1(issuer.delayError), 0.5)
	}
	if issuer.rate = max(issuer.rate, issuer.usualRate/10, 1); issuer.rate < issuer.total.Offered {
		c.lastSheddingAt = now
	}
}

// CreditState says how the first request of an action is paid for.
type CreditState uint32

const (
	// CreditMissing asks the gateway for one, and CreditSpent means that the client had one.
	CreditMissing CreditState = iota
	CreditSpent
	// CreditShared means that a concurrent request of the action asks.
	CreditShared
)

type creditLease struct {
	rate       float64
	receivedAt time.Time
}

// CreditBucket is a gateway's side. A new action needs a credit of every server that issues them, so the
// bucket fills at the lowest rate. Tenants below their max-min share may overdraw it. The zero value is ready.
type CreditBucket struct {
	mutex     sync.Mutex
	leases    map[any]creditLease
	rate      float64
	balance   float64
	updatedAt time.Time
	demand    CreditDemand
	tenants   map[uint64]*CreditDemand
	fairShare float64
}

const (
	bucketTimeConstant = 100 * time.Millisecond
	tenantTimeConstant = time.Second
)

// RecordLease stores the result of issuer's GrantCredits.
func (b *CreditBucket) RecordLease(now time.Time, issuer any, rate float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.leases == nil {
		b.leases = map[any]creditLease{}
	}
	b.leases[issuer] = creditLease{rate, now}
}

func (b *CreditBucket) refillLocked(now time.Time) {
	elapsed := now.Sub(b.updatedAt)
	if elapsed < time.Millisecond {
		return
	}
	b.updatedAt, b.rate = now, 0
	for _, lease := range b.leases {
		if lease.rate > 0 && now.Sub(lease.receivedAt) < ReportLifetime && (b.rate == 0 || lease.rate < b.rate) {
			b.rate = lease.rate
		}
	}
	if b.balance = min(b.balance+b.rate*elapsed.Seconds(), max(b.rate*bucketSeconds, minBucketCredits)); b.rate == 0 {
		b.balance = 1
	}
	factor, tenantFactor := computeDecay(elapsed, bucketTimeConstant), computeDecay(elapsed, tenantTimeConstant)
	b.demand = CreditDemand{b.demand.Offered * factor, b.demand.Admitted * factor}
	offered := make([]float64, 0, len(b.tenants))
	for _, tenant := range b.tenants {
		*tenant = CreditDemand{tenant.Offered * tenantFactor, tenant.Admitted * tenantFactor}
		offered = append(offered, tenant.Offered)
	}
	slices.Sort(offered)
	remaining := max(b.rate, b.sumTenantAdmissionsLocked())
	for index, rate := range offered {
		if b.fairShare = remaining / float64(len(offered)-index); rate > b.fairShare {
			break
		}
		remaining -= rate
	}
}

func (b *CreditBucket) sumTenantAdmissionsLocked() (sum float64) {
	for _, tenant := range b.tenants {
		sum += tenant.Admitted
	}
	return sum
}

// GetDemand returns what the gateway reports to the issuers.
func (b *CreditBucket) GetDemand(now time.Time) CreditDemand {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	return b.demand
}

func (b *CreditBucket) findTenantLocked(tenant uint64) *CreditDemand {
	if b.tenants == nil {
		b.tenants = map[uint64]*CreditDemand{}
	}
	if b.tenants[tenant] == nil {
		b.tenants[tenant] = &CreditDemand{}
	}
	return b.tenants[tenant]
}

// isWithinShareLocked allows for the noise of a Poisson count.
func (b *CreditBucket) isWithinShareLocked(tenant *CreditDemand) bool {
	return tenant.Offered <= b.fairShare && b.balance > -max(b.rate*demandTimeConstant.Seconds(), 2*minBucketCredits)
}

// Admit decides on a request. withheldCount is the actions that the client has refused since its last request.
// level tells the servers how much of the tenant's demand is refused.
func (b *CreditBucket) Admit(now time.Time, ticket *Ticket, state CreditState, withheldCount int) (isAdmitted bool, level float32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	tenant, offeredCount := b.findTenantLocked(ticket.Tenant), float64(withheldCount)
	isAdmitted = ticket.InProgress || b.rate == 0
	if !ticket.InProgress && state != CreditShared {
		offeredCount++
		if isAdmitted = isAdmitted || state == CreditSpent; !isAdmitted && (b.balance >= 1 || b.isWithinShareLocked(tenant)) {
			b.balance, isAdmitted = b.balance-1, true
		}
		if isAdmitted {
			b.demand.Admitted, tenant.Admitted = b.demand.Admitted+1/bucketTimeConstant.Seconds(), tenant.Admitted+1/tenantTimeConstant.Seconds()
		}
	}
	b.demand.Offered, tenant.Offered = b.demand.Offered+offeredCount/bucketTimeConstant.Seconds(), tenant.Offered+offeredCount/tenantTimeConstant.Seconds()
	if b.rate > 0 && tenant.Offered > b.fairShare {
		level = float32(math.Log(max(tenant.Offered/max(tenant.Admitted, 1), 1)))
	}
	return isAdmitted, level
}

// Grant reports whether the tenant's clients must hold credits, and whether this one gets a credit.
func (b *CreditBucket) Grant(now time.Time, tenant uint64, needsCredit bool) (isLimited, isGranted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	isLimited = grantsToClients && b.rate > 0 && !b.isWithinShareLocked(b.findTenantLocked(tenant))
	if isGranted = isLimited && needsCredit && b.balance >= 1; isGranted {
		b.balance--
	}
	return isLimited, isGranted
}

// CreditWallet is a client's side. The zero value is ready.
type CreditWallet struct {
	mutex                          sync.Mutex
	creditCount, withheldCount     int
	limitedAt, askedAt, withheldAt time.Time
}

// Spend reports whether a new action may be sent, and how it is paid for.
func (w *CreditWallet) Spend(now time.Time) (state CreditState, maySend bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case now.Sub(w.limitedAt) >= ReportLifetime:
		w.creditCount = 0
	case w.creditCount > 0:
		w.creditCount--
		return CreditSpent, true
	case now.Sub(w.askedAt) < askInterval:
		w.withheldCount, w.withheldAt = w.withheldCount+1, now
		return CreditMissing, false
	}
	w.askedAt = now
	return CreditMissing, true
}

// TakeDemand returns what the next request reports.
func (w *CreditWallet) TakeDemand(now time.Time) (withheldCount int, needsCredit bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	withheldCount, w.withheldCount = w.withheldCount, 0
	return withheldCount, w.creditCount == 0 && now.Sub(w.withheldAt) < demandTimeConstant
}

// Record stores the results of a gateway's Grant.
func (w *CreditWallet) Record(now time.Time, isLimited, isGranted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.limitedAt = now; !isLimited {
		w.limitedAt = time.Time{}
	}
	if isGranted {
		w.creditCount++
	}
}
