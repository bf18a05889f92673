package admission

import (
	"cmp"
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
	// Downstream is that time as a gateway sees it. It has no target, because the storage node judges it.
	Downstream
	resourceCount
)

const (
	// delayTimeConstant smooths the delay.
	delayTimeConstant = 25 * time.Millisecond
	// minDelayLimit is the lowest delay that is an overload by itself. Longer timeouts raise it to their timeoutFraction.
	minDelayLimit   = 25 * time.Millisecond
	timeoutFraction = 1.0 / 64
	// protectedSlowdown is how much of the usual latency a burst may add to that of the other flows.
	protectedSlowdown = 0.5
	// holdSlowdown is the same for the admitted actions of any other overload, and minHoldDelay its lower bound.
	holdSlowdown = 3
	minHoldDelay = minDelayLimit / 4
	// maxLimitRatio times the limit is the longest delay at which actions can still meet their deadlines.
	maxLimitRatio = 4
	// excuseTimeConstant is how slowly a server forgets a delay that it could not lower.
	excuseTimeConstant = 30 * time.Second
	// standingTime is how long a delay above the limit is watched, unless a surge explains it.
	standingTime = 250 * time.Millisecond
	// significantRatio is how much a delay, a rate or a demand must exceed another to be more than noise.
	significantRatio = 1.5
)

// decayingMean is a mean whose samples lose weight with age.
type decayingMean struct{ sum, count float64 }

func (m *decayingMean) add(sum, count float64) { m.sum, m.count = m.sum+sum, m.count+count }

func (m *decayingMean) decay(factor float64) { m.sum, m.count = m.sum*factor, m.count*factor }

// get tends to 0 once the samples have decayed.
func (m *decayingMean) get() float64 { return m.sum / (m.count + 1.0/minSampleCount) }

// delayMeter measures one resource, in seconds. The mean is arithmetic, because the delays of a saturated
// Go process are bimodal and an action waits for the sum of its stages.
type delayMeter struct {
	window, recent decayingMean
	// usual follows healthy, which follows the windows. Two stages keep the start of a burst out of it.
	healthy, usual decayingMean
	// excused is a delay that shedding has recently failed to lower. Every target lies above it.
	excused float64
	// completions is a decaying count of the samples, and peakCompletions its peak within an overload.
	completions, peakCompletions float64
	independentFor               time.Duration
	// standingFor is how long the delay has been above the limit, and standingPeak its peak in the first standingTime.
	standingFor  time.Duration
	standingPeak float64
}

// targets are the delays that one resource is compared with, from the strictest on.
type targets struct {
	// protected applies while steady flows share the server with a burst, and hold during any other overload.
	protected, hold float64
	// harmful is the delay from which a surge is shed for the sake of steady flows. It lies above that of a full server.
	harmful float64
	// limit is the longest delay of a healthy server.
	limit float64
}

// computeTargets takes the usual latency of a whole request, of which the resource may be a small part.
func (d *delayMeter) computeTargets(baseLimit, usualLatency, stageCount float64) targets {
	usual, excused := d.usual.get(), 2*min(d.excused, maxLimitRatio*baseLimit)
	usualLatency = max(usualLatency, usual)
	// An action waits once per stage, so a shorter one can afford a longer queue, which keeps the server busy.
	minHold := min(max(2*minDelayLimit.Seconds()/stageCount, minHoldDelay.Seconds()), minDelayLimit.Seconds())
	harmful := max(usual+min(holdSlowdown*usualLatency, baseLimit), excused)
	hold := max(minHold, harmful)
	protected := cmp.Or(max(usual+protectedSlowdown*usualLatency, excused), hold)
	return targets{protected: min(protected, hold), hold: hold, harmful: harmful, limit: max(baseLimit, hold)}
}

// interpolate returns the limit at strictness 0. At strictness 1 it returns hold or protected, as protection is 0 or 1.
func (t targets) interpolate(protection, strictness float64) float64 {
	strictest := t.hold * math.Pow(t.protected/t.hold, protection)
	return t.limit * math.Pow(strictest/t.limit, strictness)
}

// hasLongQueue reports whether, by Little's law, enough requests wait for their number to explain the delay.
// Otherwise it comes from outside, such as from a busy machine or a slow disk, and shedding would not lower it.
func (d *delayMeter) hasLongQueue() bool {
	return d.recent.sum/delayTimeConstant.Seconds() >= minSampleCount
}

func (d *delayMeter) closeWindow(elapsed time.Duration) {
	d.recent.decay(computeDecay(elapsed, delayTimeConstant))
	d.recent.add(d.window.sum, d.window.count)
	d.window = decayingMean{}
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
	case isSurging || d.standingFor > 0 && d.standingFor < 2*standingTime:
		return
	case isAboveLimit:
		maxDelay = baseLimit
	}
	factor := computeDecay(2*elapsed, usualTimeConstant)
	d.healthy.decay(factor)
	d.healthy.add(min(d.window.sum, max(maxDelay, d.usual.get(), d.excused)*d.window.count), d.window.count)
	d.usual.decay(factor)
	d.usual.add(d.healthy.sum*(1-factor), d.healthy.count*(1-factor))
}

// excuseDelay takes every window. A server with a backlog stays busy. If shedding has cut its completions to a third
// and the delay is still too long, that delay does not come from the load, and it returns true.
func (d *delayMeter) excuseDelay(elapsed time.Duration, isOverloaded, isAboveTarget bool) (isExcused bool) {
	d.completions = d.completions*computeDecay(elapsed, demandTimeConstant) + d.window.count
	if !isOverloaded {
		// The overload may begin with a loss of capacity, which the slower count does not show yet.
		d.completions = min(d.completions, d.recent.count*float64(demandTimeConstant/delayTimeConstant))
	}
	if !isOverloaded || d.completions > d.peakCompletions {
		d.peakCompletions = d.completions
	}
	if d.independentFor += min(elapsed, delayTimeConstant); !isAboveTarget || d.completions > d.peakCompletions/3 {
		d.independentFor = 0
	}
	// The last requests of a backlog look the same for a moment.
	if isExcused = d.independentFor > demandTimeConstant; isExcused {
		// If the server has lost capacity instead, a lower peak keeps the target from rising again and again.
		d.excused, d.peakCompletions = max(d.excused, d.recent.get()), d.peakCompletions/2
	}
	d.excused *= computeDecay(elapsed, excuseTimeConstant)
	return isExcused
}

// isStanding reports whether a delay above limit keeps growing, or lasts. The backlog of a pause is gone by then.
// A slower disk or route looks like a full server, and only shedding tells them apart; see excuseDelay.
func (d *delayMeter) isStanding(elapsed time.Duration, limit float64) bool {
	delay := d.recent.get()
	if delay <= limit || !d.hasLongQueue() {
		d.standingFor, d.standingPeak = 0, 0
		return false
	}
	if d.standingFor <= standingTime {
		d.standingPeak = max(d.standingPeak, delay)
	}
	d.standingFor += min(elapsed, delayTimeConstant)
	return delay > significantRatio*d.standingPeak || d.standingFor > usualTimeConstant
}
