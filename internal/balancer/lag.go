package balancer

import "time"

// A client that has been idle has no report when it chooses, and no latency by which to judge its frame. So it
// sends a probe along with that frame, and compares it with its probes of other backends.
const (
	// lagFactor times the fastest recent probe, and at least minLag, is the age at which a probe lags.
	lagFactor = 4
	minLag    = 2 * time.Millisecond
)

// Verify is called before a frame is sent to backend. If it returns true the caller sends a probe first.
func (b *Balancer) Verify(now time.Time, backend *Backend) (needsProbe bool) {
	if len(b.subset) < 2 || backend.hasReport(now) || isWithin(now, backend.verifiedAt, probeInterval) {
		return false
	}
	if backend.verifiedAt, b.verifiedAt = now, now; backend.isProbing(now) {
		return false
	}
	backend.recordProbe(now)
	return true
}

// RecordProbeAnswer records the answer to the latest probe of backend.
func (b *Balancer) RecordProbeAnswer(now time.Time, backend *Backend, load Load) {
	roundTrip := now.Sub(backend.probedAt)
	if b.IsLagging(now, backend) {
		// A gateway that has just resumed from a pause looks idle, unless a request waited too.
		load.QueueDelay = max(load.QueueDelay, roundTrip)
	}
	if roundTrip <= b.fastestProbe || !isWithin(now, b.fastestProbeAt, reportLifetime) {
		b.fastestProbe, b.fastestProbeAt = roundTrip, now
	}
	b.RecordReport(now, backend, load)
}

// IsVerifying reports whether a frame to backend is checked before it is overdue. Only IsLagging then justifies a hedge.
func (b *Balancer) IsVerifying(now time.Time, backend *Backend) bool {
	return isWithin(now, backend.verifiedAt, maxHedgeDelay) && now.Sub(backend.verifiedAt) < b.HedgeDelay(now)
}

// IsLagging reports whether backend has no report, and has left a probe unanswered for much longer than another one needed.
func (b *Balancer) IsLagging(now time.Time, backend *Backend) bool {
	return !backend.hasReport(now) && backend.isProbing(now) && isWithin(now, b.fastestProbeAt, reportLifetime) &&
		now.Sub(backend.unansweredProbeAt) >= max(lagFactor*b.fastestProbe, minLag)
}

// computeLagCost returns the cost of a backend without a report. While the probes of a client that has been
// idle are still collecting reports, it keeps the frames at the backends that have answered.
func (b *Balancer) computeLagCost(now time.Time, backend *Backend) float64 {
	switch {
	case !isWithin(now, b.verifiedAt, probeInterval):
		return 0
	case backend.isProbing(now):
		return float64(minLag + now.Sub(backend.unansweredProbeAt))
	default:
		return float64(minLag)
	}
}

// ComputeCheckDelay returns the time after which the caller considers a hedge of a new frame to backend.
func (b *Balancer) ComputeCheckDelay(now time.Time, backend *Backend) time.Duration {
	if !backend.hasReport(now) && b.IsVerifying(now, backend) {
		return minLag
	}
	return b.HedgeDelay(now)
}

// ComputeRecheckDelay returns the time after which the caller considers a hedge again.
func (b *Balancer) ComputeRecheckDelay(now time.Time, backend *Backend) time.Duration {
	delay := b.HedgeDelay(now)
	if !b.IsVerifying(now, backend) {
		return delay
	}
	age := now.Sub(backend.verifiedAt)
	if backend.hasReport(now) {
		return delay - age
	}
	return min(max(age/2, minLag), delay-age)
}
