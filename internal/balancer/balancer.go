package balancer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Options configures a Balancer. Only Random is required.
type Options struct {
	Random *rand.Rand
	// SubsetSize is the size of the subset of a client that sends at least as many frames a second. The
	// default is 20.
	SubsetSize int
	// Fallbacks are addresses to use while no backend of the subset is healthy.
	Fallbacks []string
	// IsReady reports whether a frame to the backend needs no dial. The default is always true.
	IsReady func(*Backend) bool
	// OnJoin runs when a backend enters the subset, so that the caller can connect before using it.
	OnJoin func(*Backend)
	// OnRelease runs once a backend has left the subset and has no unanswered frame.
	OnRelease func(*Backend)
}

// Balancer selects backends for one client. The callbacks in Options must not call it.
type Balancer struct {
	options  Options
	backends map[string]*Backend
	// subset is in join order.
	subset, fallbacks, candidates []*Backend
	// addresses is the sorted list, and localAddresses has those in the client's zone.
	addresses, localAddresses []string
	// spares holds the other listed addresses. One gets a Backend only when it first joins.
	spares  []string
	samples [choiceCount]*Backend

	// baseSize follows recentFrames, a count that fades with frameLifetime.
	baseSize       int
	recentFrames   float64
	recentFramesAt time.Time

	outstandingCalls int
	peakCalls        peak
	peakUnhealthy    peak
	nextMaintenance  time.Time
	nextRotation     time.Time
	probeIndex       int

	latency latencyEstimator
	// fastestProbe is the shortest round trip of a probe in about the last reportLifetime.
	fastestProbe   time.Duration
	fastestProbeAt time.Time
	// verifiedAt is the latest of any backend.
	verifiedAt time.Time
	// promptResponseAt is when a frame was last answered before it was overdue.
	promptResponseAt time.Time
	// meanCost averages recent reports. It stands in for a report that has expired.
	meanCost   float64
	meanCostAt time.Time
}

// New returns a balancer that knows only options.Fallbacks.
func New(options Options) *Balancer {
	options.SubsetSize = cmp.Or(options.SubsetSize, 20)
	if options.IsReady == nil {
		options.IsReady = func(*Backend) bool { return true }
	}
	b := &Balancer{options: options, backends: map[string]*Backend{}}
	b.baseSize = min(minSubsetSize, options.SubsetSize)
	for _, address := range options.Fallbacks {
		if backend := b.ensureBackend(address); !backend.isFallback {
			backend.isFallback = true
			b.fallbacks = append(b.fallbacks, backend)
		}
	}
	return b
}

// rank orders backends by health, best first.
type rank int

const (
	rankReady rank = iota
	rankConnecting
	// rankPrevious is the healthy backend that a retry would rather avoid.
	rankPrevious
	rankUnhealthy
	rankPreviousUnhealthy
	rankNone
)

// Pick returns the backend for the next frame, or nil if none is known. A retry passes the backend
// of its previous attempt, which is chosen only if no other is healthy. isHealthy reports that the
// backend is not previous and shows no sign of being down or stalled.
func (b *Balancer) Pick(now time.Time, previous *Backend) (backend *Backend, isHealthy bool) {
	b.maintainSubset(now)
	if len(b.subset) > 0 {
		// Usually every sample is ready, and the rest of the subset need not be ranked.
		samples := b.drawSamples(b.subset)
		if !slices.ContainsFunc(samples, func(sample *Backend) bool { return b.computeRank(now, sample, previous) != rankReady }) {
			return b.preferLocal(now, b.findLowestScore(now, samples), previous), true
		}
	}
	best := b.collectCandidates(now, b.subset, previous, rankNone)
	if best > rankConnecting {
		best = b.collectCandidates(now, b.fallbacks, previous, best)
	}
	if best == rankNone {
		return nil, false
	}
	return b.preferLocal(now, b.findLowestScore(now, b.drawSamples(b.candidates)), previous), best <= rankConnecting
}

// collectCandidates leaves the backends of the best rank so far in b.candidates, and returns it.
func (b *Balancer) collectCandidates(now time.Time, backends []*Backend, previous *Backend, best rank) rank {
	isSecondPass := best != rankNone
	for _, backend := range backends {
		if isSecondPass && backend.inSubset {
			continue
		}
		backendRank := b.computeRank(now, backend, previous)
		if backendRank < best {
			best, b.candidates = backendRank, b.candidates[:0]
		}
		if backendRank == best {
			b.candidates = append(b.candidates, backend)
		}
	}
	return best
}

func (b *Balancer) computeRank(now time.Time, backend, previous *Backend) rank {
	isHealthy := b.isHealthy(now, backend)
	switch {
	case backend == previous && isHealthy:
		return rankPrevious
	case backend == previous:
		return rankPreviousUnhealthy
	case !isHealthy:
		return rankUnhealthy
	case b.options.IsReady(backend):
		return rankReady
	default:
		return rankConnecting
	}
}

func (b *Balancer) isHealthy(now time.Time, backend *Backend) bool {
	return !backend.hasFailed(now) && !b.IsStalled(now, backend)
}

// Begin records that frame, with callCount calls, is being sent to backend. Exactly one of
// Complete, Fail and Abandon must follow.
func (b *Balancer) Begin(now time.Time, frame *Frame, backend *Backend, callCount int) {
	*frame = Frame{backend: backend, sentAt: now, callCount: callCount}
	backend.addFrame(frame)
	b.recentFrames++
	b.outstandingCalls += callCount
	b.peakCalls.addSample(now, b.outstandingCalls)
}

// Complete ends frame with a response that refused refusedCount of its calls.
func (b *Balancer) Complete(now time.Time, frame *Frame, load Load, refusedCount int) {
	b.RecordReport(now, frame.backend, load)
	if now.Sub(frame.sentAt) < b.HedgeDelay(now) {
		b.promptResponseAt = now
	}
	if refusedCount == 0 {
		b.latency.addSample(now, now.Sub(frame.sentAt))
	} else {
		frame.backend.addPenalty(now, refusalPenalty*float64(refusedCount)/float64(frame.callCount))
	}
	b.Abandon(frame)
}

// Fail ends frame with a connection failure.
func (b *Balancer) Fail(now time.Time, frame *Frame) {
	b.RecordFailure(now, frame.backend)
	b.Abandon(frame)
}

// Abandon ends frame without evidence about its backend.
func (b *Balancer) Abandon(frame *Frame) {
	frame.backend.removeFrame(frame)
	b.outstandingCalls -= frame.callCount
	b.releaseIfUnused(frame.backend)
}

// RecordReport records an answer from backend.
func (b *Balancer) RecordReport(now time.Time, backend *Backend, load Load) {
	backend.report, backend.reportedAt, backend.callsSinceReport = load, now, 0
	backend.failedAt, backend.unansweredProbeAt = time.Time{}, time.Time{}
	b.addCostSample(now, computeReportCost(load))
}

// RecordFailure records that a connection to backend broke or could not be opened.
func (b *Balancer) RecordFailure(now time.Time, backend *Backend) {
	backend.failedAt, backend.unansweredProbeAt = now, time.Time{}
	backend.addPenalty(now, 1)
}
