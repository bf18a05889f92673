package snapshot

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/health"
)

const (
	// The minimum rate keeps a repair going under any foreground load. It is a fraction of a low maximum.
	maxYieldBytesPerSecond, yieldDivisor = 16 << 20, 8
	// rateGrowth is the factor per latencyWindow after a repair's first congestion. It doubles the rate in 3 s.
	rateGrowth = 1.125
	// bytesPerIdleCPU bounds the outgoing rate beside foreground traffic, in bytes per second. That takes about a third
	// of the CPU. The mean latency shows a lack of CPU only after the tail has doubled (journal/repair-speed.md).
	bytesPerIdleCPU = 96 << 20
	// incomingRateFactor lets a node receive from both other voters of its shards at their full rates.
	incomingRateFactor = 2
	// The rate stays within maxRateHeadroom times the recent throughput, or halving it would not slow the transfers.
	// throughputDecay is the factor per latencyWindow with which a peak of that throughput is forgotten.
	maxRateHeadroom, throughputDecay = 1.5, 0.9
	// congestionMemory is how long a node without foreground traffic raises its rate gradually after a congestion.
	congestionMemory = 10 * time.Second
	// A chunk holds chunkDuration of data at the current rate. Requests queue behind it for a CPU and for
	// the link, while a smaller one would leave the transfer waiting for round trips.
	chunkDuration                      = 8 * time.Millisecond
	minChunkBytes, maxChunkBytes       = 128 << 10, 1 << 20
	latencyWindow, latencyBaselineTime = 500 * time.Millisecond, 10 * time.Second
	minLatencySampleCount              = 16
	// On a slow link a chunk is smaller, so that its round trip takes about targetRoundTrip. A longer silence
	// would look like a dropped connection. The first chunk is small, because the link's rate is unknown.
	targetRoundTrip                    = time.Second
	firstChunkBytes, minLinkChunkBytes = 16 << 10, 4 << 10
	// transferMemory bridges the gaps between the snapshots of one repair.
	transferMemory = 3 * time.Second
	// A latency that lasts for settledWindowCount windows, while snapshots cost little, is the baseline at once.
	// The requests of a rebuilt node take many times as long once it leads shards.
	settledWindowCount = 4
	// maxLatencyRatio leaves a margin to the target of 1.5, because the tail grows faster than the mean.
	maxLatencyRatio = 1.25
)

// ratePacer sets the rate of a node's outgoing snapshots by multiplicative increase and
// decrease, so it finds the hardware's rate in a time that grows only with its logarithm (journal/repair-speed.md).
type ratePacer struct {
	maxRate rate.Limit
	// yieldLimiter replaces limiter for a chunk while either end is congested, and for the moves beside a repair.
	limiter, yieldLimiter *rate.Limiter
	// incomingLimiter delays the answers to incoming chunks, because a node can have many senders.
	// incomingYieldLimiter replaces it for the moves beside a repair.
	incomingLimiter, incomingYieldLimiter *rate.Limiter
	// windowBytes is what snapshots and restores have moved since the last updateRate.
	windowBytes atomic.Int64

	mutex          sync.Mutex
	decreasedAt    time.Time
	peakThroughput rate.Limit
	// cpuRate is what the idle CPUs allow. isSlowStart lasts from the start of a repair to its first congestion.
	cpuRate     rate.Limit
	isSlowStart bool
}

func newRatePacer(bytesPerSecond int) *ratePacer {
	maxRate, yieldLimiter := rate.Limit(bytesPerSecond), NewYieldLimiter(bytesPerSecond)
	return &ratePacer{
		maxRate: maxRate, limiter: rate.NewLimiter(maxRate, yieldLimiter.Burst()), yieldLimiter: yieldLimiter,
		incomingLimiter: rate.NewLimiter(rate.Inf, maxChunkBytes), incomingYieldLimiter: rate.NewLimiter(maxYieldBytesPerSecond, maxChunkBytes),
		cpuRate: rate.Inf,
	}
}

// observeIdleCPUs takes the mean number of CPUs that the process left idle in the last latencyWindow, and precedes updateRate.
func (p *ratePacer) observeIdleCPUs(idleCount float64, hasForeground bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cpuRate = rate.Inf
	if hasForeground {
		p.cpuRate = rate.Limit(max(idleCount*bytesPerIdleCPU, maxYieldBytesPerSecond))
	}
	p.incomingLimiter.SetLimit(min(incomingRateFactor*p.cpuRate, rate.Inf))
}

// updateRate runs once per latencyWindow. With foreground traffic, a repair starts at the minimum rate.
func (p *ratePacer) updateRate(now time.Time, isTransferring, hasForeground bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	throughput := rate.Limit(float64(p.windowBytes.Swap(0)) / latencyWindow.Seconds())
	p.peakThroughput = max(throughput, p.peakThroughput*throughputDecay)
	switch {
	case !hasForeground && now.Sub(p.decreasedAt) >= congestionMemory:
		p.setRateLocked(p.maxRate)
	case !isTransferring:
		p.isSlowStart = true
		p.setRateLocked(p.yieldLimiter.Limit())
	case p.isSlowStart:
		p.setRateLocked(p.peakThroughput * maxRateHeadroom)
	default:
		p.setRateLocked(min(p.limiter.Limit()*rateGrowth, p.peakThroughput*maxRateHeadroom))
	}
}

