package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// windowLength is the period of the control loop.
	windowLength = 10 * time.Millisecond
	// gain is the level that one unit of error adds. journal/overload.md has the tuning.
	gain = 0.6
	// maxError bounds the error in both directions, so that a pause or an empty queue causes no overshoot.
	maxError = 2
	// minCapacityShare of the peak is the lowest capacity that the loop assumes, which bounds its wind-up.
	minCapacityShare = 0.25
	// fullStrictnessRatio is the demand over the capacity from which the strictest target applies in full.
	fullStrictnessRatio = 1.5
)

// Config configures a Controller. The zero value is the default.
type Config struct {
	// Disabled sheds nothing and only measures. It saves nothing and removes the protection against overload,
	// so it is only for the control arm of a benchmark. See journal/admission.md.
	Disabled bool
}

// Controller is the control loop of one server. It is safe for concurrent use.
type Controller struct {
	config Config
	report atomic.Pointer[Report]

	mutex       sync.Mutex
	windowStart time.Time
	demand      demandTable
	delays      [resourceCount]delayMeter
	timeouts    decayingMean
	// debtRatio is the latest argument of ObserveDebt.
	debtRatio float64

	isOverloaded   bool
	lastSheddingAt time.Time
	// capacity is the usage that the server sustains at the target, in the unit of meter.usage.
	capacity float64
	// peakCapacity is the highest capacity of this overload, and falls only while the delay is far too long. The
	// shares are those of it, so that a strict target costs only the flows above their share.
	peakCapacity float64
	allocation   allocation
	// delayError is that of the previous window, and limitRatio a moving average.
	delayError, limitRatio float64
	// pressure is the error's integral over seconds. It raises the levels while they do not lower the delay, because
	// other gateways admit the actions or because the requests claim to be in progress.
	pressure float64
}

// New returns the controller of a healthy server.
func New(config Config) *Controller {
	return &Controller{config: config, demand: demandTable{tenants: map[uint64]*tenantMeter{}}}
}

// Work is the size of an admitted request.
type Work struct {
	Calls, Bytes int
	// Timeout is the remaining time.
	Timeout time.Duration
	// Level is the highest level that was applied to the action's first request.
	Level float32
}

// RecordWork charges an admitted request to its flow.
func (c *Controller) RecordWork(now time.Time, ticket *Ticket, work Work) {
	offeredCount := ticket.estimateOfferedCount(work.Level)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.demand.record(ticket, float64(work.Calls)+float64(work.Bytes)/bytesPerCall, offeredCount)
	c.timeouts.add(work.Timeout.Seconds(), 1)
}

// ObserveDelay records the time that one request spent at resource.
func (c *Controller) ObserveDelay(now time.Time, resource Resource, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.delays[resource].window.add(max(delay, 0).Seconds(), 1)
}

// ObserveRoundTrip records a call to the next server, which reported that it held the call for residence.
func (c *Controller) ObserveRoundTrip(now time.Time, roundTrip, residence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	// With this bound, the limit is reached only if most links are slow. One slow node is no overload of this server.
	c.delays[Link].window.add(min(max(roundTrip-residence, 0).Seconds(), 2*c.computeBaseLimitLocked()), 1)
	c.delays[Downstream].window.add(residence.Seconds(), 1)
}

// ObserveDebt records the recent rate of work that is paid for later, such as by compactions, over the rate
// that the server can sustain. A ratio above 1 is an overload, although no request waits yet.
func (c *Controller) ObserveDebt(ratio float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.debtRatio = ratio
}

// GetReport returns the current levels, or nil if the server sheds nothing.
func (c *Controller) GetReport() *Report { return c.report.Load() }

// GetDelay returns the recent mean of resource. It decays to 0 once there are no observations.
func (c *Controller) GetDelay(now time.Time, resource Resource) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	mean := c.delays[resource].recent
	mean.add(c.delays[resource].window.sum, c.delays[resource].window.count)
	return time.Duration(mean.get() * float64(time.Second))
}

// LastSheddingAt returns when a flow last had a level above 0, or the zero time.
func (c *Controller) LastSheddingAt() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastSheddingAt
}

