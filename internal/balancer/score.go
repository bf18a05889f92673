package balancer

import "time"

// Signals is a set of the inputs to balancing decisions.
type Signals uint16

// The signals that Options.Ignored can leave out.
const (
	// SignalReportedCalls is the gateway's count of outstanding calls from all clients.
	SignalReportedCalls Signals = 1 << iota
	// SignalQueueDelay is the gateway's reported queue delay.
	SignalQueueDelay
	// SignalFrameAge is the age of the oldest unanswered frame.
	SignalFrameAge
	// SignalPenalty is the decaying penalty for refusals and connection failures.
	SignalPenalty
	// SignalProbes is everything learned from probes, stalls included.
	SignalProbes
	// SignalConcurrency is the client's concurrency, which grows the subset.
	SignalConcurrency
	// SignalLocalCalls is this client's own count of the calls that it has sent to the gateway.
	SignalLocalCalls
	// SignalMemberAge is the time in the subset, which rotates it.
	SignalMemberAge
	// SignalUnavailability is the gateway's reported ratio of calls refused as unavailable.
	SignalUnavailability
	// SignalConcurrencyExcess is the gateway's reported concurrency relative to the fleet.
	SignalConcurrencyExcess
	// SignalFrameRate is the client's rate of frames, which keeps an idle client's subset small.
	SignalFrameRate
)

// Scores are estimated delays in nanoseconds, which puts all signals on one scale.
const (
	// callCost is the delay that one outstanding call adds.
	callCost = float64(30 * time.Microsecond)
	// excessCost is the cost of twice the fleet's mean concurrency. A count of outstanding calls is mostly
	// noise at moderate load, so only this average evens out the gateways over seconds.
	excessCost = float64(2 * time.Millisecond)
	// fullPenaltyCost outweighs the load of any gateway that is not overloaded, because a gateway
	// that refuses at once looks idle.
	fullPenaltyCost = float64(50 * time.Millisecond)
	// refusalPenalty is the penalty level that one completely refused frame adds.
	refusalPenalty = 0.5
	// answeringAgeWeight discounts an old frame once its gateway has answered something else. The
	// cause is then more likely a slow shard, which another gateway would wait for as well.
	answeringAgeWeight = 0.1
)

func (b *Balancer) ignores(signal Signals) bool { return b.options.Ignored&signal != 0 }

// ComputeScore returns the estimated extra delay of a frame to backend. Lower is better.
func (b *Balancer) ComputeScore(now time.Time, backend *Backend) float64 {
	// A report fades into the mean, so an unknown backend is neither preferred nor avoided.
	weight := computeFade(now, backend.reportedAt, reportLifetime)
	localCost, reportedCost := 0.0, b.computeReportCost(backend.report)
	if !b.ignores(SignalLocalCalls) {
		localCost = float64(backend.outstandingCalls) * callCost
		reportedCost += float64(backend.callsSinceReport) * callCost
	}
	assumedCost := b.computeMeanCost(now) + localCost
	score := max(weight*reportedCost+(1-weight)*assumedCost, localCost)
	// The comparison also rejects NaN, which can arrive from the network.
	if excess := backend.report.ConcurrencyExcess; !b.ignores(SignalConcurrencyExcess) && excess >= -1 {
		score += weight * min(excess, maxExcess) * excessCost
	}
	if !b.ignores(SignalPenalty) {
		score += backend.computePenalty(now) * fullPenaltyCost
	}
	if !b.ignores(SignalFrameAge) {
		score += b.computeAgeCost(now, backend)
	}
	return score
}

func (b *Balancer) computeReportCost(load Load) float64 {
	cost := 0.0
	if !b.ignores(SignalReportedCalls) {
		cost += float64(load.OutstandingCalls) * callCost
	}
	if !b.ignores(SignalQueueDelay) {
		cost += float64(load.QueueDelay)
	}
	if !b.ignores(SignalUnavailability) && load.UnavailableRatio > 0 {
		cost += min(load.UnavailableRatio, 1) * fullPenaltyCost
	}
	return cost
}

// computeAgeCost returns the cost of the time by which the oldest unanswered frame is overdue.
func (b *Balancer) computeAgeCost(now time.Time, backend *Backend) float64 {
	if backend.oldest == nil {
		return 0
	}
	usualLatency := b.latency.computeUpperEstimate()
	age := now.Sub(backend.oldest.sentAt)
	silence := min(age, now.Sub(backend.reportedAt))
	return max(float64(silence-usualLatency), answeringAgeWeight*float64(age-usualLatency), 0)
}

func (b *Balancer) computeMeanCost(now time.Time) float64 {
	return b.meanCost * computeFade(now, b.meanCostAt, reportLifetime)
}

func (b *Balancer) addCostSample(now time.Time, cost float64) {
	if isWithin(now, b.meanCostAt, reportLifetime) {
		b.meanCost += (cost - b.meanCost) / 8
	} else {
		b.meanCost = cost
	}
	b.meanCostAt = now
}
