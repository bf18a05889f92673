package admission

import (
	"math"
	"time"
)

const (
	// rateTimeConstant smooths the throughput, and the arrival rate unless minSampleCount actions start sooner.
	rateTimeConstant = 200 * time.Millisecond
	// usualTimeConstant smooths whatever describes the healthy server.
	usualTimeConstant = 2 * time.Second
	// bytesPerCall bytes of a request cost as much as one more call, which makes writes dearer.
	bytesPerCall = 128
	// minSampleCount is the fewest actions or requests from which a rate, a mean or a queue is more than noise.
	minSampleCount = 16
	// maxStageCount bounds the sequential requests of an ordinary action.
	maxStageCount = 64
)

// traffic has sums over admitted requests. The unit of cost is a call.
type traffic struct {
	cost, calls, requests float64
	// starts sums RequestInfo.countStarts. The offered sums add the refused actions that the admitted ones stand for.
	starts, offeredStarts, offeredCost float64
	// actions sums RequestInfo.countActions.
	actions float64
	// offeredLocalCost is the part of offeredCost from the actions whose first request reached this server.
	offeredLocalCost float64
}

// addTraffic multiplies every sum by decay, and adds other.
func (t *traffic) addTraffic(decay float64, other *traffic) {
	t.cost, t.calls, t.requests = t.cost*decay+other.cost, t.calls*decay+other.calls, t.requests*decay+other.requests
	t.starts, t.offeredStarts, t.actions = t.starts*decay+other.starts, t.offeredStarts*decay+other.offeredStarts, t.actions*decay+other.actions
	t.offeredCost = t.offeredCost*decay + other.offeredCost
	t.offeredLocalCost = t.offeredLocalCost*decay + other.offeredLocalCost
}

// demandMeter measures all the traffic of a server. Rates are per second.
//
// The demand is the rate of offered actions times the cost of one. A rate of requests would follow the
// levels only after an action's latency, and would never exceed what a saturated server serves.
type demandMeter struct {
	// recent decays with flowTimeConstant.
	window, recent traffic
	// sampleCount is how much the window's starts say about arrivalRate: less at a higher level, and nothing for a spared flow.
	sampleCount float64
	// arrivalRate is arrivalCount over arrivalSeconds, which both decay. It includes the refused actions.
	arrivalRate, arrivalCount, arrivalSeconds float64
	// excessArrivals is a decaying count of the actions beyond usualArrivalRate.
	usualArrivalRate, excessArrivals float64
	// excessCost is the same for the cost. Controller.detectOverloadLocked removes what has built no queue.
	usualCostRate, excessCost float64
	actionCost, stageCount    float64
	// offeredActionCost differs from actionCost if the flows that are shed have other actions than the rest.
	offeredActionCost float64
	// admitted and completedCalls decay with rateTimeConstant. throughput is the cost of the completed calls.
	admitted                                     traffic
	completedCalls, outstandingCalls, throughput float64
}

func (d *demandMeter) getDemand() float64 { return d.arrivalRate * d.offeredActionCost }

func (d *demandMeter) getStageCount() float64 { return max(d.stageCount, 1) }

