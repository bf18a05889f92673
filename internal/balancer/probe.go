package balancer

import "time"

const (
	// probeInterval is the least time between routine probes of one backend. It is below
	// reportLifetime and failureLifetime, so an active client renews both before they expire.
	probeInterval = 500 * time.Millisecond
	// probeScanLength bounds the members that one NextProbe call examines.
	probeScanLength = 8

	// latencyLifetime is how long the latency estimate outlives its last sample.
	latencyLifetime = 5 * time.Second

	minHedgeDelay     = 25 * time.Millisecond
	maxHedgeDelay     = time.Second
	initialHedgeDelay = 100 * time.Millisecond

	// cutOffLifetime outlasts the wait for a hedge, during which a client with one frame sends no probe.
	cutOffLifetime = 2 * maxHedgeDelay
)

// NextProbe returns a member of the subset that needs a fresh report, or nil. The caller sends it a
// probe and passes the outcome to RecordProbeAnswer or RecordFailure. Calling it only along with Pick
// keeps the rate of these probes below the frame rate, and zero for an idle client.
func (b *Balancer) NextProbe(now time.Time) *Backend {
	for range min(len(b.subset), probeScanLength) {
		b.probeIndex = (b.probeIndex + 1) % len(b.subset)
		backend := b.subset[b.probeIndex]
		if backend.isStale(now) && (backend.isLocal || !b.isHealthy(now, backend) || !b.hasEnoughReports(now)) {
			backend.recordProbe(now)
			return backend
		}
	}
	return nil
}

func (b *Backend) isStale(now time.Time) bool {
	return !isWithin(now, b.reportedAt, probeInterval) && !isWithin(now, b.probedAt, probeInterval)
}

// hasEnoughReports reports whether the stale members are only those that the subset has in reserve, beyond the choices of a frame
// and what the frame rate justifies. A client with one action a second would otherwise probe its whole subset for each.
func (b *Balancer) hasEnoughReports(now time.Time) bool {
	reserveCount := min(b.baseSize, len(b.subset)) - max(int(b.recentFrames/framesPerBackend), choiceCount)
	for _, backend := range b.subset {
		if reserveCount < 0 {
			break
		}
		if backend.isStale(now) {
			reserveCount--
		}
	}
	return reserveCount >= 0
}

// Suspect is called when a frame to backend is overdue. If it returns true the caller sends a probe,
// which tells a stalled gateway from one that waits for storage.
func (b *Balancer) Suspect(now time.Time, backend *Backend) (needsProbe bool) {
	if backend.isProbing(now) || isWithin(now, backend.reportedAt, minHedgeDelay/2) {
		return false
	}
	backend.recordProbe(now)
	return true
}

func (b *Backend) recordProbe(now time.Time) {
	if b.unansweredProbeAt.IsZero() || !isWithin(now, b.probedAt, stallLifetime) {
		b.unansweredProbeAt = now
	}
	b.probedAt = now
}

// IsStalled reports whether backend has answered nothing since a probe that is now overdue. A probe
// does not wait for storage, so the gateway itself is paused, saturated or unreachable. One that is cut off
// counts as stalled too.
func (b *Balancer) IsStalled(now time.Time, backend *Backend) bool {
	if b.IsCutOff(now, backend) {
		return true
	}
	return !backend.unansweredProbeAt.IsZero() && now.Sub(backend.unansweredProbeAt) >= b.HedgeDelay(now) &&
		isWithin(now, backend.probedAt, stallLifetime)
}

// IsCutOff reports whether backend has just reported that it can serve nothing.
func (b *Balancer) IsCutOff(now time.Time, backend *Backend) bool {
	return backend.report.UnavailableRatio >= 1 && isWithin(now, backend.reportedAt, cutOffLifetime)
}

// HasPromptBackend reports whether any backend has recently answered a frame in time. If none has, the
// client's own link may be saturated. Every gateway then looks stalled, and hedges only add to the queue.
func (b *Balancer) HasPromptBackend(now time.Time) bool {
	return isWithin(now, b.promptResponseAt, reportLifetime)
}

// HedgeDelay returns the age at which a frame is overdue: well above the recent latency of all
// backends, so that it rises with a fleet-wide overload.
func (b *Balancer) HedgeDelay(now time.Time) time.Duration {
	if !isWithin(now, b.latency.sampledAt, latencyLifetime) {
		return initialHedgeDelay
	}
	return min(max(2*b.latency.computeUpperEstimate(), minHedgeDelay), maxHedgeDelay)
}

// ComputeNextHedgeAge returns the age from which a frame that was hedged at age may be hedged again,
// although no gateway is stalled. Both copies may be at gateways that cannot reach a storage node. The
// interval exceeds a failover, for which every copy waits alike.
func ComputeNextHedgeAge(age time.Duration) time.Duration { return 2*age + 500*time.Millisecond }

// latencyEstimator is the round-trip estimator of RFC 6298, over frames without refusals.
type latencyEstimator struct {
	mean, deviation time.Duration
	sampledAt       time.Time
}

func (e *latencyEstimator) addSample(now time.Time, sample time.Duration) {
	isFresh := isWithin(now, e.sampledAt, latencyLifetime)
	e.sampledAt = now
	if !isFresh {
		e.mean, e.deviation = sample, sample/2
		return
	}
	// The cap keeps one frame that waited for an election from delaying the next hedges.
	sample = min(sample, max(2*e.computeUpperEstimate(), minHedgeDelay))
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

func (e *latencyEstimator) computeUpperEstimate() time.Duration {
	return e.mean + 4*e.deviation
}
