package balancer

import "time"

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

// computeScore returns the estimated extra delay of a frame to backend. Lower is better.
func (b *Balancer) computeScore(now time.Time, backend *Backend) float64 {
	// A report fades into the mean, so an old one neither attracts nor repels frames.
	weight := computeFade(now, backend.reportedAt, reportLifetime)
	localCost := float64(backend.outstandingCalls) * callCost
	reportedCost := computeReportCost(backend.report) + float64(backend.callsSinceReport)*callCost
	assumedCost := b.computeMeanCost(now) + localCost
	score := max(weight*reportedCost+(1-weight)*assumedCost, localCost)
	if weight == 0 {
		score += b.computeLagCost(now, backend)
	}
	// The comparison also rejects NaN, which can arrive from the network.
	if excess := backend.report.ConcurrencyExcess; excess >= -1 {
		score += weight * min(excess, maxExcess) * excessCost
	}
	return score + backend.computePenalty(now)*fullPenaltyCost + b.computeAgeCost(now, backend)
}

func computeReportCost(load Load) float64 {
	cost := float64(load.OutstandingCalls)*callCost + float64(load.QueueDelay)
	if load.UnavailableRatio > 0 {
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
