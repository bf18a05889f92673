package admission

import (
	"math"
	"time"
)

const (
	// maxSteadyGrowth is how far the noise of a steady load takes the demand above the usual one.
	maxSteadyGrowth = 1.25
	// harmlessDuration is how long a delay must be harmless before it is excused. A queue can be constant for seconds by chance.
	harmlessDuration = 10 * time.Second
)

// detectOverloadLocked reports whether a healthy server must begin to shed.
func (c *Controller) detectOverloadLocked(elapsed time.Duration) bool {
	c.capacity = max(c.demand.throughput, 1)
	c.peakCapacity = max(c.capacity, c.flows.total.usualDemand)
	isOverloaded := c.debtRatio > significantRatio || c.computeBacklogRatioLocked() > 1
	maxStandingTime := c.computeMaxStandingTimeLocked()
	isQueueing := false
	for resource := range Downstream {
		meter, target := &c.delays[resource], c.computeTargetsLocked(resource)
		if delay := meter.recent.get(); delay > target.protected && meter.hasLongQueue() {
			// Unlike a rate, the excess stays visible once the callers wait for their answers.
			isGrowing := meter.current.get() > delay
			isOverloaded = isOverloaded || delay > target.affordable && isGrowing && c.demand.isExcessQueueing(delay)
			isQueueing, c.absorbedFor = true, 0
		}
		if !meter.isStanding(elapsed, maxStandingTime, target.limit) {
			continue
		}
		if !c.isStableDelayLocked(meter) {
			isOverloaded = true
		} else if meter.standingFor > harmlessDuration {
			meter.excused, meter.standingFor, meter.standingPeak = meter.standingDelay.get(), 0, 0
		}
	}
	c.demand.discountExcessCost(elapsed, isQueueing)
	return isOverloaded || c.isBurstQueueingLocked()
}

// isStableDelayLocked reports whether a standing delay needs no shedding. If it is constant and the demand has not grown, the server
// keeps up with its usual load.
func (c *Controller) isStableDelayLocked(meter *delayMeter) bool {
	return meter.isConstant() && meter.recent.get() <= c.computeMaxExcusedDelayLocked(meter) &&
		c.flows.total.demand <= maxSteadyGrowth*c.flows.total.usualDemand
}

// computeMaxStandingTimeLocked returns how long a delay may stay above the limit. The clearer a rise of the
// load is, the shorter that is, because every action that is admitted meanwhile prolongs the queue.
func (c *Controller) computeMaxStandingTimeLocked() time.Duration {
	if c.demand.isBursting() {
		return delayTimeConstant
	}
	certainty := computeSignificance(c.flows.total.computeArrivalGrowth())
	if c.demand.isSurging() {
		certainty = 1
	}
	return max(time.Duration((1-certainty)*float64(usualTimeConstant)), rateTimeConstant/2)
}

// isBurstQueueingLocked reports whether a burst has built a queue that is clearly above its target.
func (c *Controller) isBurstQueueingLocked() bool {
	exceedsCapacity, isAboveProtected := c.computeStrictnessLocked() == 1, false
	wasBusy := c.flows.total.usualDemand > minCapacityShare*c.capacity
	// A few wide requests are as long a queue as many usual ones.
	requestWeight := min(max(c.flows.total.computeCostGrowth(), 1), maxLimitRatio)
	for resource := range Downstream {
		meter := &c.delays[resource]
		if meter.usual.get() == 0 || meter.computeQueueLength()*requestWeight < minSampleCount {
			continue
		}
		delay, target := meter.recent.get(), c.computeTargetsLocked(resource)
		if wasBusy && delay > significantRatio*target.hold && c.demand.isBursting() {
			return true
		}
		// Callers that wait for each answer never exceed the capacity, so a longer delay counts without that.
		isAboveProtected = isAboveProtected || delay > min(target.hold, 2*target.protected) ||
			exceedsCapacity && meter.current.get() > significantRatio*target.protected
	}
	if !isAboveProtected {
		return false
	}
	c.allocation.classifyFlows(&c.flows, c.peakCapacity, c.demand.actionCost)
	return c.computeProtectionLocked() == 1
}

// computeMaxLinkDelayLocked bounds a sample of Link so that the limit is reached only if most links are slow, because one slow
// node is no overload of this server. After a rise of the load, a slow link is a queue in the sockets, which that node cannot measure.
func (c *Controller) computeMaxLinkDelayLocked() float64 {
	if c.isOverloaded || c.flows.total.computeArrivalGrowth() > significantRatio {
		return math.Inf(1)
	}
	return 2 * c.computeTargetsLocked(Link).limit
}

// computeBacklogRatioLocked compares the time that the outstanding calls will take with the longest round trip to a
// healthy server. Unlike a measured delay, it rises as soon as a request is admitted. It is 0 unless actions
// surge and the answers that do arrive are late, because the backlog is otherwise that of a fault.
func (c *Controller) computeBacklogRatioLocked() float64 {
	if !c.demand.isSurging() || !c.isOverloaded && !c.demand.isBursting() {
		return 0
	}
	link, downstream := c.computeTargetsLocked(Link), c.computeTargetsLocked(Downstream)
	if c.delays[Link].current.get() <= link.protected && c.delays[Downstream].current.get() <= downstream.protected {
		return 0
	}
	return c.demand.computeBacklogDelay() / max(link.limit, link.protected+downstream.protected+2*c.computeBaseLimitLocked())
}
