package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// s1 and s2 begin a term during the stall, and the votes for it are lost.
func TestElectionResumesWhenStallOfAllDisksEnds(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).Stall()
		}
		_, _ = s.tryIncrement("s0") // It only starts an fsync on every node.
		s.Partition([]string{"s0"}, []string{"s1", "s2"})
		time.Sleep(20 * time.Second)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).Resume()
		}
		s.WaitUntil(time.Second, func() error {
			if replicas := s.GetReplicas(1); !replicas["s1"].GetServing() && !replicas["s2"].GetServing() {
				return fmt.Errorf("the shard has no leader: %v", replicas)
			}
			return nil
		})
	}, disableController)
}
