package quota

import (
	"fmt"
	"sync"
	"time"
)

// A lookup without a partition key costs a linearizable read on every shard.
const (
	// LookupsPerSecond is their rate over all tenants.
	LookupsPerSecond = 50
	// LookupBurst is how many of them a tenant may make at once while no other makes any.
	LookupBurst = 100
)

var lookupRefusal = &Refusal{CauseLookupRate, time.Second / LookupsPerSecond,
	fmt.Sprintf("the tenant has its share of the %d lookups per second without partition_key", LookupsPerSecond)}

// lookupQueue is a leaky bucket that knows whose lookups it holds. A Scheduler would not bound their total,
// because it gives every further tenant a burst of its own.
type lookupQueue struct {
	mutex sync.Mutex
	// tenants has one element per lookup, oldest first.
	tenants   []*Tenant
	drainedAt time.Time
}

// SpendLookup counts a lookup without a partition key, or returns its refusal. A tenant may hold as much
// of the bucket as is free, not shareFactor times that, because the bucket takes seconds to drain and
// the next tenant needs its burst at once.
func (l *Limiter) SpendLookup(now time.Time, tenant *Tenant) *Refusal {
	const interval, capacity = time.Second / LookupsPerSecond, 2 * LookupBurst
	q := &l.lookups
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tenants) > 0 && now.Sub(q.drainedAt) >= interval {
		q.tenants[0].lookupCount--
		q.tenants, q.drainedAt = q.tenants[1:], q.drainedAt.Add(interval)
	}
	if len(q.tenants) == 0 {
		q.drainedAt = now
	}
	if tenant.lookupCount >= capacity-len(q.tenants) {
		return lookupRefusal
	}
	tenant.lookupCount++
	q.tenants = append(q.tenants, tenant)
	return nil
}
