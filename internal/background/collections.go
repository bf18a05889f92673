package background

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	gcPauseMetric = "/sched/pauses/total/gc:seconds"
	// gcPhaseTime spans one phase of a garbage collection, marking or sweeping, on a node with two CPUs.
	gcPhaseTime = 30 * time.Millisecond
	// maxGCPhasesPerSecond bounds the phases that are waited for, so frequent collections take a quarter of the time at most.
	maxGCPhasesPerSecond = 8
)

// processCollections is nil until YieldToCollections.
var processCollections atomic.Pointer[collectionMonitor]

// YieldToCollections makes all background work of the process wait while the garbage collector marks or sweeps, so that
// requests compete with only one of the two (journal/late-windows.md). It lasts until stop.
// A process that runs servers in virtual time must not call it.
func YieldToCollections() (stop func()) {
	samples := []metrics.Sample{{Name: gcPauseMetric}}
	processCollections.Store(newCollectionMonitor(func() uint64 { return countGCPauses(samples) }))
	return func() { processCollections.Store(nil) }
}

// RecordRequest makes background work wait for the collections of this second and the next. Without requests the wait
// protects nothing, and would slow a rebuild by an eighth or more (journal/repair-speed.md).
func RecordRequest(receivedAt time.Time) {
	if monitor := processCollections.Load(); monitor != nil {
		monitor.recordRequest(receivedAt)
	}
}

// WaitForCollection returns once the garbage collector's latest phase has probably ended.
func WaitForCollection() {
	if monitor := processCollections.Load(); monitor != nil {
		monitor.waitForPhaseEnd()
	}
}

// countGCPauses returns how often the garbage collector has stopped the process. It does so when marking starts
// and when sweeping starts, and no other public API reports those moments.
func countGCPauses(samples []metrics.Sample) (pauseCount uint64) {
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	return pauseCount
}

type collectionMonitor struct {
	phases *rate.Limiter
	// requestSecond is the Unix time of the latest request.
	requestSecond atomic.Int64

	mutex       sync.Mutex
	countPauses func() uint64
	pauseCount  uint64
	phaseEndsAt time.Time
}

func newCollectionMonitor(countPauses func() uint64) *collectionMonitor {
	return &collectionMonitor{phases: rate.NewLimiter(maxGCPhasesPerSecond, 2), countPauses: countPauses, pauseCount: countPauses()}
}

// recordRequest stores once a second, so that the cache line stays shared.
func (m *collectionMonitor) recordRequest(receivedAt time.Time) {
	if second := receivedAt.Unix(); second != m.requestSecond.Load() {
		m.requestSecond.Store(second)
	}
}

// waitForPhaseEnd also waits for a phase that has started during the wait.
func (m *collectionMonitor) waitForPhaseEnd() {
	for remaining := m.getRemainingTime(); remaining > 0; remaining = m.getRemainingTime() {
		time.Sleep(remaining)
	}
}

func (m *collectionMonitor) getRemainingTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, pauseCount := time.Now(), m.countPauses()
	if pauseCount != m.pauseCount && now.Unix() <= m.requestSecond.Load()+1 && m.phases.AllowN(now, 1) {
		m.phaseEndsAt = now.Add(gcPhaseTime)
	}
	m.pauseCount = pauseCount
	return m.phaseEndsAt.Sub(now)
}
