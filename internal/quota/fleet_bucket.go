package quota

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A fleet limit is a token bucket on one storage node. The gateways report their usage to it in the background, and get the fraction
// of new actions to admit. A fraction needs no share per gateway, so it also suits a gateway that sees the tenant once a minute.
// See journal/fleet-limit.md.

const (
	// fleetTick is the least time between two computations of the throttles.
	fleetTick = 25 * time.Millisecond
	// MaxThrottleAge is how long a throttle and the state behind it stay valid without an exchange.
	MaxThrottleAge = 3 * time.Second

	// A bucket holds one second of the limit, and at least burstActions actions. That time is its horizon.
	burstActions = 10
	// maxActionCalls bounds the estimate of an action's size.
	maxActionCalls = 10_000
	// A debt is repaid with this time constant, or with two horizons. A shorter one makes the fraction oscillate for actions that last
	// seconds. A debt of that time lets no new action pass, and one of twice that time no action in progress either.
	minRepaymentSeconds = 10
	// The rate of starts covers about the last rateSampleCount of them, and at least minRateSeconds.
	rateSampleCount = 30
	minRateSeconds  = 0.2
	// The size of actions is averaged over sizeSeconds, which must be well above their duration. A tenant that makes under
	// half of the calls that it may make has fastSizeSeconds, so that it is not throttled for long after its actions have shrunk.
	sizeSeconds, fastSizeSeconds = 20, 1
	admittedRateSeconds          = 2
	// refundSeconds is the time constant with which calls that were charged in advance and never made return to the bucket.
	refundSeconds = 10
	// runningGraceSeconds is how long no new action must have been admitted before those in progress are refused.
	runningGraceSeconds = 2
)

// FleetBuckets has the buckets of all tenants. The zero value is ready, and it is safe for concurrent use.
type FleetBuckets struct {
	mutex      sync.Mutex
	buckets    map[string]*fleetBucket
	computedAt time.Time
	// throttles is never modified.
	throttles []*wire.FleetThrottle
}

type fleetBucket struct {
	// limit is in calls per second.
	limit float64
	// tokens is negative in debt. An action is charged its usual size when it starts, and prepaid has what it has not used yet.
	tokens, prepaid float64
	// These are moving averages per second. The first two count what is offered.
	startRate, runningCallRate, admittedCallRate float64
	// These are decaying sums of the tenant's own actions that are admitted.
	recentStarts, recentCalls float64
	// blockedSeconds is how long the debt has let no new action pass.
	blockedSeconds float64
	reported       reportedUsage
}

// reportedUsage has the sums of the reports since the last tick.
type reportedUsage struct {
	offeredStarts, admittedStarts, offeredRunningCalls, admittedCalls, resumedCalls float64
}

// ExchangeUsage adds report, which it does not retain, and returns the current throttles. The caller must not modify them.
func (f *FleetBuckets) ExchangeUsage(now time.Time, report *wire.FleetUsageReport) []*wire.FleetThrottle {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.buckets == nil || now.Sub(f.computedAt) > MaxThrottleAge {
		// The gateways have reported to another node meanwhile.
		f.buckets = map[string]*fleetBucket{}
		f.throttles = nil
		f.computedAt = now
	}
	isDue := now.Sub(f.computedAt) >= fleetTick
	for _, usage := range report.Tenants {
		bucket := f.buckets[usage.Name]
		if bucket == nil {
			bucket = newFleetBucket(usage)
			name := strings.Clone(usage.Name)
			f.buckets[name] = bucket
			if usage.Throttle != nil {
				f.throttles = append(slices.Clip(f.throttles), bucket.computeThrottle(name))
			}
		}
		bucket.addUsage(usage)
	}
	if isDue {
		f.advanceBuckets(now.Sub(f.computedAt).Seconds())
		f.computedAt = now
	}
	return f.throttles
}

func (f *FleetBuckets) advanceBuckets(seconds float64) {
	f.throttles = nil
	for name, bucket := range f.buckets {
		bucket.advanceTime(seconds)
		if throttle := bucket.computeThrottle(name); throttle.StartFraction < 1 || throttle.DebtCalls > 0 {
			f.throttles = append(f.throttles, throttle)
		} else if bucket.isIdle() {
			delete(f.buckets, name)
		}
	}
}

// newFleetBucket returns a full bucket, or continues from the throttle of another node.
func newFleetBucket(usage *wire.FleetUsage) *fleetBucket {
	b := &fleetBucket{limit: float64(max(usage.MaxCallsPerSecond, 1))}
	if throttle := usage.Throttle; throttle != nil {
		b.tokens = b.limit*float64(usage.ThrottleAgeMs)/1000 - float64(throttle.DebtCalls)
		b.admittedCallRate = b.limit
		b.startRate = float64(throttle.StartsPerSecond)
		b.recentStarts = burstActions
		b.recentCalls = burstActions * float64(throttle.CallsPerAction)
	} else {
		b.tokens = math.Inf(1)
	}
	return b
}

