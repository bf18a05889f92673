package sim_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// s0 and s3 are the nodes of zone0, so the whole zone is down after every exit of s3.
func TestRepairDoesNotAwaitDeadNodeBesideCrashLoopingSpare(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		s.addReadyStorage()
		failSnapshots := func() {
			s.DiskFaults("s3").SetFailureFilter(sim.IsIncomingFile)
			s.DiskFaults("s3").FailSyncs(syscall.EDQUOT)
		}
		failSnapshots()
		s.Crash("s0")
		s.waitForCause(time.Minute, "learner on s3 cannot store a snapshot")
		for cycleIndex := range 10 {
			s.Crash("s3")
			time.Sleep(3 * time.Second)
			if cycleIndex == 0 {
				s.AddStorage()
			}
			s.Restart("s3")
			failSnapshots()
			time.Sleep(2 * time.Second)
		}
		s.WaitHealthy(time.Second)
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) {
		config.Controller.StableDelay = time.Hour
		config.Controller.DemoteRefusedDelay = 2 * time.Second
		config.Controller.ReplaceRefusedDelay = 5 * time.Second
		config.Controller.ReplaceSilentDelay = 10 * time.Second
	})
}
