package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The writes are too small to reach the followers' limit on deferred bytes.
func TestFollowersApplyDeferredEntriesWithoutFurtherWrites(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		for range 5 {
			s.putValues(20, 100, time.Millisecond)
			time.Sleep(500 * time.Millisecond)
			replicas := s.GetReplicas(1)
			lastIndex := replicas[s.FindLeader(1)].LastLogIndex
			for name, replica := range replicas {
				if replica.AppliedIndex != lastIndex {
					t.Fatalf("node=%s has applied_index=%d after 500 ms without writes, expected %d", name, replica.AppliedIndex, lastIndex)
				}
			}
		}
	}, disableController)
}
