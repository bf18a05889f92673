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
)

// startRate measures how many actions start per second. An action's first request announces its later
// ones, so this rate shows an overload before any queue does.
type startRate struct {
	windowCount int
	// usual is averaged while the server is healthy.
	recent, usual float64
}

func (r *startRate) closeWindow(elapsed time.Duration, isHealthy bool) {
	sample := float64(r.windowCount) / elapsed.Seconds()
	r.windowCount = 0
	r.recent = updateAverage(r.recent, sample, elapsed, startSmoothing)
	if isHealthy {
		r.usual = updateAverage(r.usual, sample, elapsed, healthyUsageSmoothing)
	}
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
// surge of one flow is shed only once a queue stands.
func (c *Controller) ObserveUtilization(utilization float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.utilization = utilization
}

// detectSurgesLocked closes the window of every start rate, and begins to shed a flow that surges.
func (c *Controller) detectSurgesLocked(elapsed time.Duration) {
	if c.utilization == 0 {
		return
	}
	isHealthy := !c.detector.overloaded
	c.starts.closeWindow(elapsed, isHealthy)
	c.visitFlowsLocked(func(current *flow, _ float64) {
		current.starts.closeWindow(elapsed, isHealthy)
		if level := computeSurgeLevel(current.starts, c.starts, c.utilization); isHealthy && level > 0 {
			current.integral, c.detector.overloaded = min(level+c.config.Margin, maxLevel), true
			// Its usage lags, and would let a steady flow count as the heaviest.
			current.usage = max(current.usage, c.partitions.callCount)
		}
	})
}
