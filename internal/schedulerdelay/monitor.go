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
}

// NewMonitor returns a monitor that reports no delay until Run is called.
func NewMonitor() *Monitor { return &Monitor{sampleDue: make(chan struct{}, 1)} }

// RecordCalls counts callCount arriving calls and returns GetDelay.
func (m *Monitor) RecordCalls(callCount int) time.Duration {
	if total := m.callCount.Add(uint64(callCount)); total%callsPerSample < uint64(callCount) {
		select {
		case m.sampleDue <- struct{}{}:
		default:
		}
	}
	return m.GetDelay()
}

// GetDelay returns the most recent delay, or 0 if that is within TimerResolution.
func (m *Monitor) GetDelay() time.Duration { return time.Duration(m.delay.Load()) }

// Run takes samples until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.sampleDue:
		}
		// Sampling goes on until the delay is gone, so a high value never outlives its cause.
		for delay := measureDelay(ctx); delay > TimerResolution; delay = measureDelay(ctx) {
			m.delay.Store(int64(delay))
		}
		m.delay.Store(0)
	}
}

// measureDelay returns 0 if ctx ends.
func measureDelay(ctx context.Context) time.Duration {
	start := time.Now()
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
