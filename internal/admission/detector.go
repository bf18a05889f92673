package admission

import (
	"math"
	"time"
)

const (
	// windowLength is the period of the control loop.
	windowLength = 10 * time.Millisecond
	// delaySmoothing is the time constant of the delay signal.
	delaySmoothing = 15 * time.Millisecond
	// backlogDecay is how much, per interval, the delay of a pause stops masking a standing queue.
	backlogDecay          = 0.3
	healthyUsageSmoothing = 2 * time.Second
	// shortQueueExponent discounts the delay of a queue below MinQueuedCalls: by 16 at a quarter of it.
	shortQueueExponent = 2
	// minDelayRatio bounds the logarithm of an empty queue.
	minDelayRatio = 1.0 / 16
	// writeDelayDiscount scales a write's wait for its proposal, which includes one round of
	// replication even at low load.
	writeDelayDiscount = 10
)

// delayMean accumulates the delays of one window. The mean is arithmetic, because the delays of a
// saturated Go process are bimodal and an action waits for the sum of its stages.
type delayMean struct {
	sum   time.Duration
	count int
}

func (m *delayMean) addSample(delay time.Duration) { m.sum, m.count = m.sum+delay, m.count+1 }

// takeError returns the logarithm of the mean over target, or -Inf if there was no sample. It starts
// the next window.
func (m *delayMean) takeError(target time.Duration) float64 {
	taken := *m
	if *m = (delayMean{}); taken.count == 0 {
		return math.Inf(-1)
	}
	return math.Log(max(float64(taken.sum)/float64(taken.count)/float64(target), minDelayRatio))
}

// detector turns queue delays into the error of the control loop and decides when shedding may
// start. Its target is fixed, so there is no baseline that could drift.
type detector struct {
	targetDelay    time.Duration
	interval       time.Duration
	minQueuedCalls float64
	// entryError is Config.EntryDelay on the scale of delayError.
	entryError float64

	windowStart               time.Time
	requests, workers, writes delayMean
	completedCalls            int
	writeError                float64
	writeErrorAt              time.Time
	backlogAt                 time.Time
	// delayError is the smoothed logarithm of the delay over the target.
	delayError float64
	// standingSince is when the delay rose above the entry threshold, or zero. standingError is the
	// error at that time.
	standingSince time.Time
	standingError float64
	overloaded    bool
	// healthyUsage is the server's smoothed usage before the overload. It only ever lowers levels.
	healthyUsage float64

	averageDelay   time.Duration
	lastDelayAt    time.Time
	minServiceTime time.Duration
	minServiceAt   time.Time
}

func newDetector(config Config) detector {
	return detector{
		targetDelay: config.TargetDelay, interval: config.Interval, minQueuedCalls: float64(config.MinQueuedCalls),
		entryError: math.Log(float64(config.EntryDelay) / float64(config.TargetDelay)), delayError: math.Log(minDelayRatio),
	}
}

func (d *detector) observeDelay(now time.Time, delay time.Duration) {
	d.requests.addSample(delay)
	average := d.getAverageDelay(now)
	d.averageDelay, d.lastDelayAt = average+(delay-average)/8, now
}

func (d *detector) getAverageDelay(now time.Time) time.Duration {
	age := min(max(now.Sub(d.lastDelayAt), 0), estimateLifetime)
	return time.Duration(float64(d.averageDelay) * (1 - float64(age)/float64(estimateLifetime)))
}

func (d *detector) observeCompletion(now time.Time, calls int, serviceTime time.Duration) {
	d.completedCalls += calls
	if serviceTime <= d.minServiceTime || now.Sub(d.minServiceAt) > estimateLifetime {
		d.minServiceTime, d.minServiceAt = serviceTime, now
	}
}

func (d *detector) getStandingDelay() time.Duration {
	return time.Duration(float64(d.targetDelay) * math.Exp(d.delayError))
}

// estimateLatency returns a lower bound, so that a request that could finish is not refused.
func (d *detector) estimateLatency() time.Duration {
	if d.windowStart.Sub(d.minServiceAt) > estimateLifetime {
		return d.getStandingDelay()
	}
	return d.getStandingDelay() + d.minServiceTime
}

// closeWindow updates delayError, and sets overloaded if a queue stands. The caller clears it.
func (d *detector) closeWindow(now time.Time, outstandingCalls int64, networkError float64) {
	elapsed := now.Sub(d.windowStart)
	throughput := float64(d.completedCalls) / elapsed.Seconds()
	// A long write queue is dequeued in large, infrequent proposals, so its last sample stands for a while.
	if d.writes.count > 0 {
		d.writeError, d.writeErrorAt = d.writes.takeError(d.targetDelay), now
	}
	windowError := max(d.requests.takeError(d.targetDelay), d.workers.takeError(d.targetDelay), networkError)
	if now.Sub(d.writeErrorAt) < d.interval {
		windowError = max(windowError, d.writeError)
	}
	d.windowStart, d.completedCalls = now, 0
	if math.IsInf(windowError, -1) && outstandingCalls > 0 && now.Sub(d.lastDelayAt) < d.interval {
		return // A short window may see no dequeue although the queue is long.
	}
	// Calls that wait in socket buffers are not outstanding yet; Little's law gives their count.
	queuedCalls := max(float64(outstandingCalls), throughput*d.targetDelay.Seconds()*math.Exp(windowError))
	windowError = max(windowError+shortQueueExponent*math.Log(min(queuedCalls/d.minQueuedCalls, 1)), math.Log(minDelayRatio))
	if now.Sub(d.backlogAt) < d.interval {
		windowError = max(windowError, d.entryError/2)
	}
	if elapsed >= estimateLifetime {
		d.delayError, d.standingSince = math.Log(minDelayRatio), time.Time{}
		return
	}
	d.delayError = updateAverage(d.delayError, windowError, elapsed, delaySmoothing)

	switch isDue := now.Sub(d.standingSince) >= d.interval; {
	case max(windowError, d.delayError) < d.entryError:
		d.standingSince = time.Time{}
	case d.standingSince.IsZero():
		d.standingSince, d.standingError = now, windowError
	case isDue && windowError < d.standingError:
		// A backlog that shrinks without shedding, as after a pause, is not overload.
		d.standingSince, d.standingError = now, max(windowError, d.standingError-backlogDecay)
	case isDue:
		d.overloaded = true
	}
}

func (d *detector) recordHealthyUsage(usage float64, elapsed time.Duration) {
	d.healthyUsage = updateAverage(d.healthyUsage, usage, elapsed, healthyUsageSmoothing)
}

// updateAverage returns the moving average after a sample that covers elapsed.
func updateAverage(average, sample float64, elapsed, timeConstant time.Duration) float64 {
	return average + (sample-average)*float64(elapsed)/float64(elapsed+timeConstant)
}
