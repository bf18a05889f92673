package admission

import (
	"math"
	"time"
)

const (
	// minDelayLimit is the lowest delay that is an overload by itself. Longer timeouts raise it to their part for one of maxStageCount stages.
	minDelayLimit = 25 * time.Millisecond
	// maxLimitRatio times the limit is the longest delay of a whole action on a healthy server.
	maxLimitRatio = 4
	// significantRatio is how much a delay, a rate or a demand must exceed another to be more than noise.
	significantRatio = 1.5
	// queueTimeoutShare of its timeout is what an action may wait in one queue during an overload.
	queueTimeoutShare = 1.0 / 8
	// sparedToleranceShare of the tolerance adds about as much of the usual tail latency.
	sparedToleranceShare = 0.5
)

// targets are the delays, in seconds, that one resource is compared with, from the strictest on.
type targets struct {
	// spared applies while steady flows share the server with a burst, and hold during any other overload. protected
	// lies between them: beside steady flows, a delay well above it starts the shedding.
	spared, protected, hold float64
	// limit is the longest delay of a healthy server. affordable is lower if the requests have short timeouts.
	affordable, limit float64
}

// interpolate returns spared at protection 1. At protection 0 it returns affordable or hold, as strictness is 0 or 1.
func (t targets) interpolate(protection, strictness float64) float64 {
	unprotected := t.affordable * math.Pow(t.hold/t.affordable, strictness)
	return unprotected * math.Pow(t.spared/unprotected, protection)
}

// computeBaseLimitLocked returns the harmonic mean of the limits that the requests' timeouts allow, so that
// background requests with long timeouts do not raise the limit beyond what the others can afford.
func (c *Controller) computeBaseLimitLocked() float64 {
	return minDelayLimit.Seconds() / (1 - c.timeoutSlack.get())
}

// computeToleranceLocked returns what a burst may add to the delay of resource. It follows the usual latency of a whole request.
func (c *Controller) computeToleranceLocked(resource Resource) float64 {
	delays := &c.delays
	tolerance := delays[resource].computeTolerance()
	if resource != Reads && resource != Writes {
		gatewayTolerance := delays[Queue].computeTolerance() + delays[Link].computeTolerance() + delays[Downstream].computeTolerance()
		tolerance = max(gatewayTolerance, delays[Reads].computeTolerance(), delays[Writes].computeTolerance())
	}
	return min(max(tolerance, c.usualCallerTolerance), c.computeBaseLimitLocked()/2)
}

// computeMaxExcusedDelayLocked returns the longest delay at meter with which actions still end well within their timeouts.
// Beyond it, a refusal is better than a timeout whatever causes the delay.
func (c *Controller) computeMaxExcusedDelayLocked(meter *delayMeter) float64 {
	waitCount := c.demand.getStageCount() * min(meter.completions/max(c.demand.admitted.requests, 1), 1)
	return 1 / c.urgency.get() / (waitCount + 1)
}

// reduceLimit returns a limit at which an action's waitCount sequential waits leave most of its timeout.
func reduceLimit(baseLimit, waitCount float64) float64 {
	return baseLimit * min(6*maxLimitRatio/min(waitCount, maxStageCount), 1)
}

func (c *Controller) computeTargetsLocked(resource Resource) targets {
	meter, baseLimit, tolerance := &c.delays[resource], c.computeBaseLimitLocked(), c.computeToleranceLocked(resource)
	// The first bound keeps a few short timeouts from making the refusals permanent.
	excused := min(2*meter.excused, max(2*maxLimitRatio*baseLimit, significantRatio*c.computeMaxExcusedDelayLocked(meter)))
	usual := meter.usual.get()
	// An action waits once per stage, so a shorter one can afford a longer queue, which keeps the server busy.
	stageCount := c.demand.getStageCount()
	stageLimit := maxLimitRatio * minDelayLimit.Seconds() / stageCount
	reducedLimit, holdTolerance := reduceLimit(baseLimit, stageCount), 2*tolerance
	// A queue with less work than a window runs empty between two steps of the loop.
	minTolerance, waitCount := significantRatio*windowLength.Seconds()/stageCount, 1.0
	if resource <= Link && (c.config.IsClient || c.delays[Link].usual.get() > 0) {
		// A request and its response each wait for the CPU of a client or a gateway.
		waitCount = 2
		reducedLimit = reduceLimit(baseLimit, waitCount*stageCount)
		tolerance, holdTolerance = tolerance/waitCount, min(holdTolerance, reducedLimit/significantRatio)
	}
	tolerance, holdTolerance = min(tolerance, reducedLimit/2), min(holdTolerance, reducedLimit)
	// A client keeps the higher limit, because the application's other work delays it too.
	if !c.config.IsClient {
		baseLimit = reducedLimit
	}
	hold := max(usual+max(holdTolerance, stageLimit/significantRatio), excused)
	protected := max(usual+max(tolerance, minTolerance), excused)
	spared := max(usual+max(tolerance, minTolerance/waitCount)*sparedToleranceShare, excused)
	if usual == 0 {
		spared, protected = hold, hold
	}
	limit := max(hold, stageLimit, baseLimit)
	affordable := max(min(usual+queueTimeoutShare/c.urgency.get()/stageCount, limit), protected)
	return targets{spared: spared, protected: protected, hold: min(hold, affordable), affordable: affordable, limit: limit}
}

// computeProtectionLocked returns, from 0 to 1, how clearly steady flows share the server with a burst.
func (c *Controller) computeProtectionLocked() float64 {
	// A burst of large values raises the capacity, whose unit is a cost, so the steady flows are compared with the usual demand.
	usualDemand := max(c.flows.total.usualDemand, minShare*c.capacity)
	return min(c.allocation.protectedDemand/(minShare*usualDemand), c.allocation.grownDemand/(minShare*c.capacity), 1)
}

// computeStrictnessLocked returns, from 0 to 1, how far the demand exceeds the capacity. A demand that nearly
// fits is held only to the limit, so the end of a burst ends the refusals whatever the usual delay is.
func (c *Controller) computeStrictnessLocked() float64 {
	return computeSignificance(c.demand.getDemand() / c.capacity)
}

// computeSignificance rises from 0 to 1 as ratio rises from 1 to significantRatio.
func computeSignificance(ratio float64) float64 {
	return min(max(math.Log(ratio)/math.Log(significantRatio), 0), 1)
}

// computeErrorLocked returns the largest logarithm of a resource's delay over its target, and the largest
// ratio of a delay to its limit.
func (c *Controller) computeErrorLocked() (delayError, limitRatio float64) {
	protection, strictness := c.computeProtectionLocked(), c.computeStrictnessLocked()
	targetRatio := c.debtRatio
	for resource := range Downstream {
		delay, target := c.delays[resource].current.get(), c.computeTargetsLocked(resource)
		ratio := delay / target.interpolate(protection, strictness)
		targetRatio, limitRatio, c.isAboveTarget[resource] = max(targetRatio, ratio), max(limitRatio, delay/target.limit), ratio > 1
	}
	return min(max(math.Log(targetRatio), -maxCorrection), maxCorrection), limitRatio
}
