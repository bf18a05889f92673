package admission

import (
	"math"
	"time"
)

// Resource is a part of a server at which requests spend time.
type Resource int

const (
	// Queue is the wait for a server's CPU.
	Queue Resource = iota
	// Link is the part of a gateway's round trip to a storage node that is spent outside that node.
	Link
	// Reads is the whole time that a storage node holds a request without a log entry.
	Reads
	// Writes is the same for a request with one.
	Writes
	// Downstream is that time as a gateway sees it. It causes no shedding, because the storage node judges it.
	Downstream
	resourceCount
)

const (
	// delayTimeConstant smooths the delay.
	delayTimeConstant = 25 * time.Millisecond
	// deviationTolerance is how many mean deviations of the usual delay a burst may add for the other flows.
	deviationTolerance = 4
	// excuseTimeConstant is how slowly a server forgets a delay that it could not lower.
	excuseTimeConstant = 30 * time.Second
	// maxConstantVariation is the largest standard deviation of a constant delay, as a fraction of its mean.
	maxConstantVariation = 0.125
)

// decayingMean is a mean whose samples lose weight with age.
type decayingMean struct{ sum, count float64 }

func (m *decayingMean) add(sum, count float64) { m.sum, m.count = m.sum+sum, m.count+count }

func (m *decayingMean) applyDecay(factor float64) { m.sum, m.count = m.sum*factor, m.count*factor }

// get tends to 0 once the samples have decayed.
func (m *decayingMean) get() float64 { return m.sum / (m.count + 1.0/minSampleCount) }

// laggingMean is a decayingMean of a decayingMean. The two stages keep the start of a burst out of it.
type laggingMean struct{ first, second decayingMean }

// addSamples decays both stages by factor, and adds count samples with the given sum.
func (m *laggingMean) addSamples(factor, sum, count float64) {
	m.first.applyDecay(factor)
	m.first.add(sum, count)
	m.second.applyDecay(factor)
	m.second.add(m.first.sum*(1-factor), m.first.count*(1-factor))
}

func (m *laggingMean) get() float64 { return m.second.get() }

// delayMeter measures one resource, in seconds. The mean is arithmetic, because the delays of a saturated
// Go process are bimodal and an action waits for the sum of its stages.
type delayMeter struct {
	// recent decays with delayTimeConstant. current forgets as soon as minSampleCount newer samples have arrived.
	window, recent, current decayingMean
	// usual is the delay of the healthy server, and usualDeviation its mean absolute deviation.
	usual, usualDeviation laggingMean
	// windowDeviation is the sum of the window's deviations from usual.
	windowDeviation float64
	// excused is a delay that shedding has recently failed to lower. Every target lies above it.
	excused float64
	// completions is a decaying count of the samples, and peakCompletions its peak within an overload.
	completions, peakCompletions float64
	independentFor               time.Duration
	// standingFor is how long the delay has been above the limit, and standingPeak its peak in the first rateTimeConstant.
	standingFor  time.Duration
	standingPeak float64
	// standingDelay and standingSquare average the delay and its square from then on.
	standingDelay, standingSquare decayingMean
}

// hasLongQueue reports whether, by Little's law, enough requests wait for their number to explain the delay.
// Otherwise it comes from outside, such as from a busy machine or a slow disk, and shedding would not lower it.
func (d *delayMeter) hasLongQueue() bool {
	return d.computeQueueLength() >= minSampleCount
}

// computeQueueLength returns the mean number of waiting requests.
func (d *delayMeter) computeQueueLength() float64 { return d.recent.sum / delayTimeConstant.Seconds() }

func (d *delayMeter) addSample(delay float64) {
	d.window.add(delay, 1)
	d.windowDeviation += math.Abs(delay - d.usual.get())
}

// computeTolerance returns an added delay that about doubles the usual tail latency. A delay that varies hides more than a constant one.
func (d *delayMeter) computeTolerance() float64 {
	return d.usual.get()/2 + deviationTolerance*min(d.usualDeviation.get(), d.usual.get())
}

// getRecentDelay includes the open window.
func (d *delayMeter) getRecentDelay() time.Duration {
	mean := d.recent
	mean.add(d.window.sum, d.window.count)
	return time.Duration(mean.get() * float64(time.Second))
}

