package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// s0 and s1 are the only live voters, so an election or a stall of s0 would stop the shard.
func TestSlowReadsKeepRequiredVoterInQuorum(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.startUncachedReads(1)
		s.Crash("s2")
		time.Sleep(time.Second)
		term := s.GetReplicas(1)["s1"].Term
		s.DiskFaults("s0").SetReadLatency(30 * time.Second)
		defer s.DiskFaults("s0").SetReadLatency(0)
		time.Sleep(12 * time.Second)
		if isStalled, currentTerm := s.requireReport("s0").DiskStalled, s.GetReplicas(1)["s1"].Term; isStalled || currentTerm != term {
			t.Errorf("disk_stalled=%t, term=%d, expected no stall and term=%d", isStalled, currentTerm, term)
		}
	}, disableController)
}
