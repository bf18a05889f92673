package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
)

const (
	localPauseDuration = 700 * time.Millisecond
	// maxDetectionTime is the fixture's MinSilenceTimeout, one heartbeat interval and one tick.
	maxDetectionTime = 275 * time.Millisecond
)

// monitoredFixture passes a health.Monitor's status to each Set.Tick, as the storage node's ticker does.
type monitoredFixture struct {
	*fixture
	monitor *health.Monitor
}

func runWithMonitor(t *testing.T, test func(t *testing.T, f *monitoredFixture)) {
	runWithPeer(t, func(t *testing.T, base *fixture) {
		f := &monitoredFixture{base, health.NewMonitor(health.Config{TickInterval: lifecycle.TickInterval, StallTimeout: time.Second})}
		f.runMonitoredTicks(time.Second)
		test(t, f)
	})
}

func (f *monitoredFixture) runMonitoredTicks(duration time.Duration) {
	for range duration / lifecycle.TickInterval {
		time.Sleep(lifecycle.TickInterval)
		synctest.Wait()
		status := f.monitor.UpdateStatus(f.set.config.Scope.GetUptime(), health.Sample{SheddingAge: time.Hour}, nil)
		f.set.Tick(status.IsOverloaded)
	}
}

// measureDetectionTime pauses the peer after delay, and returns the time from then until it is no longer live.
func (f *monitoredFixture) measureDetectionTime(t *testing.T, delay time.Duration) time.Duration {
	t.Helper()
	const timeout = 5 * time.Second
	if f.runMonitoredTicks(delay); !f.remote.IsLive() {
		t.Fatal("the peer is not live before its pause")
	}
	f.network.Pause("remote")
	pausedAt := time.Now()
	for f.remote.IsLive() {
		if f.runMonitoredTicks(lifecycle.TickInterval); time.Since(pausedAt) > timeout {
			t.Fatalf("the paused peer is still live after timeout=%s", timeout)
		}
	}
	t.Logf("delay=%s, detection_time=%s", delay, time.Since(pausedAt))
	return time.Since(pausedAt)
}

// This is the control of the two expected failures: the local node ticks for localPauseDuration instead of pausing.
func TestPausedPeerIsDetectedWithinSilenceTimeout(t *testing.T) {
	for _, delay := range []time.Duration{1300 * time.Millisecond, 2500 * time.Millisecond} {
		runWithMonitor(t, func(t *testing.T, f *monitoredFixture) {
			f.runMonitoredTicks(localPauseDuration)
			if detectionTime := f.measureDetectionTime(t, delay); detectionTime > maxDetectionTime {
				t.Errorf("delay=%s: detection_time=%s, expected at most %s", delay, detectionTime, maxDetectionTime)
			}
		})
	}
}

// The monitor counts one late tick as CPU starvation, which selects the longest silence timeout for 2 s. Only the ticks pause
// here, so every heartbeat has its usual round trip. See journal/failover.md.
func TestExpectedFailureOwnPauseCountsAsOverload(t *testing.T) {
	runWithMonitor(t, func(t *testing.T, f *monitoredFixture) {
		time.Sleep(localPauseDuration)
		if detectionTime := f.measureDetectionTime(t, 1300*time.Millisecond); detectionTime <= maxDetectionTime {
			t.Errorf("detection_time=%s is within max_detection_time=%s, so the known issue is gone", detectionTime, maxDetectionTime)
		}
	})
}

// A heartbeat is in flight during the local pause, which thus enters State.PeakRoundTrip. The peer pauses after the monitor's
// overload status has cleared, so only the round trip extends the silence timeout. See journal/failover.md.
func TestExpectedFailureOwnPauseCountsAsRoundTrip(t *testing.T) {
	runWithMonitor(t, func(t *testing.T, f *monitoredFixture) {
		f.network.Pause("local")
		time.Sleep(localPauseDuration)
		f.network.Resume("local")
		if detectionTime := f.measureDetectionTime(t, 2500*time.Millisecond); detectionTime <= maxDetectionTime {
			t.Errorf("detection_time=%s is within max_detection_time=%s, so the known issue is gone", detectionTime, maxDetectionTime)
		}
	})
}