func (d *delayMeter) closeWindow(elapsed time.Duration) {
	d.recent.applyDecay(computeDecay(elapsed, delayTimeConstant))
	d.recent.add(d.window.sum, d.window.count)
	d.current.applyDecay(computeDecay(elapsed, delayTimeConstant) * math.Exp(-d.window.count/minSampleCount))
	d.current.add(d.window.sum, d.window.count)
	d.window, d.windowDeviation = decayingMean{}, 0
}

// learnUsualDelay takes a window of a healthy server. It bounds what it learns, so that a server with a little too
// much load does not get used to its queue.
func (d *delayMeter) learnUsualDelay(elapsed time.Duration, isSurging bool, baseLimit float64) {
	maxDelay, isAboveLimit := baseLimit/2, d.recent.get() > baseLimit
	switch {
	case d.window.count == 0:
		return
	case isAboveLimit && !d.hasLongQueue():
		maxDelay = 2 * baseLimit
	case isSurging || d.standingFor > 0 && d.standingFor < 2*rateTimeConstant:
		return
	case isAboveLimit:
		maxDelay = baseLimit
	}
	factor := computeDecay(2*elapsed, usualTimeConstant)
	maxSum := max(maxDelay, d.usual.get(), d.excused) * d.window.count
	d.usual.addSamples(factor, min(d.window.sum, maxSum), d.window.count)
	d.usualDeviation.addSamples(factor, min(d.windowDeviation, maxSum), d.window.count)
}

// raiseBaselineDelay takes every window. A server with a backlog stays busy. If shedding has cut its completions to a third
// and the delay is still too long, that delay does not come from the load, and it returns true.
func (d *delayMeter) raiseBaselineDelay(elapsed time.Duration, isOverloaded, persistsWithoutLoad bool) (isExcused bool) {
	d.completions = d.completions*computeDecay(elapsed, rateTimeConstant) + d.window.count
	if !isOverloaded {
		// The overload may begin with a loss of capacity, which the slower count does not show yet.
		d.completions = min(d.completions, d.recent.count*float64(rateTimeConstant/delayTimeConstant))
	}
	if !isOverloaded || d.completions > d.peakCompletions {
		d.peakCompletions = d.completions
	}
	if d.independentFor += min(elapsed, delayTimeConstant); !persistsWithoutLoad || d.completions > d.peakCompletions/3 {
		d.independentFor = 0
	}
	// The last requests of a backlog look the same for a moment.
	if isExcused = d.independentFor > rateTimeConstant; isExcused {
		// If the server has lost capacity instead, a lower peak keeps the target from rising again and again.
		d.excused, d.peakCompletions = max(d.excused, d.recent.get()), d.peakCompletions/2
	}
	d.excused *= computeDecay(elapsed, excuseTimeConstant)
	return isExcused
}

// isStanding reports whether a delay above limit keeps growing, or lasts for maxStandingTime. The backlog of a pause is gone by then.
// A slower disk or route looks like a full server, and only shedding tells them apart; see raiseBaselineDelay.
func (d *delayMeter) isStanding(elapsed, maxStandingTime time.Duration, limit float64) bool {
	delay := d.recent.get()
	if delay <= limit || !d.hasLongQueue() {
		// A slow server answers in batches, so a short interruption does not end a standing queue.
		if d.standingFor -= 2 * min(elapsed, delayTimeConstant); d.standingFor <= 0 {
			d.standingFor, d.standingPeak = 0, 0
		}
		return false
	}
	if d.standingFor <= rateTimeConstant {
		d.standingPeak, d.standingDelay, d.standingSquare = max(d.standingPeak, delay), decayingMean{}, decayingMean{}
	} else {
		d.standingDelay.add(delay, 1)
		d.standingSquare.add(delay*delay, 1)
	}
	d.standingFor += min(elapsed, delayTimeConstant)
	return delay > significantRatio*d.standingPeak || d.standingFor > maxStandingTime
}

// isConstant reports whether the standing delay has stayed near its mean for half of usualTimeConstant. The queue
// of a server at its capacity follows the random arrivals instead.
func (d *delayMeter) isConstant() bool {
	mean := d.standingDelay.get()
	variance := d.standingSquare.get() - mean*mean
	// A queue wanders by the same amount whatever its length, so a long one would look constant relative to its mean.
	maxDeviation := maxConstantVariation * min(mean, maxLimitRatio*minDelayLimit.Seconds())
	return d.standingFor > usualTimeConstant/2 && variance <= maxDeviation*maxDeviation
}
