package admission

import (
	"math"
	"time"
)

const (
	// startSmoothing is the time constant of startRate.recent.
	startSmoothing = 25 * time.Millisecond
	// minSurgeUtilization keeps the capacity estimate from a nearly idle server, whose CPU time is mostly
	// fixed cost.
	minSurgeUtilization = 0.3
	// A flow surges if it adds surgeFactor times the estimated capacity while the others, which were at
	// least minOthersShare of the traffic, stay below surgeFactor times their usual rate.
	surgeFactor    = 2
	minOthersShare = 0.25
	// minSurgeStarts is the fewest recent actions that can be a surge.
	minSurgeStarts = 32

	// excessTimeConstant is longer than a pause, so that the starts that one delays cancel out.
	excessTimeConstant = time.Second
	// All traffic surges once its excess is this much of the capacity, and twice minSurgeStarts.
	surgeExcessTime = 250 * time.Millisecond
	// surgeOnsetTime is how long after the start of an overload a further flow can join the surge.
	surgeOnsetTime = 200 * time.Millisecond
	// maxSteadyExcess is relative to the usual starts in excessTimeConstant.
	maxSteadyExcess = 0.25
	// Below minSteadyFraction the usual rate gives no capacity: traffic has just begun, or the node has led no shard.
	minSteadyFraction = 0.6
	// minExcessDeviations keeps the Poisson noise of a steady flow from counting as its surge.
	minExcessDeviations = 4
)

// startRate measures how many actions start per second. An action's first request announces its later
// ones, so this rate shows an overload before any queue does.
type startRate struct {
	windowCount int
	// usual is averaged while the server is healthy.
	recent, usual float64
	// excess is a decaying count of the starts beyond the usual rate.
	excess float64
	// steadyFraction is the share of the recent healthy time in which isSteady held.
	steadyFraction float64
}

func (r *startRate) closeWindow(elapsed time.Duration, isHealthy bool) {
	sample := float64(r.windowCount) / elapsed.Seconds()
	r.windowCount = 0
	r.excess = r.excess*math.Exp(-float64(elapsed)/float64(excessTimeConstant)) + (sample-r.usual)*min(elapsed, excessTimeConstant).Seconds()
	r.recent = updateAverage(r.recent, sample, elapsed, startSmoothing)
	if isHealthy {
		steadiness := 0.0
		if r.isSteady() {
			steadiness = 1
		}
		r.steadyFraction = updateAverage(r.steadyFraction, steadiness, elapsed, healthyUsageSmoothing)
		r.usual = updateAverage(r.usual, sample, elapsed, healthyUsageSmoothing)
	}
}

// isSteady reports whether the usual rate explains the recent starts, and is high enough to tell.
func (r *startRate) isSteady() bool {
	usualCount := r.usual * excessTimeConstant.Seconds()
	return usualCount >= minSurgeStarts && math.Abs(r.excess) < maxSteadyExcess*usualCount
}

func (r *startRate) isElevated() bool {
	return r.excess > minExcessDeviations*math.Sqrt(1+r.usual*excessTimeConstant.Seconds()/2)
}

// computeCommonSurgeLevel returns the level that fits a surge of all traffic into the server, or 0. Batching
// lets a saturated server exceed the estimated capacity, hence surgeFactor.
func computeCommonSurgeLevel(total startRate, utilization float64) float64 {
	capacity := total.usual / min(utilization, 1)
	if utilization < minSurgeUtilization || total.steadyFraction < minSteadyFraction || total.recent-total.usual < surgeFactor*capacity ||
		total.excess < max(2*minSurgeStarts, capacity*surgeExcessTime.Seconds()) {
		return 0
	}
	return math.Log(total.recent / (surgeFactor * capacity))
}

// computeSurgeLevel returns the level that fits a surging flow into the capacity that the other flows
// leave, or 0. The backlog after a pause or a failover raises all flows alike, so it is no surge.
func computeSurgeLevel(own, total startRate, utilization float64) float64 {
	if utilization < minSurgeUtilization || own.recent*startSmoothing.Seconds() < minSurgeStarts {
		return 0
	}
	capacity, usualOthers := total.usual/min(utilization, 1), total.usual-own.usual
	if own.recent-own.usual < surgeFactor*capacity || usualOthers < minOthersShare*total.usual ||
		total.recent-own.recent > surgeFactor*usualOthers || usualOthers <= 0 {
		return 0
	}
	// The average lags a step, so the flow's true rate is higher still.
	return math.Log(surgeFactor * own.recent / max(capacity-usualOthers, minOthersShare*capacity))
}

// ObserveUtilization records the fraction of its CPUs that the server has recently used. Without it, a
// surge is shed only once a queue stands.
func (c *Controller) ObserveUtilization(utilization float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.utilization = utilization
}

// detectSurgesLocked closes the window of every start rate, and begins to shed the flows that surge.
func (c *Controller) detectSurgesLocked(now time.Time, elapsed time.Duration) {
	if c.utilization == 0 {
		return
	}
	isHealthy := !c.detector.overloaded
	c.starts.closeWindow(elapsed, isHealthy)
	c.continuations.closeWindow(elapsed, isHealthy)
	c.visitFlowsLocked(func(current *flow, _ float64) {
		current.starts.closeWindow(elapsed, isHealthy)
		if level := computeSurgeLevel(current.starts, c.starts, c.utilization); isHealthy && level > 0 {
			current.integral, c.detector.overloaded = min(level+c.config.Margin, maxLevel), true
			// Its usage lags, and would let a steady flow count as the heaviest.
			current.usage = max(current.usage, c.partitions.callCount)
		}
	})
	// Where an action is a single request, the queue shows all of its load at once.
	if c.detector.delayError > 0 && c.continuations.usual > c.starts.usual && now.Sub(c.population.healthyAt) < surgeOnsetTime {
		c.shedCommonSurgeLocked(min(computeCommonSurgeLevel(c.starts, c.utilization), maxLevel))
	}
}

// shedCommonSurgeLocked raises the flows that take part in a surge to level.
func (c *Controller) shedCommonSurgeLocked(level float64) {
	if level <= 0 {
		return
	}
	c.detector.overloaded = true
	c.visitFlowsLocked(func(current *flow, _ float64) {
		if current.starts.isElevated() {
			current.integral = max(current.integral, level)
		}
	})
}