// SetTenantWeights replaces the tenants' relative shares, by name. An absent or zero weight means 1.
func (c *Controller) SetTenantWeights(weights map[string]uint32) {
	byHash := make(map[uint64]float64, len(weights))
	for name, weight := range weights {
		byHash[HashTenant(name)] = float64(weight)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.demand.weights = byHash
}

func (c *Controller) computeBaseLimitLocked() float64 {
	return max(minDelayLimit.Seconds(), timeoutFraction*c.timeouts.get())
}

// closeDueWindowLocked runs one step of the loop once windowLength has passed.
func (c *Controller) closeDueWindowLocked(now time.Time) {
	elapsed := now.Sub(c.windowStart)
	if elapsed < windowLength {
		return
	}
	c.windowStart = now
	if c.isOverloaded && now.Sub(c.lastSheddingAt) >= ReportLifetime {
		c.isOverloaded, c.pressure, c.demand.excessArrivals = false, 0, 0
	}
	isSurging := c.demand.isSurging()
	c.closeDelayWindowsLocked(elapsed, isSurging)
	c.demand.closeWindow(elapsed, !c.isOverloaded)
	c.timeouts.decay(computeDecay(elapsed, demandTimeConstant))
	if !c.isOverloaded && !c.config.Disabled && c.detectOverloadLocked(elapsed, isSurging) {
		c.isOverloaded, c.lastSheddingAt, c.peakCapacity = true, now, 0
	}
	var report *Report
	if c.isOverloaded {
		report = c.computeLevelsLocked(min(elapsed, delayTimeConstant))
	}
	if report != nil {
		report.CreatedAt, c.lastSheddingAt = now, now
	}
	c.report.Store(report)
}

// closeDelayWindowsLocked also decides which delays are the usual ones, from which the targets follow. A delay
// that the load does not explain is accepted, because shedding would refuse everything without lowering it.
func (c *Controller) closeDelayWindowsLocked(elapsed time.Duration, isSurging bool) {
	baseLimit := c.computeBaseLimitLocked()
	for index := range c.delays {
		meter := &c.delays[index]
		switch meter.excuseDelay(elapsed, c.isOverloaded, c.delayError > 0); {
		case c.isOverloaded:
		case !meter.hasLongQueue() || meter.standingFor > standingTime && meter.standingPeak > 2*c.computeTargetsLocked(Resource(index)).limit:
			meter.learnUsualDelay(elapsed, !isSurging || meter.recent.get() > baseLimit, maxLimitRatio*baseLimit)
		default:
			meter.learnUsualDelay(elapsed, !isSurging, max(meter.usual.get(), baseLimit/entryRatio))
		}
		meter.closeWindow(elapsed)
	}
}

func (c *Controller) computeTargetsLocked(resource Resource) targets {
	var usualLatency float64
	for other := Queue; resource < Reads && other < resourceCount; other++ {
		usualLatency = max(usualLatency, c.delays[other].usual.get())
	}
	return c.delays[resource].computeTargets(c.computeBaseLimitLocked(), usualLatency, max(c.demand.requestCount, 1)/max(c.demand.actionCount, 1))
}

// detectOverloadLocked reports whether a healthy server must begin to shed. A surge of new actions on a busy
// server does not have to reach the limit, because every action that is admitted meanwhile prolongs the queue.
func (c *Controller) detectOverloadLocked(elapsed time.Duration, isSurging bool) bool {
	c.capacity = max(c.demand.usage, 1)
	isOverloaded := c.debtRatio > 1
	for resource := range Downstream {
		meter := &c.delays[resource]
		isOverloaded = meter.isStanding(elapsed, c.computeTargetsLocked(resource).limit) || isOverloaded || isSurging && meter.standingFor > delayTimeConstant
	}
	if !isSurging {
		return isOverloaded
	}
	wasBusy := c.demand.usualUsage >= c.capacity/maxLimitRatio
	if wasBusy {
		c.demand.predictDemand()
	}
	if isOverloaded {
		return true
	}
	if c.allocation.compute(&c.demand, c.capacity); !wasBusy && c.allocation.sparedDemand < minSampleCount {
		return false
	}
	protection := c.computeProtectionLocked()
	for resource := range Downstream {
		meter, target := &c.delays[resource], c.computeTargetsLocked(resource)
		usual := meter.usual.get()
		// The protected target lies below the delay at capacity, so reaching it is no overload yet.
		target.protected = usual + (target.protected-usual)*protectedEntryRatio
		isOverloaded = isOverloaded || usual > 0 && meter.hasLongQueue() && meter.recent.get()-usual > entryRatio*(min(target.interpolate(protection, 1), target.hold)-usual)
	}
	return isOverloaded && c.computeStrictnessLocked() == 1
}

// computeProtectionLocked returns, from 0 to 1, how much of the server is used by flows that have not grown.
func (c *Controller) computeProtectionLocked() float64 {
	return min(c.allocation.sparedDemand/(2*minShare*c.capacity), 1)
}

// computeStrictnessLocked returns, from 0 to 1, how far the demand exceeds the capacity. A demand that nearly
// fits is held only to the limit, so the end of a burst ends the refusals whatever the usual delay is.
//
// Callers that wait for each answer never offer more than the capacity, however long their queue. So beside
// flows that have not grown, the growth of the others counts as excess too.
func (c *Controller) computeStrictnessLocked() float64 {
	strictness := math.Log(c.demand.total.demand/c.capacity) / math.Log(fullStrictnessRatio)
	if c.allocation.sparedDemand >= minSampleCount {
		strictness = max(strictness, min(c.allocation.grownDemand, c.demand.total.demand-c.demand.usualUsage)/(2*minShare*c.capacity))
	}
	return min(max(strictness, 0), 1)
}

// computeErrorLocked returns the largest logarithm of a resource's delay over its target, and the largest
// ratio of a delay to its limit.
func (c *Controller) computeErrorLocked() (delayError, limitRatio float64) {
	protection, strictness := c.computeProtectionLocked(), c.computeStrictnessLocked()
	targetRatio := c.debtRatio
	for resource := range Downstream {
		delay, target := c.delays[resource].recent.get(), c.computeTargetsLocked(resource)
		targetRatio, limitRatio = max(targetRatio, delay/target.interpolate(protection, strictness)), max(limitRatio, delay/target.limit)
	}
	return min(max(math.Log(targetRatio), -maxError), maxError), limitRatio
}

// computeLevelsLocked fits the demand into the capacity, and adds a correction in proportion to the error.
// The usage that results becomes the next capacity, which is the integral part of the loop.
func (c *Controller) computeLevelsLocked(elapsed time.Duration) *Report {
	usage := c.demand.usage
	c.capacity = max(c.capacity, usage, 1)
	if c.delayError > 1 {
		c.peakCapacity *= computeDecay(elapsed, usualTimeConstant)
	}
	c.peakCapacity = max(c.peakCapacity, c.capacity)
	c.allocation.compute(&c.demand, c.peakCapacity)
	delayError, limitRatio := c.computeErrorLocked()
	if c.delayError = delayError; delayError > 0 {
		// Below the target the usage says nothing about the capacity, which therefore outlasts the burst.
		c.capacity += (max(usage, minCapacityShare*c.peakCapacity) - c.capacity) * (1 - computeDecay(elapsed, delayTimeConstant))
	}
	isDraining := limitRatio < c.limitRatio
	c.limitRatio += (limitRatio - c.limitRatio) * (1 - computeDecay(elapsed, demandTimeConstant))
	if delayError < 0 {
		c.pressure *= math.Pow(computeDecay(elapsed, demandTimeConstant), -delayError)
	} else if usage > minCapacityShare*c.peakCapacity && !isDraining {
		// Levels that have cut the usage that far, or that drain the queue, work. Higher ones would only outlast the backlog.
		c.pressure = min(c.pressure+(delayError+max(limitRatio-1, 0))*elapsed.Seconds(), maxLevel)
	}
	// The allocation has fitted the flows' demands, which lag behind the total, into peakCapacity.
	allocatedLevel := math.Log(max(c.allocation.totalDemand/c.peakCapacity, 1))
	correction := math.Log(max(c.demand.total.demand, 1)/c.capacity) - allocatedLevel + gain*delayError
	return c.allocation.buildReport(&c.demand, correction+c.pressure)
}
