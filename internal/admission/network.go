package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// A saturated link queues packets where no server sees them, while the server itself looks idle. The
// sign is that the median of its round trips to the next hop has grown, which a minority of slow peers
// cannot cause. A longer route has the same sign and does not yield to shedding, so this signal never
// holds usage below minNetworkUsageRatio of the healthy usage, and the baseline follows it in the end.
const (
	// The growth of the round trip that corresponds to TargetDelay and to EntryDelay.
	networkTargetDelay = 15 * time.Millisecond
	networkEntryDelay  = 50 * time.Millisecond
	// roundTripInterval is the period of one sample. Two samples in a row must be high, so that the
	// responses that waited out a pause do not count.
	roundTripInterval = 50 * time.Millisecond
	// minRoundTripCount extends an interval whose few calls may all have gone to distant peers.
	minRoundTripCount = 8
	// The baseline is the lowest sample of the last one or two baselinePeriods.
	baselinePeriod       = 10 * time.Second
	minNetworkUsageRatio = 0.7

	// The histogram has 8 buckets per doubling, from minRoundTrip to 16 s. firstBucket is that of the float 1.
	minRoundTrip = time.Millisecond
	bucketCount  = 8 * 14
	bucketShift  = 23 - 3
	firstBucket  = 127 << 3

	noRoundTrip = time.Duration(math.MaxInt64)
)

// networkQueue estimates the delay in the queues of a server's own link.
type networkQueue struct {
	// buckets is the histogram of the current interval. It alone is written without the controller's mutex.
	buckets        [bucketCount]atomic.Uint32
	intervalStart  time.Time
	sampledAt      time.Time
	previousSample time.Duration
	periodStart    time.Time
	// baselines has the minimum of the current and of the previous period.
	baselines [2]time.Duration
	delay     time.Duration
}

// ObserveRoundTrip records how long a call to the next hop spent outside that server.
func (c *Controller) ObserveRoundTrip(roundTrip time.Duration) {
	// The leading bits of a float are a piecewise linear logarithm.
	bits := math.Float32bits(float32(max(roundTrip, minRoundTrip)) / float32(minRoundTrip))
	c.network.buckets[min(bits>>bucketShift-firstBucket, bucketCount-1)].Add(1)
}

// takeMedian returns the lower median and empties the histogram, or returns 0 if that has too few round trips.
func (q *networkQueue) takeMedian() (median time.Duration) {
	totalCount := 0
	for index := range q.buckets {
		totalCount += int(q.buckets[index].Load())
	}
	if totalCount < minRoundTripCount {
		return 0
	}
	remainingCount := (totalCount + 1) / 2
	for index := range q.buckets {
		if remainingCount -= int(q.buckets[index].Swap(0)); remainingCount <= 0 && median == 0 {
			median = time.Duration(math.Float32frombits(uint32(index+firstBucket)<<bucketShift) * float32(minRoundTrip))
		}
	}
	return median
}

func (q *networkQueue) closeInterval(now time.Time, isOverloaded bool) {
	if now.Sub(q.intervalStart) < roundTripInterval {
		return
	}
	q.intervalStart = now
	if now.Sub(q.sampledAt) > estimateLifetime {
		q.delay, q.previousSample = 0, 0
	}
	sample := q.takeMedian()
	if sample == 0 {
		return
	}
	if age := now.Sub(q.periodStart); age >= 2*baselinePeriod {
		q.periodStart, q.baselines = now, [2]time.Duration{noRoundTrip, noRoundTrip}
	} else if age >= baselinePeriod {
		baseline := q.baselines[0]
		if isOverloaded && baseline-q.baselines[1] < networkEntryDelay {
			// Shedding holds the queue at its target, which must not become part of the baseline.
			baseline = min(baseline, q.baselines[1])
		}
		q.periodStart, q.baselines = now, [2]time.Duration{noRoundTrip, baseline}
	}
	q.baselines[0] = min(q.baselines[0], sample)
	q.delay = max(min(sample, q.previousSample)-min(q.baselines[0], q.baselines[1]), 0)
	q.previousSample, q.sampledAt = sample, now
}

func (q *networkQueue) isCongested() bool { return q.delay > networkTargetDelay }

// computeError returns the delay on the scale of the detector's error, or -Inf if it is no reason to shed.
func (q *networkQueue) computeError(d *detector, usage float64, outstandingCalls int64) float64 {
	if q.delay < networkTargetDelay/2 || usage < minNetworkUsageRatio*d.healthyUsage || float64(outstandingCalls) < d.minQueuedCalls {
		return math.Inf(-1)
	}
	// Beyond the entry threshold the scale is the detector's own, so that a long delay does not overshoot.
	if q.delay > networkEntryDelay {
		return d.entryError + math.Log(float64(q.delay)/float64(networkEntryDelay))
	}
	return d.entryError * math.Log(float64(q.delay)/float64(networkTargetDelay)) / math.Log(float64(networkEntryDelay)/float64(networkTargetDelay))
}
