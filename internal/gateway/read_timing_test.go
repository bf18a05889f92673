package gateway

import (
	"testing"
	"time"
)

// recordStalls records a read every interval for duration. The node answers in 1 ms, but stalls for 10 ms in every 100 ms.
// It returns the fraction of the reads that took longer than the hedge delay before their stall.
func recordStalls(timing *readTiming, interval, duration time.Duration) (lateRatio float64) {
	const period, stall = 100 * time.Millisecond, 10 * time.Millisecond
	start := time.Duration(timing.respondedAt.Load())
	var hedgeDelay time.Duration
	lateCount := 0
	for offset := time.Duration(0); offset < duration; offset += interval {
		if offset%period < interval {
			hedgeDelay = timing.getHedgeDelay()
		}
		latency := max(stall-offset%period, 0) + time.Millisecond
		if latency > hedgeDelay {
			lateCount++
		}
		timing.respondedAt.Store(int64(start + offset))
		timing.recordReadLatency(latency)
	}
	return float64(lateCount) / float64(duration/interval)
}

func TestRegularStallsOfABusyNodeStartFewHedges(t *testing.T) {
	var timing readTiming
	if lateRatio := recordStalls(&timing, 100*time.Microsecond, 10*time.Second); lateRatio > 0.01 {
		t.Errorf("late_ratio=%.3f, expected at most 0.01", lateRatio)
	}
	for range 100 {
		timing.respondedAt.Add(int64(50 * time.Millisecond))
		timing.recordReadLatency(time.Millisecond)
	}
	if delay := timing.getHedgeDelay(); delay != minHedgeDelay {
		t.Errorf("hedge_delay=%s after 5 s without stalls, expected %s", delay, minHedgeDelay)
	}
}
