package admission

import (
	"math"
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
)

// computeBaseLimitLocked returns the harmonic mean of the limits that the requests' timeouts allow, so that
// background requests with long timeouts do not raise the limit beyond what the others can afford.
func (c *Controller) computeBaseLimitLocked() float64 {
	return minDelayLimit.Seconds() / (1 - c.timeoutSlack.get())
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
	c.timeoutSlack.decay(computeDecay(elapsed, demandTimeConstant))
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
	for resource := range resourceCount {
		meter := &c.delays[resource]
		if meter.excuseDelay(elapsed, c.isOverloaded, c.isOverloaded && c.isAboveTarget[resource]) {
			c.capacity, c.pressure = c.peakCapacity, 0
		}
		if !c.isOverloaded {
			meter.learnUsualDelay(elapsed, isSurging, baseLimit)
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
	// If no flow explains the surge, the others may only seem steady.
	isProtecting := c.computeProtectionLocked() == 1 && c.demand.total.demand < significantRatio*c.allocation.totalDemand
	for resource := range Downstream {
		meter, target := &c.delays[resource], c.computeTargetsLocked(resource)
		threshold := significantRatio * target.hold
		if isProtecting {
			threshold = target.harmful
		}
		isOverloaded = isOverloaded || meter.usual.get() > 0 && meter.hasLongQueue() && meter.recent.get() > threshold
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
	strictness := math.Log(c.demand.total.demand/c.capacity) / math.Log(significantRatio)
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
		ratio := delay / target.interpolate(protection, strictness)
		targetRatio, limitRatio, c.isAboveTarget[resource] = max(targetRatio, ratio), max(limitRatio, delay/target.limit), ratio > 1
	}
	return min(max(math.Log(targetRatio), -maxError), maxError), limitRatio
}

// computeLevelsLocked fits the demand into the capacity, and adds a correction in proportion to the error.
// The usage that results becomes the next capacity, which is the integral part of the loop.
func (c *Controller) computeLevelsLocked(elapsed time.Duration) *Report {
	usage := c.demand.usage
	c.capacity = max(c.capacity, usage, 1)
	c.peakCapacity = max(c.peakCapacity, c.capacity)
	c.allocation.compute(&c.demand, c.peakCapacity)
	delayError, limitRatio := c.computeErrorLocked()
	if delayError > 1 {
		c.peakCapacity *= computeDecay(elapsed, usualTimeConstant)
	}
	if delayError > 0 {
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
