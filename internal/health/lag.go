package health

import (
	"math"
	"time"
)

const (
	// lagWindow smooths the signals of a lag. A lagging node releases leaderships once in each.
	lagWindow = 500 * time.Millisecond
	// keptPerStep is the fraction of its leaderships that a lagging node keeps at each step.
	keptPerStep = 0.75
	// maxStepCount is the step that releases all that remain.
	maxStepCount = 8
	// lagHysteresis divides the delay that is an outlier once a node lags. It would otherwise stay just below that delay.
	lagHysteresis = 3
	// maxThroughputRatio is how much more than its peers a node may serve and still count as slower, not as busier.
	maxThroughputRatio = 1.5
)

// lagDetector finds that requests wait for this node's CPU, and not for its peers', although it has no more work than they do
// and no more than usual. Another program or the hypervisor then takes the CPU. See journal/lagging-nodes.md.
type lagDetector struct {
	// outlierFraction is the part of recent time for which the queue delay was an outlier.
	outlierFraction float64
	episode         eviction
}

// observeLag sets Status.ReleasedFraction, which rises while the lag lasts and returns to 0 after a probation.
func (m *Monitor) observeLag(now time.Duration, sample Sample, peers []Peer) {
	interval, lag := m.config.TickInterval, &m.lag
	m.status.QueueDelay = time.Duration(updateMean(float64(m.status.QueueDelay), float64(sample.QueueDelay), interval, lagWindow))
	m.status.Throughput = updateMean(m.status.Throughput, sample.Throughput, interval, lagWindow)
	m.status.IsDemandSteady = sample.IsDemandSteady
	m.status.ArePeersSteady = holdsForMost(peers, func(peer Status) bool { return peer.IsDemandSteady })
	outlierSample, delay := 0.0, sample.QueueDelay
	if lag.episode.condition != Healthy {
		delay *= lagHysteresis
	}
	if sample.IsDemandSteady && holdsForMost(peers, func(peer Status) bool {
		return isOutlier(delay, peer.QueueDelay) && m.status.Throughput < maxThroughputRatio*peer.Throughput && !peer.IsOverloaded
	}) {
		outlierSample = 1
	}
	lag.outlierFraction = updateMean(lag.outlierFraction, outlierSample, interval, lagWindow)

	observed := observation{isWell: true}
	if outlierSample == 1 && 2*lag.outlierFraction >= 1 {
		observed = observation{fault: Slow}
	}
	lag.episode.updateCondition(now, interval, lagWindow/2, observed)
	m.status.ReleasedFraction = 0
	if lag.episode.condition != Healthy {
		stepCount := (lag.episode.faultTime + lagWindow/2) / lagWindow
		m.status.ReleasedFraction = 1
		if stepCount < maxStepCount {
			m.status.ReleasedFraction -= math.Pow(keptPerStep, float64(stepCount))
		}
	}
}

// IsReleased reports whether a node with status should give a shard to a voter that AcceptsRelease. Consecutive shard IDs are spread
// evenly. The metadata shard and shard 1, whose leader serves the invalidation log, concern every action and go first.
func IsReleased(status Status, shardID uint64) bool {
	_, rank := math.Modf(float64(max(shardID, 1)-1) * math.Phi)
	return rank < status.ReleasedFraction
}

// AcceptsRelease reports whether a healthy voter can take over a shard of a lagging node.
func AcceptsRelease(successor Status) bool {
	return successor.ReleasedFraction == 0 && successor.hasCapacity()
}