// decreaseRate halves the rate once for all the transfers that meet one period of congestion.
func (p *ratePacer) decreaseRate(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.decreasedAt) >= health.CongestionWindow {
		p.decreasedAt = now
		p.isSlowStart = false
		p.setRateLocked(p.limiter.Limit() / 2)
	}
}

func (p *ratePacer) setRateLocked(bytesPerSecond rate.Limit) {
	p.limiter.SetLimit(min(max(bytesPerSecond, p.yieldLimiter.Limit()), p.maxRate, p.cpuRate))
}

func (p *ratePacer) selectLimiter(isCongested bool) *rate.Limiter {
	if isCongested {
		return p.yieldLimiter
	}
	return p.limiter
}

func computeChunkBytes(limiter *rate.Limiter) int {
	return int(min(max(float64(limiter.Limit())*chunkDuration.Seconds(), minChunkBytes), maxChunkBytes))
}

// updateLinkChunkBytes returns the bound that follows linkChunkBytes after a message that took roundTrip, with chunkBytes in flight.
// A short message that is on time, such as the last part of a chunk, does not lower it.
func updateLinkChunkBytes(linkChunkBytes, chunkBytes int, roundTrip time.Duration) int {
	estimatedBytes := int(float64(chunkBytes) * float64(targetRoundTrip) / float64(max(roundTrip, targetRoundTrip/2)))
	if roundTrip <= targetRoundTrip {
		return max(estimatedBytes, linkChunkBytes)
	}
	return max(estimatedBytes, minLinkChunkBytes)
}

// latencyMonitor compares the mean duration of requests with its value while snapshots cost little. That
// covers every resource that a snapshot takes: CPU, disk, page cache and network, the peers' included.
type latencyMonitor struct {
	totalDuration, requestCount atomic.Int64

	// The other fields belong to the ticker.
	windowStart, uncongestedAt, transferringUntil time.Duration
	// windowCPUTime is the argument of SampleLatency at windowStart.
	windowCPUTime time.Duration
	// baseline is 0 before the first window with enough requests.
	baseline float64
	// previousMean is that of the last window with enough requests.
	previousMean float64
	// undisturbedMeans has the means of the latest windows, with 0 for one that snapshots may have delayed.
	undisturbedMeans [settledWindowCount]float64
}

func (m *latencyMonitor) observeRequest(duration time.Duration) {
	m.totalDuration.Add(int64(duration))
	m.requestCount.Add(1)
}

// closeWindow takes whether snapshots were absent or at their minimum rate. A higher latency then has
// another cause, such as the load of a lost node, and the baseline follows it.
func (m *latencyMonitor) closeWindow(isUndisturbed bool) (hasForeground, isElevated bool) {
	total, count := m.totalDuration.Swap(0), m.requestCount.Swap(0)
	if count < minLatencySampleCount {
		return false, false
	}
	mean := float64(total) / float64(count)
	copy(m.undisturbedMeans[1:], m.undisturbedMeans[:])
	if m.undisturbedMeans[0] = 0; isUndisturbed {
		m.undisturbedMeans[0] = mean
	}
	if m.baseline == 0 {
		m.baseline = mean
	} else if isUndisturbed || maxLatencyRatio*mean < m.baseline {
		// The bound keeps one stall, such as the failover before a repair, out of the baseline.
		m.baseline += (min(mean, 2*m.baseline) - m.baseline) * float64(latencyWindow) / float64(latencyBaselineTime)
	}
	m.baseline = max(m.baseline, slices.Min(m.undisturbedMeans[:]))
	// One slow window, as after a change of leader, would cost the transfers 4 s of their rate.
	isElevated = min(mean, m.previousMean) > maxLatencyRatio*m.baseline
	m.previousMean = mean
	return true, isElevated
}

// ObserveRequest takes the duration of a foreground request.
func (t *Transfers) ObserveRequest(duration time.Duration) { t.latency.observeRequest(duration) }

// SampleLatency runs once per tick, with the CPU time of the process divided by its CPU count. It reports whether snapshots
// or restores seem to delay requests, or compactions that limit the write rate.
func (t *Transfers) SampleLatency(now, cpuTime time.Duration) (isDelayed bool) {
	monitor := &t.latency
	if t.restores.hasLoaded.Swap(false) || t.isTransferring() {
		monitor.transferringUntil = now + transferMemory
	}
	if !t.host.IsCongested() {
		monitor.uncongestedAt = now
	}
	if now < monitor.windowStart+latencyWindow {
		return false
	}
	utilization := float64(cpuTime-monitor.windowCPUTime) / float64(now-monitor.windowStart)
	monitor.windowStart = now
	monitor.windowCPUTime = cpuTime
	isTransferring := now < monitor.transferringUntil
	hasForeground, isElevated := monitor.closeWindow(!isTransferring || now-monitor.uncongestedAt > health.CongestionWindow)
	t.pacer.observeIdleCPUs((1-utilization)*float64(t.config.CPUCount), hasForeground)
	t.pacer.updateRate(time.Now(), isTransferring, hasForeground)
	t.restores.hasForeground.Store(hasForeground)
	return isTransferring && hasForeground && (isElevated || t.config.Store.IsCompactionSaturated())
}
