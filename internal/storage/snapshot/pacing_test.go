package snapshot

import (
	"math"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/health"
)

func TestSnapshotRateFollowsForegroundTraffic(t *testing.T) {
	const maxRate, minRate, hardwareRate = math.MaxInt, 16 << 20, 800 << 20
	pacer, now := newRatePacer(maxRate), time.Now()
	requireRate := func(step string, lower, upper rate.Limit, expectedChunkBytes int) {
		t.Helper()
		limiter := pacer.selectLimiter(false)
		chunkBytes := computeChunkBytes(limiter)
		if limiter.Limit() < lower || limiter.Limit() > upper || chunkBytes>>16 != expectedChunkBytes>>16 {
			t.Fatalf("%s: rate=%v and chunk_bytes=%d, expected %v to %v and about %d",
				step, limiter.Limit(), chunkBytes, lower, upper, expectedChunkBytes)
		}
	}
	runTransfers := func(duration time.Duration, hasForeground bool) {
		for range duration / latencyWindow {
			now = now.Add(latencyWindow)
			pacer.windowBytes.Add(int64(float64(min(pacer.limiter.Limit(), hardwareRate)) * latencyWindow.Seconds()))
			pacer.updateRate(now, true, hasForeground)
		}
	}
	pacer.updateRate(now, false, true)
	requireRate("before a transfer", minRate, minRate, minChunkBytes)
	runTransfers(20*time.Second, true)
	requireRate("after the ramp", hardwareRate, maxRateHeadroom*hardwareRate, maxChunkBytes)
	runTransfers(time.Hour, true)
	for range maxOutgoingCount {
		pacer.decreaseRate(now)
	}
	requireRate("after one period of congestion", hardwareRate/2, hardwareRate*3/4, maxChunkBytes)
	for range 10 {
		now = now.Add(health.CongestionWindow)
		pacer.decreaseRate(now)
	}
	requireRate("after repeated congestion", minRate, minRate, minChunkBytes)
	runTransfers(latencyWindow, false)
	requireRate("without foreground traffic, after the receiver's congestion", minRate, 2*minRate, minChunkBytes)
	runTransfers(congestionMemory, false)
	requireRate("without foreground traffic", maxRate, maxRate, maxChunkBytes)
}

func TestSnapshotRateStaysWithinItsConfiguredMaximum(t *testing.T) {
	const maxRate = 128 << 20
	pacer, now := newRatePacer(maxRate), time.Now()
	pacer.updateRate(now, false, true)
	for range time.Minute / latencyWindow {
		pacer.windowBytes.Add(int64(float64(pacer.limiter.Limit()) * latencyWindow.Seconds()))
		pacer.updateRate(now, true, true)
	}
	if limit := pacer.limiter.Limit(); limit != maxRate {
		t.Fatalf("rate=%v after the ramp, expected %d", limit, maxRate)
	}
	pacer.decreaseRate(now)
	if limit, chunkBytes := pacer.limiter.Limit(), computeChunkBytes(pacer.limiter); limit != maxRate/2 || chunkBytes>>16 != maxChunkBytes/2>>16 {
		t.Fatalf("rate=%v and chunk_bytes=%d after a congestion, expected %d and about %d", limit, chunkBytes, maxRate/2, maxChunkBytes/2)
	}
}

// observeWindows returns whether the last window was elevated.
func observeWindows(monitor *latencyMonitor, windowCount int, latency time.Duration, isUndisturbed bool) (isElevated bool) {
	for range windowCount {
		for range minLatencySampleCount {
			monitor.observeRequest(latency)
		}
		_, isElevated = monitor.closeWindow(isUndisturbed)
	}
	return isElevated
}

func TestLatencyBaselineIgnoresWhatSnapshotsAdd(t *testing.T) {
	var monitor latencyMonitor
	observeWindows(&monitor, 10, 10*time.Millisecond, true)
	observeWindows(&monitor, 1, time.Second, true)
	if observeWindows(&monitor, 100, 12*time.Millisecond, false) {
		t.Error("12 ms is elevated above a baseline of 10 ms")
	}
	if observeWindows(&monitor, 1, 20*time.Millisecond, false) {
		t.Error("a single window of 20 ms is elevated")
	}
	if !observeWindows(&monitor, 100, 15*time.Millisecond, false) {
		t.Error("the baseline has followed a stall, or the latency that snapshots add")
	}
	if observeWindows(&monitor, 100, 30*time.Millisecond, true) {
		t.Error("the baseline has not followed a latency that snapshots do not cause")
	}
	monitor.observeRequest(time.Second)
	if hasForeground, isElevated := monitor.closeWindow(false); hasForeground || isElevated {
		t.Errorf("one request gave hasForeground=%v and isElevated=%v, expected neither", hasForeground, isElevated)
	}
}

// Requests take 1.6 of 4 CPUs, and then all of them. Sending takes 2.5 CPU-seconds per GB.
func TestSnapshotRateFollowsTheIdleCPUs(t *testing.T) {
	pacer, now := newRatePacer(math.MaxInt), time.Now()
	requireRate := func(windowCount int, foregroundCPUCount float64, lower, upper rate.Limit) {
		t.Helper()
		for range windowCount {
			bytesPerSecond := float64(pacer.limiter.Limit())
			now = now.Add(latencyWindow)
			pacer.windowBytes.Add(int64(bytesPerSecond * latencyWindow.Seconds()))
			pacer.observeIdleCPUs(4-foregroundCPUCount-2.5e-9*bytesPerSecond, true)
			pacer.updateRate(now, true, true)
		}
		for _, limit := range []rate.Limit{pacer.limiter.Limit(), pacer.incomingLimiter.Limit() / incomingRateFactor} {
			if limit < lower || limit > upper {
				t.Fatalf("rate=%v after window_count=%d, expected %v to %v", limit, windowCount, lower, upper)
			}
		}
	}
	pacer.updateRate(now, false, true)
	requireRate(7, 1.6, 185e6, 205e6)
	requireRate(1000, 1.6, 185e6, 205e6)
	requireRate(1, 4, maxYieldBytesPerSecond, maxYieldBytesPerSecond)
	if pacer.observeIdleCPUs(0, false); pacer.incomingLimiter.Limit() != rate.Inf {
		t.Errorf("incoming rate=%v without foreground traffic, expected no limit", pacer.incomingLimiter.Limit())
	}
}

// A rebuilt node first only validates reads, and then leads shards. Its requests take eight times as long at any snapshot rate.
func TestLatencyBaselineFollowsAChangeOfTheRequests(t *testing.T) {
	var monitor latencyMonitor
	observeWindows(&monitor, 10, time.Millisecond, true)
	if !observeWindows(&monitor, 10, 8*time.Millisecond, false) {
		t.Fatal("8 ms is not elevated above a baseline of 1 ms")
	}
	if observeWindows(&monitor, 4, 8*time.Millisecond, true) {
		t.Error("8 ms is still elevated after 2 s at the minimum rate")
	}
	observeWindows(&monitor, 100, time.Millisecond, false)
	if !observeWindows(&monitor, 2, 2*time.Millisecond, false) {
		t.Error("the baseline has not followed the latency back to 1 ms during a transfer")
	}
}
