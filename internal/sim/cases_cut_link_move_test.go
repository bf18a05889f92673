package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/sim"
)

// s4 is in the zone of s1. Rebalancing never moves the metadata shard.
func TestVoterLeavesACutLink(t *testing.T) {
	t.Parallel()
	for _, leaderName := range []string{"s0", "s1", "s2"} {
		t.Run("leader "+leaderName, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(0, leaderName)
				s.TransferLeadership(1, leaderName)
				s.incrementOn("g0")
				s.Partition([]string{"s1"}, []string{"s2"})
				s.AddStorage()
				s.AddStorage()
				time.Sleep(3 * time.Minute)
				status, err := s.GetStatus()
				if err != nil || status.UnderReplicatedShardCount > 0 {
					t.Fatalf("problems=%v, error=%v, expected none", status.GetProblems(), err)
				}
				value := s.incrementOn("g0")
				s.Crash("s0", "s3")
				if next := s.incrementOn("g0"); next <= value {
					t.Errorf("counter=%d without the third zone, expected more than %d", next, value)
				}
			})
		})
	}
}
