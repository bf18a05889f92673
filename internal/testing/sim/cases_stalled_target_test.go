package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// s3 is the only spare. Its only blocked syncs are those of incoming snapshots, so it reports no stalled disk.
func TestRepairAvoidsASpareWhoseSnapshotSyncHangs(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*scenario){
		"added_node":   func(s *scenario) { s.AddStorage() },
		"resumed_disk": func(s *scenario) { s.DiskFaults("s3").Resume() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.putValues(20, 100, 0)
				s.addReadyStorage()
				disk := s.DiskFaults("s3")
				disk.SetDelayFilter(sim.IsIncomingFile)
				disk.Stall()
				defer disk.Resume()
				s.Crash("s0")
				s.waitForCause(90*time.Second, "learner on s3 cannot store a snapshot: a write has not finished")
				endWait(s)
				s.WaitHealthy(10 * time.Second)
				s.verifyValues()
			}, func(_ string, config *node.StorageConfig) { config.Controller.StableDelay = time.Hour })
		})
	}
}
