package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// A leader may answer before its own fsync, but only if both followers have synced the entry.
func TestWriteWaitsForTwoSyncedDisks(t *testing.T) {
	t.Parallel()
	const stallDuration = diskStallTimeout / 10
	for name, test := range map[string]struct {
		stalledNames []string
		mustWait     bool
	}{
		"leader":              {[]string{"s0"}, false},
		"follower":            {[]string{"s1"}, false},
		"leader_and_follower": {[]string{"s0", "s1"}, true},
		"both_followers":      {[]string{"s1", "s2"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.incrementOn("s0")
				time.Sleep(commitNoticeDelay)
				for _, name := range test.stalledNames {
					s.DiskFaults(name).Stall()
					defer time.AfterFunc(stallDuration, s.DiskFaults(name).Resume).Stop()
				}
				startedAt := time.Now()
				value, err := s.tryIncrement("s0")
				s.requireNoError(err)
				if latency := time.Since(startedAt); (latency >= stallDuration) != test.mustWait {
					t.Errorf("wrong quorum: latency=%v with stalled_names=%v for %v, expected must_wait=%t", latency, test.stalledNames, stallDuration, test.mustWait)
				}
				s.CutPower(s.StorageNames()...)
				s.Restart(s.StorageNames()...)
				s.WaitHealthy(recoveryTimeout)
				s.requireNextIncrement(value)
			}, disableController)
		})
	}
}
