package health

import "time"

const (
	// outlierFactor is the ratio from which a delay is a fault of one node, and not the common load.
	outlierFactor = 8
	// shortDelay is the longest wait for an fsync, a worker or a peer that is never a symptom.
	shortDelay = 10 * time.Millisecond
	// longDelay is the shortest wait that is a symptom even if it occurs once.
	longDelay = 100 * time.Millisecond
	// signalWindow is how long an observation counts. Symptoms come in bursts, and end as soon as the
	// node sheds load, so one sample says little.
	signalWindow = 2 * time.Second
)

// isOutlier reports whether delay is a symptom where other nodes have referenceDelay.
func isOutlier(delay, referenceDelay time.Duration) bool {
	return delay > max(shortDelay, outlierFactor*referenceDelay)
}

// ScaleTimeout returns the wait after which an operation that takes typicalDelay counts as failed, from
// minTimeout to outlierFactor times that. It is longest under load, which an election would add to.
func ScaleTimeout(minTimeout, typicalDelay time.Duration, isLoaded bool) time.Duration {
	if isLoaded {
		typicalDelay = minTimeout
	}
	return max(outlierFactor*min(typicalDelay, minTimeout), minTimeout)
}

// UpdatePeak returns a decaying maximum after one more sample, which follows the last one by interval.
func UpdatePeak(peak, sample, interval time.Duration) time.Duration {
	return max(sample, time.Duration(updateMean(float64(peak), 0, interval, signalWindow)))
}

// updateMean returns an exponentially weighted mean over window, after a sample that covers interval.
func updateMean(mean, sample float64, interval, window time.Duration) float64 {
	return mean + (sample-mean)*min(float64(interval)/float64(window), 1)
}

// A latch holds a symptom for a while after it was last observed.
type latch struct{ clearsAt time.Duration }

func (l *latch) update(now time.Duration, isObserved bool, holdTime time.Duration) (isSet bool) {
	if isObserved {
		l.clearsAt = now + holdTime
	}
	return now < l.clearsAt
}
