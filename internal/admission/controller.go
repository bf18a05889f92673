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
	gain = 0.7
	// maxError bounds the error in both directions, so that a pause or an empty queue causes no overshoot.
	maxError = 2
	// fullStrictnessRatio is the demand over the capacity from which the strictest target applies in full.
	fullStrictnessRatio = 1.5
	// runningTimeout is how long the delay must exceed twice the target until actions in progress lose all their protection.
	runningTimeout = 4 * time.Second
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
	capacity   float64
	allocation allocation
	// excessTime grows while the delay exceeds twice the target, and shrinks otherwise.
	excessTime time.Duration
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
	// Level is the highest level that a gateway applied to the request's flow.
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
	if now.Sub(c.lastSheddingAt) >= ReportLifetime {
		c.isOverloaded, c.excessTime = false, 0
	}
	isSurging := c.demand.isSurging()
	c.closeDelayWindowsLocked(elapsed, isSurging)
	c.demand.closeWindow(elapsed, !c.isOverloaded)
	c.timeouts.decay(computeDecay(elapsed, demandTimeConstant))
	if !c.isOverloaded && !c.config.Disabled && c.detectOverloadLocked(elapsed, isSurging) {
		c.isOverloaded, c.lastSheddingAt = true, now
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

// closeDelayWindowsLocked also decides which delays are the usual ones, from which the targets follow.
func (c *Controller) closeDelayWindowsLocked(elapsed time.Duration, isSurging bool) {
	baseLimit := c.computeBaseLimitLocked()
	isShedDeeply := c.isOverloaded && c.demand.total.usage < c.demand.usual.demand/2
	for index := range c.delays {
		meter := &c.delays[index]
		if isShedDeeply || !meter.hasLongQueue() && meter.recent.get() > baseLimit {
			// A delay that the load cannot explain is accepted, as far as actions can still meet their deadlines.
			meter.closeWindow(elapsed, true, holdRatio*baseLimit)
		} else {
			meter.closeWindow(elapsed, !c.isOverloaded && !isSurging, max(meter.usual.get(), baseLimit/2))
		}
	}
}

func (c *Controller) computeTargetsLocked(resource Resource) targets {
	usualLatency := c.delays[resource].usual.get()
	for other := Queue; resource < Reads && other < resourceCount; other++ {
		usualLatency = max(usualLatency, c.delays[other].usual.get())
	}
	return c.delays[resource].computeTargets(c.computeBaseLimitLocked(), usualLatency)
}

// detectOverloadLocked reports whether a healthy server must begin to shed.
func (c *Controller) detectOverloadLocked(elapsed time.Duration, isSurging bool) bool {
	c.capacity = c.demand.total.usage
	isOverloaded, harmsOthers := c.debtRatio > 1, false
	for resource := range Downstream {
		meter, target := &c.delays[resource], c.computeTargetsLocked(resource)
		isOverloaded = meter.isStanding(elapsed, target.limit) || isOverloaded || isSurging && meter.standingFor > 0
		usual := meter.usual.get()
		harmsOthers = harmsOthers || usual > 0 && meter.recent.get()-usual > holdRatio*(target.protected-usual)
	}
	if isOverloaded || !isSurging || !harmsOthers {
		return isOverloaded
	}
	c.allocation.compute(&c.demand, c.capacity)
	return c.computeProtectionLocked() == 1 && c.computeStrictnessLocked() == 1
}

// computeProtectionLocked returns, from 0 to 1, how much of the server is used by flows that have not grown.
func (c *Controller) computeProtectionLocked() float64 {
	if c.allocation.sparedDemand > 2*c.demand.usual.demand {
		return 0
	}
	return min(c.allocation.sparedDemand/(2*minShare*c.capacity), 1)
}

// computeStrictnessLocked returns, from 0 to 1, how far the demand exceeds the capacity. A demand that nearly
// fits is held only to the limit, so the end of a burst ends the refusals whatever the usual delay is.
func (c *Controller) computeStrictnessLocked() float64 {
	return min(max(math.Log(c.allocation.totalDemand/c.capacity)/math.Log(fullStrictnessRatio), 0), 1)
}

// computeErrorLocked returns the largest logarithm of a resource's delay over its target.
func (c *Controller) computeErrorLocked() float64 {
	protection, strictness := c.computeProtectionLocked(), c.computeStrictnessLocked()
	ratio := c.debtRatio
	for resource := range Downstream {
		target := c.computeTargetsLocked(resource)
		strictest := interpolateGeometrically(target.hold, target.protected, protection)
		ratio = max(ratio, c.delays[resource].recent.get()/max(interpolateGeometrically(target.limit, strictest, strictness), 1e-9))
	}
	return min(max(math.Log(ratio), -maxError), maxError)
}

// computeLevelsLocked fits the demand into the capacity, and adds a correction in proportion to the error.
// The usage that results becomes the next capacity, which is the integral part of the loop.
func (c *Controller) computeLevelsLocked(elapsed time.Duration) *Report {
	usage := c.demand.total.usage
	c.capacity = max(c.capacity, usage, 1)
	c.allocation.compute(&c.demand, c.capacity)
	delayError := c.computeErrorLocked()
	if delayError > 0 {
		// Below the target the usage says nothing about the capacity, which therefore outlasts the burst.
		c.capacity += (usage - c.capacity) * (1 - computeDecay(elapsed, delayTimeConstant))
	}
	if delayError < math.Ln2 {
		elapsed = -elapsed
	}
	c.excessTime = min(max(c.excessTime+elapsed, 0), runningTimeout)
	report := c.allocation.buildReport(&c.demand, gain*delayError)
	if report != nil {
		report.RunningMargin = maxLevel * (1 - float32(c.excessTime)/float32(runningTimeout))
	}
	return report
}

// interpolateGeometrically returns from at fraction 0 and to at fraction 1.
func interpolateGeometrically(from, to, fraction float64) float64 {
	return from * math.Pow(to/from, fraction)
}
