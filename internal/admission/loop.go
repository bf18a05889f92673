package admission

import (
	"math"
	"time"
)

const (
	// windowLength is the period of the control loop.
	windowLength = 5 * time.Millisecond
	// gain scales the error's integral, and the error itself below the target. journal/overload.md has the tuning.
	gain = 0.5
	// maxCorrection bounds the error, and leaves the shed flows a twentieth of their allowance. Those
	// actions measure the delay and carry the next report.
	maxCorrection = 3
	// minCapacityShare of the peak is the lowest capacity that the loop assumes, which bounds its wind-up.
	minCapacityShare = 0.25
	// growthTimeConstant is how slowly a demand that lasts through an overload becomes the usual one.
	growthTimeConstant = 10 * time.Minute
)

// closeDueWindowLocked runs one step of the loop once windowLength has passed.
func (c *Controller) closeDueWindowLocked(now time.Time) {
	elapsed := now.Sub(c.windowStart)
	if elapsed < windowLength {
		return
	}
	c.windowStart = now
	if c.isOverloaded && now.Sub(c.lastSheddingAt) >= ReportLifetime {
		c.isOverloaded, c.pressure = false, 0
		c.demand.excessArrivals, c.demand.excessCost = 0, 0
	}
	isHealthy := !c.isOverloaded && !c.demand.isPartlyRefused()
	c.closeDelayWindowsLocked(elapsed, isHealthy)
	c.closeDemandWindowsLocked(elapsed, isHealthy)
	if !c.isOverloaded && !c.config.Disabled && c.detectOverloadLocked(elapsed) {
		c.isOverloaded, c.lastSheddingAt = true, now
		c.overloadedAt = now
		// The usual rate has followed the start of this overload, which would hide the next one. That of the flows lags behind it.
		c.demand.usualArrivalRate = min(c.demand.usualArrivalRate, c.flows.total.usualArrivalRate)
		c.demand.usualCostRate = min(c.demand.usualCostRate, c.flows.total.usualDemand)
	}
	c.maxLinkDelay = c.computeMaxLinkDelayLocked()
	var report *Report
	if c.isOverloaded {
		report = c.computeLevelsLocked(min(elapsed, delayTimeConstant))
	}
	if report != nil {
		report.HasDebt, report.CreatedAt, c.lastSheddingAt = c.debtRatio > 1/significantRatio, now, now
		report.LocalShare = c.computeLocalShareLocked(now, report)
	}
	c.report.Store(report)
}

// closeDelayWindowsLocked also decides which delays are the usual ones, from which the targets follow. A delay
// that the load does not explain is accepted, because shedding would refuse everything without lowering it.
func (c *Controller) closeDelayWindowsLocked(elapsed time.Duration, isHealthy bool) {
	baseLimit, isSurging, rateDecay := c.computeBaseLimitLocked(), c.demand.isSurging(), computeDecay(elapsed, rateTimeConstant)
	// One resource's completions also fall when the others starve it.
	isThrottled := c.isOverloaded && c.demand.admitted.cost/rateTimeConstant.Seconds() < c.peakCapacity/2
	for resource := range resourceCount {
		meter := &c.delays[resource]
		if meter.raiseBaselineDelay(elapsed, c.isOverloaded, isThrottled && c.isAboveTarget[resource]) {
			c.capacity, c.pressure = c.peakCapacity, 0
		}
		if isHealthy {
			meter.learnUsualDelay(elapsed, isSurging, baseLimit)
		} else if c.isOverloaded {
			meter.standingFor, meter.standingPeak = 0, 0
		}
		meter.closeWindow(elapsed)
	}
	if isHealthy && !isSurging || c.usualCallerTolerance == 0 {
		c.usualCallerTolerance = c.callerTolerance.get()
	}
	c.tolerance.Store(int64(c.computeToleranceLocked(Downstream) * float64(time.Second)))
	c.timeoutSlack.applyDecay(rateDecay)
	c.urgency.applyDecay(rateDecay)
	c.callerTolerance.applyDecay(rateDecay)
}

func (c *Controller) closeDemandWindowsLocked(elapsed time.Duration, isHealthy bool) {
	timeConstant, outstandingCalls := growthTimeConstant, 0
	if isHealthy {
		timeConstant = usualTimeConstant
	}
	if c.isCatchingUpLocked(elapsed) {
		timeConstant = rateTimeConstant
	}
	if c.config.GetOutstandingCalls != nil {
		outstandingCalls = c.config.GetOutstandingCalls()
	}
	usualDecay := computeDecay(elapsed, timeConstant)
	// The actions that were admitted under a correction keep arriving for a while.
	c.windowWeight = math.Pow(c.windowWeight, computeDecay(elapsed, 2*delayTimeConstant))
	c.demand.closeWindow(elapsed, c.windowWeight, usualDecay, float64(outstandingCalls))
	decay := computeDecay(elapsed, flowTimeConstant)
	factors := flowDecay{offered: math.Pow(decay, c.windowWeight), admitted: decay, usual: usualDecay, isHealthy: timeConstant < growthTimeConstant}
	c.flows.applyDecay(factors, isHealthy && !c.demand.isSurging())
}