// closeWindow ages every sum by elapsed, and the usual rate by usualDecay. weight is Controller.windowWeight.
func (d *demandMeter) closeWindow(elapsed time.Duration, weight, usualDecay, outstandingCalls float64) {
	window, recentDecay, rateDecay := &d.window, computeDecay(elapsed, flowTimeConstant), computeDecay(elapsed, rateTimeConstant)
	if d.recent.addTraffic(recentDecay, window); window.starts > 0 {
		// The cost falls slowly, because the first actions of a burst have not sent their later requests yet.
		d.actionCost = followPeak(d.actionCost, d.recent.cost/d.recent.starts, recentDecay)
		d.offeredActionCost = followPeak(d.offeredActionCost, d.recent.offeredCost/d.recent.offeredStarts, rateDecay)
	}
	// The stage count falls slowly for the same reason. It would otherwise raise the targets just as a burst begins.
	stageCount := min(max(d.recent.requests, 1)/max(d.recent.actions, 1), maxStageCount)
	d.stageCount = followPeak(d.stageCount, stageCount, computeDecay(elapsed, usualTimeConstant))
	d.admitted.addTraffic(rateDecay, window)
	d.completedCalls = max(d.completedCalls*rateDecay+window.calls+d.outstandingCalls-outstandingCalls, 0)
	d.throughput = d.completedCalls / rateTimeConstant.Seconds() * d.admitted.cost / max(d.admitted.calls, 1)

	arrivalDecay := max(math.Pow(rateDecay, weight)*math.Exp(-d.sampleCount/minSampleCount), computeDecay(elapsed, delayTimeConstant))
	d.arrivalCount = d.arrivalCount*arrivalDecay + weight*window.offeredStarts
	d.arrivalSeconds = d.arrivalSeconds*arrivalDecay + weight*min(elapsed, rateTimeConstant).Seconds()
	d.arrivalRate = d.arrivalCount / d.arrivalSeconds

	// The actions that a pause delays are first missing and then in excess, so they cancel out.
	addExcess := func(excess, usualRate *float64, amount float64) {
		*excess = *excess*computeDecay(elapsed, usualTimeConstant) + amount - *usualRate*min(elapsed, usualTimeConstant).Seconds()
		*usualRate += (amount/elapsed.Seconds() - *usualRate) * (1 - usualDecay)
	}
	addExcess(&d.excessArrivals, &d.usualArrivalRate, window.offeredStarts)
	addExcess(&d.excessCost, &d.usualCostRate, window.offeredCost)
	if d.excessArrivals > 0 && !d.isRateElevated() {
		// An earlier rise of the load must not make a later pause look like a surge.
		d.excessArrivals *= arrivalDecay
	}
	d.window, d.sampleCount, d.outstandingCalls = traffic{}, 0, outstandingCalls
}

// discountExcessCost keeps only the work that has arrived, beyond the range of a steady load, since a queue formed.
func (d *demandMeter) discountExcessCost(elapsed time.Duration, isQueueing bool) {
	switch {
	case d.excessCost <= 0:
	case isQueueing:
		d.excessCost -= min((maxSteadyGrowth-1)*d.usualCostRate*elapsed.Seconds(), d.excessCost)
	default:
		d.excessCost *= computeDecay(elapsed, delayTimeConstant)
	}
}

// isExcessQueueing reports whether most of a queue of delaySeconds is excessCost. The backlog of a pause consists of the usual work instead.
func (d *demandMeter) isExcessQueueing(delaySeconds float64) bool {
	return d.excessCost > delaySeconds*d.usualCostRate
}

// computeBacklogDelay returns, by Little's law, the seconds that the outstanding requests beyond minSampleCount will take.
func (d *demandMeter) computeBacklogDelay() float64 {
	backlogCalls := max(d.outstandingCalls-minSampleCount*d.recent.calls/max(d.recent.requests, 1), 0)
	return backlogCalls / max(d.completedCalls, 1) * rateTimeConstant.Seconds()
}

// isPartlyRefused reports whether the recent actions were admitted under levels, which may be those of another server.
func (d *demandMeter) isPartlyRefused() bool {
	return d.recent.offeredStarts > significantRatio*d.recent.starts
}

func (d *demandMeter) isRateElevated() bool {
	return d.arrivalRate > significantRatio*d.usualArrivalRate
}

// hasRisen reports whether the actions or their cost have exceeded the range of a steady load over rateTimeConstant.
func (d *demandMeter) hasRisen() bool {
	steadySeconds := maxSteadyGrowth * rateTimeConstant.Seconds()
	return d.admitted.offeredStarts > steadySeconds*d.usualArrivalRate || d.admitted.offeredCost > steadySeconds*d.usualCostRate
}

// isSurging reports whether clearly more actions have been offered lately than usual.
func (d *demandMeter) isSurging() bool {
	usualCount := d.usualArrivalRate * usualTimeConstant.Seconds()
	return d.isRateElevated() && d.excessArrivals > max(d.usualArrivalRate*rateTimeConstant.Seconds(), math.Sqrt(minSampleCount*usualCount/2), minSampleCount)
}

// isBursting reports whether a surge exceeds the throughput, or has tripled the arrivals. It compares sums over
// rateTimeConstant, because the backlog of a short pause makes a moderate rise of the load look the same for a moment.
func (d *demandMeter) isBursting() bool {
	arrivalRate := d.admitted.offeredStarts / rateTimeConstant.Seconds()
	return d.isSurging() && arrivalRate > significantRatio*min(d.throughput/d.actionCost, 2*d.usualArrivalRate)
}

// followPeak returns sample, plus decay times the excess of previous over it.
func followPeak(previous, sample, decay float64) float64 {
	return sample + max(previous-sample, 0)*decay
}

// computeDecay returns the factor by which a sum with timeConstant shrinks in elapsed.
func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}
