package quota

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// fleetRetryAfter is the least hint of a refusal by a fleet limit. Any earlier retry has the same chance.
const fleetRetryAfter = 500 * time.Millisecond

// fleetThrottle is a gateway's part of a tenant's fleet limit. Tenant.mutex guards it.
type fleetThrottle struct {
	// current is nil while the tenant is not throttled.
	current    *wire.FleetThrottle
	receivedAt time.Time
	// startCredit gains the start fraction with each new action, and one is admitted whenever it reaches 1. It starts at a random
	// value, so that the gateways do not admit in step.
	startCredit float32
	// These count since the last report.
	offeredStarts, admittedStarts, offeredRunningCalls, resumedCalls uint64
	admittedCalls                                                    int64
}

func newFleetThrottle() fleetThrottle { return fleetThrottle{startCredit: rand.Float32()} }

func (f *fleetThrottle) getCurrent(now time.Time) *wire.FleetThrottle {
	if f.current != nil && now.Sub(f.receivedAt) > MaxThrottleAge {
		f.current = nil
	}
	return f.current
}

// checkStart counts a new action only if it refuses it.
func (f *fleetThrottle) checkStart(now time.Time, quota *namedQuota) *Refusal {
	throttle := f.getCurrent(now)
	if throttle == nil || f.startCredit+throttle.StartFraction >= 1 {
		return nil
	}
	f.startCredit += throttle.StartFraction
	f.offeredStarts++
	return quota.newFleetRefusal(throttle)
}

// spendCalls counts request, and returns its refusal or nil.
func (f *fleetThrottle) spendCalls(now time.Time, quota *namedQuota, request *Request) *Refusal {
	throttle := f.getCurrent(now)
	if request.IsInProgress {
		f.offeredRunningCalls += uint64(request.Calls)
		if throttle != nil && throttle.RunningFraction < 1 && rankAction(request.ActionID) >= throttle.RunningFraction {
			return quota.newFleetRefusal(throttle)
		}
	} else {
		if refusal := f.checkStart(now, quota); refusal != nil {
			return refusal
		}
		if throttle != nil {
			f.startCredit += throttle.StartFraction - 1
		}
		f.offeredStarts++
		f.admittedStarts++
	}
	if f.admittedCalls += int64(request.Calls); request.IsResumed {
		f.resumedCalls += uint64(request.Calls)
	}
	return nil
}

// rankAction returns a number from 0 to 1, so that every gateway refuses the same actions in progress.
func rankAction(actionID uint64) float32 {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], actionID)
	return float32(xxhash.Sum64(encoded[:])>>40) / (1 << 24)
}

func (q *namedQuota) newFleetRefusal(throttle *wire.FleetThrottle) *Refusal {
	return &Refusal{
		CauseTenantLimit, max(time.Duration(throttle.BlockedMs)*time.Millisecond, fleetRetryAfter),
		fmt.Sprintf("tenant %q has reached max_fleet_calls_per_second=%d", q.name, q.MaxFleetCallsPerSecond),
	}
}

// visitFleetLimits calls visit for each tenant with a fleet limit, under that tenant's mutex.
func (l *Limiter) visitFleetLimits(visit func(*namedQuota, *fleetThrottle)) {
	for _, tenant := range *l.configuredTenants.Load() {
		if quota := tenant.quota.Load(); quota != nil && quota.MaxFleetCallsPerSecond != 0 {
			tenant.mutex.Lock()
			visit(quota, &tenant.fleet)
			tenant.mutex.Unlock()
		}
	}
}

// TakeUsage returns the usage since the previous call, or nil if no tenant has a fleet limit.
func (l *Limiter) TakeUsage(now time.Time) (report *wire.FleetUsageReport) {
	l.visitFleetLimits(func(quota *namedQuota, f *fleetThrottle) {
		if report == nil {
			report = &wire.FleetUsageReport{}
		}
		if f.offeredStarts == 0 && f.offeredRunningCalls == 0 && f.admittedCalls == 0 && f.getCurrent(now) == nil {
			return
		}
		report.Tenants = append(report.Tenants, &wire.FleetUsage{
			Name: quota.name, MaxCallsPerSecond: quota.MaxFleetCallsPerSecond, OfferedStarts: f.offeredStarts,
			AdmittedStarts: f.admittedStarts, OfferedRunningCalls: f.offeredRunningCalls, AdmittedCalls: f.admittedCalls,
			ResumedCalls: f.resumedCalls, Throttle: f.getCurrent(now),
			ThrottleAgeMs: uint32(min(now.Sub(f.receivedAt), MaxThrottleAge).Milliseconds()),
		})
		*f = fleetThrottle{current: f.current, receivedAt: f.receivedAt, startCredit: f.startCredit}
	})
	return report
}

// ReturnUsage adds the admitted calls of a report that got no answer to the next one. It drops those of a tenant without a valid
// throttle, so that a long outage accumulates no debt.
func (l *Limiter) ReturnUsage(report *wire.FleetUsageReport) {
	for _, usage := range report.Tenants {
		if tenant := (*l.configuredTenants.Load())[usage.Name]; tenant != nil && usage.Throttle != nil {
			tenant.mutex.Lock()
			tenant.fleet.admittedStarts += usage.AdmittedStarts
			tenant.fleet.admittedCalls += usage.AdmittedCalls
			tenant.fleet.resumedCalls += usage.ResumedCalls
			tenant.mutex.Unlock()
		}
	}
}

// SetThrottles replaces the throttles of all tenants. It retains them.
func (l *Limiter) SetThrottles(now time.Time, throttles []*wire.FleetThrottle) {
	byName := make(map[string]*wire.FleetThrottle, len(throttles))
	for _, throttle := range throttles {
		byName[throttle.Name] = throttle
	}
	l.visitFleetLimits(func(quota *namedQuota, f *fleetThrottle) {
		f.current = byName[quota.name]
		f.receivedAt = now
	})
}
