package snapshot

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/health"
)

func TestSnapshotRateFollowsForegroundTraffic(t *testing.T) {
	const maxRate, minRate = 128 << 20, 16 << 20
	pacer := newRatePacer(maxRate)
	requireRate := func(step string, expected rate.Limit, expectedChunkBytes int) {
		t.Helper()
		limiter := pacer.selectLimiter(false)
		if chunkBytes := computeChunkBytes(limiter); limiter.Limit() != expected || chunkBytes>>16 != expectedChunkBytes>>16 {
			t.Fatalf("%s: rate=%v and chunk_bytes=%d, expected %v and about %d", step, limiter.Limit(), chunkBytes, expected, expectedChunkBytes)
		}
	}
	pacer.updateRate(false, true)
	requireRate("before a transfer", minRate, minChunkBytes)
	for range rampDuration/latencyWindow + 1 {
		pacer.updateRate(true, true)
	}
	requireRate("after the ramp", maxRate, maxChunkBytes)
	now := time.Now()
	for range maxOutgoingCount {
		pacer.decreaseRate(now)
	}
	requireRate("after one period of congestion", maxRate/2, maxChunkBytes/2)
	for range 10 {
		now = now.Add(health.CongestionWindow)
		pacer.decreaseRate(now)
	}
	requireRate("after repeated congestion", minRate, minChunkBytes)
	pacer.updateRate(true, false)
	requireRate("without foreground traffic", maxRate, maxChunkBytes)
}

func TestLatencyBaselineIgnoresWhatSnapshotsAdd(t *testing.T) {
	var monitor latencyMonitor
	// runWindows returns whether the last window was elevated.
	runWindows := func(windowCount int, latency time.Duration, isUndisturbed bool) (isElevated bool) {
		for range windowCount {
			for range minLatencySampleCount {
				monitor.observeRequest(latency)
			}
			_, isElevated = monitor.closeWindow(isUndisturbed)
		}
		return isElevated
	}
	runWindows(10, 10*time.Millisecond, true)
	runWindows(1, time.Second, true)
	if runWindows(100, 12*time.Millisecond, false) {
		t.Error("12 ms is elevated above a baseline of 10 ms")
	}
	if !runWindows(100, 15*time.Millisecond, false) {
		t.Error("the baseline has followed a stall, or the latency that snapshots add")
	}
	if runWindows(100, 30*time.Millisecond, true) {
		t.Error("the baseline has not followed a latency that snapshots do not cause")
	}
	monitor.observeRequest(time.Second)
	if hasForeground, isElevated := monitor.closeWindow(false); hasForeground || isElevated {
		t.Errorf("one request gave hasForeground=%v and isElevated=%v, expected neither", hasForeground, isElevated)
	}
}