func (b *fleetBucket) addUsage(usage *wire.FleetUsage) {
	b.limit = float64(max(usage.MaxCallsPerSecond, 1))
	b.reported.offeredStarts += float64(usage.OfferedStarts)
	b.reported.admittedStarts += float64(usage.AdmittedStarts)
	b.reported.offeredRunningCalls += float64(usage.OfferedRunningCalls)
	b.reported.admittedCalls += float64(usage.AdmittedCalls)
	b.reported.resumedCalls += float64(usage.ResumedCalls)
}

// estimateActionCalls returns 1 for a tenant that only continues the actions of others.
func (b *fleetBucket) estimateActionCalls() float64 {
	if b.recentStarts == 0 {
		return 1
	}
	return min(max(b.recentCalls/b.recentStarts, 1), maxActionCalls)
}

func (b *fleetBucket) computeHorizonSeconds() float64 {
	return max(1, burstActions*b.estimateActionCalls()/b.limit)
}

func (b *fleetBucket) computeRepaymentSeconds() float64 {
	return max(minRepaymentSeconds, 2*b.computeHorizonSeconds())
}

// computeDecay returns what remains after seconds of a quantity with timeConstant.
func computeDecay(seconds, timeConstant float64) float64 { return math.Exp(-seconds / timeConstant) }

func (b *fleetBucket) advanceTime(seconds float64) {
	decay := computeDecay(seconds, max(admittedRateSeconds, b.computeHorizonSeconds()))
	b.admittedCallRate = b.admittedCallRate*decay + b.reported.admittedCalls/seconds*(1-decay)
	window := float64(sizeSeconds)
	if b.admittedCallRate < b.limit/2 && b.tokens > 0 {
		window = fastSizeSeconds
	}
	decay = computeDecay(seconds, max(window, b.computeHorizonSeconds()))
	b.recentStarts = b.recentStarts*decay + b.reported.admittedStarts
	b.recentCalls = max(b.recentCalls*decay+b.reported.admittedCalls-b.reported.resumedCalls, 0)
	horizon := b.computeHorizonSeconds()
	decay = computeDecay(seconds, min(max(rateSampleCount/b.startRate, minRateSeconds), horizon))
	b.startRate = b.startRate*decay + b.reported.offeredStarts/seconds*(1-decay)
	decay = computeDecay(seconds, minRateSeconds)
	b.runningCallRate = b.runningCallRate*decay + b.reported.offeredRunningCalls/seconds*(1-decay)

	// Without the charge in advance, actions that last seconds would make the fraction oscillate.
	prepaid := b.prepaid*computeDecay(seconds, refundSeconds) + b.reported.admittedStarts*b.estimateActionCalls()
	prepaid = max(prepaid-b.reported.admittedCalls, 0)
	charge := b.reported.admittedCalls + prepaid - b.prepaid
	size, blockingDebt := b.limit*horizon, b.limit*b.computeRepaymentSeconds()
	b.prepaid = prepaid
	b.tokens = max(min(min(b.tokens, size)+b.limit*seconds-charge, size), -2*blockingDebt-size)
	if b.blockedSeconds += seconds; b.tokens > -blockingDebt {
		b.blockedSeconds = 0
	}
	b.reported = reportedUsage{}
}

// computeThrottle admits the limit, plus what empties the bucket within its horizon, or less what repays its debt.
func (b *fleetBucket) computeThrottle(name string) *wire.FleetThrottle {
	horizon, repayment, actionCalls := b.computeHorizonSeconds(), b.computeRepaymentSeconds(), b.estimateActionCalls()
	callRate := b.limit + max(b.tokens/horizon, b.tokens/repayment)
	throttle := &wire.FleetThrottle{
		Name: name, StartFraction: computeFraction(callRate, b.startRate*actionCalls), RunningFraction: 1,
		BlockedMs: uint32(max(-b.tokens/b.limit-repayment, 0) * 1000), StartsPerSecond: float32(b.startRate),
		CallsPerAction: float32(actionCalls), DebtCalls: float32(max(-b.tokens, 0)),
	}
	if b.blockedSeconds > runningGraceSeconds {
		throttle.RunningFraction = computeFraction(b.limit+(b.tokens+2*repayment*b.limit)/horizon, b.runningCallRate)
	}
	return throttle
}

func computeFraction(allowedRate, offeredRate float64) float32 {
	if allowedRate <= 0 {
		return 0
	}
	return float32(min(allowedRate/offeredRate, 1))
}

// isIdle reports whether a new bucket would do as well.
func (b *fleetBucket) isIdle() bool {
	const negligibleCalls = 0.01
	return b.recentCalls+b.runningCallRate < negligibleCalls && b.tokens >= b.limit*b.computeHorizonSeconds()
}

// ComputeReportInterval keeps the reports of gatewayCount gateways at about 2,400 a second, up to the fleet's target size.
func ComputeReportInterval(gatewayCount int) time.Duration {
	const reportsPerSecond, minInterval, maxInterval = 2400, 100 * time.Millisecond, 500 * time.Millisecond
	return min(max(time.Duration(gatewayCount)*time.Second/reportsPerSecond, minInterval), maxInterval)
}
