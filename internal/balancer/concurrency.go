package balancer

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ConcurrencyReportInterval is the time between two comparisons of a gateway with the fleet.
	ConcurrencyReportInterval = 100 * time.Millisecond

	concurrencyHalfLife = 200 * time.Millisecond
	excessHalfLife      = 700 * time.Millisecond
	// maxExcess bounds a sample of the excess, so that a burst leaves no long trace in its average.
	maxExcess = 1
	// maxMeanRatio bounds the concurrency by the last known mean of the fleet. Calls that waited for a paused gateway
	// would otherwise raise its average, and with it the fleet's mean, a thousandfold and for seconds after their end.
	maxMeanRatio = 8
	// minConcurrencyLimit keeps that bound and the mean from lowering each other to 0 while few gateways have all the load.
	minConcurrencyLimit = 1
)

// ConcurrencyMeter is the gateway's side of Load.ConcurrencyExcess. The zero value is ready, and it is
// safe for concurrent use.
type ConcurrencyMeter struct {
	// callTime is the sum of calls times latency since sampledAt. By Little's law its rate is the
	// mean of outstanding calls.
	callTime   atomic.Int64
	comparison atomic.Pointer[FleetComparison]

	mutex     sync.Mutex
	sampledAt time.Time
	smoothed  float64
	// fleetMean is 0 until it is known.
	fleetMean float64
}

// FleetComparison relates a gateway's concurrency to the fleet's mean. The zero value means unknown.
type FleetComparison struct {
	Ratio float64
	// Excess is a moving average of Ratio minus 1.
	Excess     float64
	comparedAt time.Time
}

// RecordCompletion records that callCount calls were outstanding for latency.
func (m *ConcurrencyMeter) RecordCompletion(callCount int, latency time.Duration) {
	m.callTime.Add(int64(callCount) * int64(latency))
}

// SampleConcurrency returns the smoothed mean of outstanding calls.
func (m *ConcurrencyMeter) SampleConcurrency(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.sampledAt); elapsed >= ConcurrencyReportInterval/2 {
		m.smoothed = updateAverage(m.smoothed, float64(m.callTime.Swap(0))/float64(elapsed), elapsed, concurrencyHalfLife)
		if m.sampledAt = now; m.fleetMean > 0 {
			m.smoothed = min(m.smoothed, max(maxMeanRatio*m.fleetMean, minConcurrencyLimit))
		}
	}
	return m.smoothed
}

// ObserveFleetMean compares the gateway with mean, unless that is 0.
func (m *ConcurrencyMeter) ObserveFleetMean(now time.Time, mean float64) {
	if mean <= 0 {
		return
	}
	m.mutex.Lock()
	m.fleetMean = mean
	m.mutex.Unlock()
	next := &FleetComparison{Ratio: m.SampleConcurrency(now) / mean, comparedAt: now}
	if previous := m.GetComparison(now); !previous.comparedAt.IsZero() {
		next.Excess = updateAverage(previous.Excess, min(next.Ratio-1, maxExcess), now.Sub(previous.comparedAt), excessHalfLife)
	}
	m.comparison.Store(next)
}

// GetComparison returns the latest comparison, which expires like a report.
func (m *ConcurrencyMeter) GetComparison(now time.Time) FleetComparison {
	if latest := m.comparison.Load(); latest != nil && isWithin(now, latest.comparedAt, reportLifetime) {
		return *latest
	}
	return FleetComparison{}
}

func updateAverage(average, sample float64, elapsed, halfLife time.Duration) float64 {
	return sample + (average-sample)*math.Exp2(-float64(max(elapsed, 0))/float64(halfLife))
}
