package sim_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// Slow fsyncs that stay below the stall timeout must not set the pace of a shard with two fast disks.
func TestLeaderWithSlowSyncsHandsOverItsShards(t *testing.T) {
	const syncLatency = 100 * time.Millisecond
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.DiskFaults("s0").SetSyncLatency(syncLatency)
		s.putValues(40, 100, time.Millisecond)

		const writeCount = 2000
		startedAt := time.Now()
		s.putValues(writeCount, 100, 10*time.Millisecond)
		if mean := time.Since(startedAt) / writeCount; mean > syncLatency/4 {
			t.Errorf("a write and its 10ms pause took %s on average, expected less than %s", mean, syncLatency/4)
		}

		s.DiskFaults("s0").SetSyncLatency(0)
		s.WaitUntil(recoveryTimeout, func() error {
			if report := s.requireReport("s0"); report.DiskSlow {
				return fmt.Errorf("node=%s still reports a slow disk", report.Node.Name)
			}
			return nil
		})
		s.verifyValues()
	})
}

func TestEquallySlowDisksMoveNoLeader(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetSyncLatency(100 * time.Millisecond)
		}
		s.putValues(100, 100, time.Millisecond)
		if count := s.CountLogs("node condition changed"); count != 0 {
			t.Errorf("%d nodes changed their disk speed, expected none", count)
		}
	})
}

// A read asks one follower first. Whichever that is, its silence must not last until it is suspected.
func TestReadDoesNotWaitForSilentFollower(t *testing.T) {
	const maxLatency = 100 * time.Millisecond
	for _, follower := range []string{"s1", "s2"} {
		t.Run(follower, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				value := s.incrementOn("s0")
				s.Partition([]string{follower}, []string{"s0"})
				startedAt := time.Now()
				if isServed := s.checkRead("s0", value); !isServed || time.Since(startedAt) > maxLatency {
					t.Errorf("with follower=%s cut off: served=%t after %s, expected a result within %s", follower, isServed, time.Since(startedAt), maxLatency)
				}
			}, disableController)
		})
	}
}

// A write load that saturates every disk is overload, and other leaders would not end it.
func TestSaturatedDisksCauseNoElection(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		stopWrites := s.startLoop(10*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			_, _ = s.kv.Put(ctx, s.getUnusedKey(), nil)
		})
		for _, latency := range []time.Duration{3 * time.Second, 0} {
			for _, name := range s.StorageNames() {
				s.DiskFaults(name).SetSyncLatency(latency)
			}
			time.Sleep(15 * time.Second)
		}
		stopWrites()
		if count := s.CountLogs("disk stall changed"); count != 0 {
			t.Errorf("disks were reported as stalled or recovered %d times, expected 0", count)
		}
		s.putValues(20, 100, 0)
	})
}
