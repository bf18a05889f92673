package quota

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"

	"github.com/cespare/xxhash/v2"
)

// hashedTenantCount is the number of accounts that the tenants without a configuration share, by a hash
// of their names. Clients choose those names, so a table of them would need a lock and an eviction rule.
const hashedTenantCount = 4096

// A Quota is a tenant's configured limits on one server. 0 means no limit.
type Quota struct {
	MaxCallsPerSecond, MaxOutstandingCalls uint32
	// MaxFleetCallsPerSecond is shared with all other gateways.
	MaxFleetCallsPerSecond uint32
}

// inProgressQuotaFactor multiplies each limit of a Quota for actions in progress, so that it refuses whole actions.
const inProgressQuotaFactor = 2

// admitsOutstandingCalls is true for an action in progress, which waits in Reservation.TakeTurn instead.
func (q Quota) admitsOutstandingCalls(outstandingCalls, callCount int, isInProgress bool) bool {
	return isInProgress || q.MaxOutstandingCalls == 0 || outstandingCalls == 0 || outstandingCalls+callCount <= int(q.MaxOutstandingCalls)
}

type namedQuota struct {
	Quota
	name string
}

// A Tenant is one tenant's accounts. It is safe for concurrent use.
type Tenant struct {
	Calls, Requests, Responses Account
	// Watchers counts the tenant's long polls for the gateway list.
	Watchers Account

	// quota is nil without limits.
	quota atomic.Pointer[namedQuota]
	// contendedUntil is from monotonic.ConvertToNanos.
	contendedUntil atomic.Int64
	// lookupCount is guarded by the mutex of the lookupQueue.
	lookupCount int

	mutex sync.Mutex
	// spentCalls is the level of a leaky bucket that drains at the tenant's rate.
	spentCalls float64
	drainedAt  time.Time
	turns      turnQueue
	fleet      fleetThrottle
}

// GetTenant returns the accounts of name, which it does not retain.
func (l *Limiter) GetTenant(name string) *Tenant {
	if tenant := (*l.configuredTenants.Load())[name]; tenant != nil {
		return tenant
	}
	slot := &l.hashedTenants[xxhash.Sum64String(name)%hashedTenantCount]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, &Tenant{})
	}
	return slot.Load()
}

// SetTenants gives each name accounts of its own, and its quota. A tenant that was configured before
// keeps its usage. Calls must not overlap.
func (l *Limiter) SetTenants(quotas map[string]Quota) {
	previous, tenants := *l.configuredTenants.Load(), make(map[string]*Tenant, len(quotas))
	for name, quota := range quotas {
		tenant := previous[name]
		if tenant == nil {
			tenant = &Tenant{fleet: newFleetThrottle()}
		}
		if tenants[name] = tenant; quota == (Quota{}) {
			tenant.quota.Store(nil)
		} else {
			tenant.quota.Store(&namedQuota{quota, name})
		}
	}
	l.configuredTenants.Store(&tenants)
}

// MarkContended records that a response of the tenant did not fit. The mark outlasts the next eviction,
// which frees memory that all its waiting requests would otherwise claim at once.
func (t *Tenant) MarkContended(now time.Time) {
	t.contendedUntil.Store(monotonic.ConvertToNanos(now.Add(2 * EvictionInterval)))
}

// IsContended reports whether the tenant's large responses must be reserved before they are requested.
func (t *Tenant) IsContended(now time.Time) bool {
	return monotonic.ConvertToNanos(now) < t.contendedUntil.Load()
}

// CheckQuota returns the refusal that the tenant's quota would give callCount more calls, or nil. It
// spends nothing, and the caller must not go on with a refused request.
func (t *Tenant) CheckQuota(now time.Time, callCount int, isInProgress bool) *Refusal {
	quota := t.quota.Load()
	if quota == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refusal := t.checkQuotaLocked(now, quota, int(t.Calls.Used()), callCount, isInProgress)
	if refusal == nil && quota.MaxFleetCallsPerSecond != 0 && !isInProgress {
		return t.fleet.checkStart(now, quota)
	}
	return refusal
}

// spendQuota counts request toward the rate, or returns its refusal. t.Calls already includes it.
func (t *Tenant) spendQuota(now time.Time, request *Request) *Refusal {
	quota := t.quota.Load()
	if quota == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refusal := t.checkQuotaLocked(now, quota, int(t.Calls.Used())-request.Calls, request.Calls, request.IsInProgress)
	if refusal == nil && quota.MaxFleetCallsPerSecond != 0 {
		refusal = t.fleet.spendCalls(now, quota, request)
	}
	if refusal == nil && quota.MaxCallsPerSecond != 0 {
		t.spentCalls += float64(request.Calls)
	}
	return refusal
}

func (t *Tenant) refundQuota(callCount int) {
	quota := t.quota.Load()
	if quota == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.spentCalls = max(t.spentCalls-float64(callCount), 0)
	if quota.MaxFleetCallsPerSecond != 0 {
		t.fleet.admittedCalls -= int64(callCount)
	}
}

// checkQuotaLocked checks the usage before the request, so that a request larger than a limit still
// passes once the tenant has waited.
func (t *Tenant) checkQuotaLocked(now time.Time, quota *namedQuota, outstandingCalls, callCount int, isInProgress bool) *Refusal {
	if !quota.admitsOutstandingCalls(outstandingCalls, callCount, isInProgress) {
		return quota.newOutstandingRefusal()
	}
	rate := float64(quota.MaxCallsPerSecond)
	if rate == 0 {
		return nil
	}
	if now.After(t.drainedAt) {
		t.spentCalls, t.drainedAt = max(t.spentCalls-rate*now.Sub(t.drainedAt).Seconds(), 0), now
	}
	// A new action may use a burst of one second.
	burstCalls := rate
	if isInProgress {
		burstCalls *= inProgressQuotaFactor
	}
	if excessCalls := t.spentCalls + 1 - burstCalls; excessCalls > 0 {
		retryAfter := time.Duration(excessCalls/rate*float64(time.Second)) + time.Millisecond
		return quota.newRefusal(retryAfter, "max_calls_per_second", quota.MaxCallsPerSecond)
	}
	return nil
}

// outstandingRetryAfter is the hint at Quota.MaxOutstandingCalls, which the next response lifts.
const outstandingRetryAfter = 20 * time.Millisecond

func (q *namedQuota) newOutstandingRefusal() *Refusal {
	return q.newRefusal(outstandingRetryAfter, "max_outstanding_calls", q.MaxOutstandingCalls)
}

func (q *namedQuota) newRefusal(retryAfter time.Duration, key string, limit uint32) *Refusal {
	return &Refusal{CauseTenantLimit, retryAfter, fmt.Sprintf("tenant %q has reached %s=%d on this gateway", q.name, key, limit)}
}
