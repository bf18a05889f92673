// Package schedulerdelay measures how long a runnable goroutine of this process waits for a CPU. Data
// waits about as long in a socket buffer before it is read.
package schedulerdelay

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	callsPerSample = 256
	samplePeriod   = 5 * time.Millisecond
	// TimerResolution is the lateness of a timer in an idle process, which is not queueing.
	TimerResolution = 2 * time.Millisecond
)

// Monitor takes samples as calls arrive, so an idle process takes none. It is safe for concurrent use.
type Monitor struct {
	callCount atomic.Uint64
	delay     atomic.Int64
	sampleDue chan struct{}
	// sampleStart is the time from createdAt to the start of the sample in progress, or 0 if there is none.
	createdAt   time.Time
	sampleStart atomic.Int64
}

// NewMonitor returns a monitor that reports no delay until Run is called.
func NewMonitor() *Monitor {
	return &Monitor{sampleDue: make(chan struct{}, 1), createdAt: time.Now()}
}

// RecordCalls counts callCount arriving calls and returns GetDelay.
func (m *Monitor) RecordCalls(callCount int) time.Duration {
	if total := m.callCount.Add(uint64(callCount)); total%callsPerSample < uint64(callCount) {
		m.sampleStart.CompareAndSwap(0, int64(time.Since(m.createdAt)))
		select {
		case m.sampleDue <- struct{}{}:
		default:
		}
	}
	return m.GetDelay()
}

// GetDelay returns the most recent delay, or 0 if that is within TimerResolution.
func (m *Monitor) GetDelay() time.Duration { return time.Duration(m.delay.Load()) }

// EstimateDelay is GetDelay, or the wait so far of the sample in progress if that is longer. A queue that grows
// quickly holds its own sample, so GetDelay reports it only when it has been served.
func (m *Monitor) EstimateDelay(now time.Time) time.Duration {
	if start := time.Duration(m.sampleStart.Load()); start != 0 {
		if wait := now.Sub(m.createdAt) - start - samplePeriod; wait > TimerResolution {
			return max(wait, m.GetDelay())
		}
	}
	return m.GetDelay()
}

// Run takes samples until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.sampleDue:
		}
		// Sampling goes on until the delay is gone, so a high value never outlives its cause.
		for delay := m.measureDelay(ctx); delay > TimerResolution; delay = m.measureDelay(ctx) {
			m.delay.Store(int64(delay))
		}
		m.delay.Store(0)
		m.sampleStart.Store(0)
	}
}

// measureDelay returns 0 if ctx ends.
func (m *Monitor) measureDelay(ctx context.Context) time.Duration {
	start := time.Now()
	m.sampleStart.Store(int64(start.Sub(m.createdAt)))
	select {
	case <-ctx.Done():
		return 0
	case <-time.After(samplePeriod):
	}
	// A goroutine that a timer wakes runs next. Yielding puts it at the end of the global run queue,
	// where the network poller also puts connection readers.
	runtime.Gosched()
	return time.Since(start) - samplePeriod
}
