package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// s0 and s3 are the nodes of one zone.
func TestRepairFollowsTheLastDeathInAZone(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 5, ShardCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		for _, name := range []string{"s0", "s3"} {
			s.Crash(name)
			time.Sleep(40 * time.Second)
			s.WaitHealthy(10 * time.Second)
		}
		s.Crash("s2")
		s.putValues(20, 100, 0)
		s.verifyValues()
	})
}