// isCatchingUpLocked takes one window. A rise that the server has absorbed for half of ReportLifetime becomes its usual load in the other
// half. The load after a start, an outage or a gain of leaderships would otherwise be a surge for seconds, in which a short stall starts the shedding.
func (c *Controller) isCatchingUpLocked(elapsed time.Duration) bool {
	isShedding := c.report.Load() != nil || c.demand.window.offeredStarts > c.demand.window.starts
	hasRisen := c.demand.hasRisen()
	if c.absorbedFor += min(elapsed, rateTimeConstant); isShedding || c.absorbedFor > ReportLifetime || !hasRisen && c.absorbedFor <= ReportLifetime/2 {
		c.absorbedFor = 0
	}
	return c.absorbedFor > ReportLifetime/2
}

// computeLevelsLocked admits the capacity times the target over the delay. That is the rate of a window
// which holds the delay at the target, so the loop is stable however long an action takes.
func (c *Controller) computeLevelsLocked(elapsed time.Duration) *Report {
	c.capacity = max(c.capacity, c.demand.throughput, 1)
	c.peakCapacity = max(c.peakCapacity, c.capacity)
	c.allocation.classifyFlows(&c.flows, c.peakCapacity, c.demand.actionCost)
	delayError, limitRatio := c.computeErrorLocked()
	c.integrateErrorLocked(elapsed, delayError, limitRatio)
	if limitRatio > 1 && c.pressure > gain {
		c.peakCapacity *= computeDecay(elapsed, usualTimeConstant)
	}
	if delayError > 0 {
		// Below the target the throughput says nothing about the capacity, which therefore outlasts the burst.
		c.capacity += (max(c.demand.throughput, minCapacityShare*c.peakCapacity) - c.capacity) * (1 - computeDecay(elapsed, rateTimeConstant))
	}

	// Beside spared flows, a small part of the load has to absorb the variation of all of it.
	protection := c.computeProtectionLocked()
	proportional := max(delayError*(1+maxCorrection*protection), delayError*gain/(1+protection))
	correction := max(proportional+c.pressure, math.Log(c.computeBacklogRatioLocked()))
	factor, sparedDemand := math.Exp(-min(correction, maxCorrection)), c.allocation.sparedDemand
	c.windowWeight = min(c.windowWeight, factor)
	allowance := factor * max(c.capacity-sparedDemand, minCapacityShare*c.capacity)
	demand := c.demand.getDemand() - sparedDemand
	if delayError > 0 && sparedDemand > 0 {
		// The difference loses a burst whose cost is within the noise of the spared flows, such as single calls on new connections.
		demand = max(demand, c.allocation.grownDemand)
	}
	report := c.allocation.buildReport(&c.flows, allowance/max(demand, allowance))
	if excess := c.computeExcessPressureLocked(); report != nil && excess > 0 {
		report.add(runningKey, excess+min(delayError-1, excess))
	}
	// Remote actions that use half of the capacity let the queue drain too. In a common rise of the load they need the whole correction.
	if drainLevel := -math.Log(2 * factor); report != nil && drainLevel > 0 && c.arePeersSteady.Load() {
		report.add(drainKey, drainLevel)
	}
	return report
}

func (c *Controller) integrateErrorLocked(elapsed time.Duration, delayError, limitRatio float64) {
	decay, isDraining := computeDecay(elapsed, rateTimeConstant), limitRatio < c.limitRatio
	c.limitRatio += (limitRatio - c.limitRatio) * (1 - decay)
	if c.pressure > 0 {
		c.pressure *= math.Pow(decay, max(-delayError, 0))
	} else {
		c.pressure *= math.Pow(decay, max(delayError+1, 0))
	}
	pressure := c.pressure + gain*delayError*elapsed.Seconds()
	switch {
	case delayError < -1:
		c.pressure = max(pressure, -maxCorrection)
	case delayError < 0 || isDraining || c.demand.throughput < minCapacityShare*c.peakCapacity:
		// Levels that drain the queue, or that have cut the throughput that far, work. Higher ones would only outlast the backlog.
	case limitRatio > 1 || c.computeExcessPressureLocked() > 0:
		c.pressure = min(pressure, maxLevel)
	default:
		c.pressure = min(pressure, maxCorrection-1)
	}
}

// computeExcessPressureLocked returns the pressure that applies to actions in progress. It turns
// positive only at a delay above the limit, and after more than a second in which the queue has not drained.
func (c *Controller) computeExcessPressureLocked() float64 { return c.pressure - (maxCorrection - 1) }
