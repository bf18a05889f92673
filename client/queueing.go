package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minQueueingDelay is the resolution of a timer in an idle process. Less is no sign of load.
	minQueueingDelay = time.Millisecond
	// minLatencyLifetime lets the estimate follow a route that has become slower.
	minLatencyLifetime = time.Minute
)

// queueingEstimator measures how long frames of reads wait in queues, as TCP Vegas does: their recent
// mean latency less the lowest. It is safe for concurrent use.
type queueingEstimator struct {
	// delay and meanLatency change under mutex.
	delay, meanLatency atomic.Int64

	mutex        sync.Mutex
	minLatency   time.Duration
	minSampledAt time.Time
}

// addSample drops a sample rather than wait for another.
func (q *queueingEstimator) addSample(now time.Time, latency time.Duration) {
	if !q.mutex.TryLock() {
		return
	}
	defer q.mutex.Unlock()
	if latency <= q.minLatency || now.Sub(q.minSampledAt) > minLatencyLifetime {
		q.minLatency, q.minSampledAt = latency, now
	}
	// The cap keeps one frame that waited for an election from counting as load.
	meanLatency := q.getMeanLatency()
	meanLatency += (min(latency, 2*meanLatency+minQueueingDelay) - meanLatency) / 8
	q.meanLatency.Store(int64(meanLatency))
	q.delay.Store(int64(meanLatency - q.minLatency))
}

func (q *queueingEstimator) getMeanLatency() time.Duration {
	return time.Duration(q.meanLatency.Load())
}

// computeHoldLimit returns how long a call may wait for a fuller frame. It is 0 at low load.
func (q *queueingEstimator) computeHoldLimit() time.Duration {
	if delay := time.Duration(q.delay.Load()); delay >= minQueueingDelay {
		return 2 * delay
	}
	return 0
}
