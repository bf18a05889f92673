package quota

import (
	"fmt"
	"time"
)

const (
	// bytesPerDelay of large results pass in the time that one small request waits for the CPU.
	bytesPerDelay = 32 << 10
	// minBytesPerSecond keeps large reads going on a server that is busy for other reasons.
	minBytesPerSecond = 32 << 20
)

// NewLargeReadScheduler returns the scheduler of the results above MaxSmallBytes, whose cost is their size. The pools bound their
// memory but not their CPU time, of which one read takes as much as thousands of small calls. getDelay returns how long
// small requests have recently waited for the CPU, so reads that delay none run at full speed.
func (l *Limiter) NewLargeReadScheduler(getDelay func(now time.Time) time.Duration) *Scheduler {
	if l.isDisabled {
		return nil
	}
	return NewScheduler(Resource{Burst: MaxSmallBytes, GetRate: func(now time.Time) float64 {
		return max(bytesPerDelay/max(getDelay(now), time.Nanosecond).Seconds(), minBytesPerSecond)
	}})
}

// A lookup without a partition key costs a linearizable read on every shard.
const (
	// LookupsPerSecond is their rate over all tenants.
	LookupsPerSecond = 50
	// LookupBurst is how many of them a tenant may make at once while no other makes any.
	LookupBurst = 100
)

var (
	lookupResource = Resource{Burst: LookupBurst, GetRate: func(time.Time) float64 { return LookupsPerSecond }}
	lookupRefusal  = &Refusal{CauseLookupRate, time.Second / LookupsPerSecond,
		fmt.Sprintf("the tenant has its share of the %d lookups per second without partition_key", LookupsPerSecond)}
)

// SpendLookup counts a lookup without a partition key, or returns its refusal.
func (l *Limiter) SpendLookup(now time.Time, tenant *Tenant) *Refusal {
	if l.lookups.TryStart(now, tenant, 1) {
		return nil
	}
	return lookupRefusal
}
