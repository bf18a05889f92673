package sim_test

// Each test in this file shows a documented limit that costs only time, and fails once that limit is gone.

import (
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// A run of losses is random, and most likely to move a leader before the links have a history. So the loss starts
// many times. See journal/bugs/equal-loss-evicts-nodes.md.
func TestEqualLossMovesLeaders(t *testing.T) {
	runScenario(t, evictionOptions, func(t *testing.T, s *scenario) {
		sumTerms := func() (sum uint64) {
			for shardID := range uint64(evictionOptions.ShardCount + 1) {
				sum += s.GetReplicas(shardID)[s.FindLeader(shardID)].GetTerm()
			}
			return sum
		}
		s.startActions(100*time.Millisecond, evictionOptions.ShardCount)
		initialSum := sumTerms()
		for range 100 {
			restore := s.SetPacketLoss(s.NodeNames(), s.NodeNames(), 0.1)
			time.Sleep(3 * time.Second)
			restore()
			if time.Sleep(15 * time.Second); sumTerms() > initialSum {
				return
			}
		}
		t.Error("no shard had an election, so the documented limit is gone")
	}, disableController)
}

// See journal/bugs/node-without-inodes-counts-as-healthy.md.
func TestRepairWaitsForVoterWithoutInodes(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(5, 100, 0)
		s.DiskFaults("s0").FailCreates(syscall.ENOSPC)
		time.Sleep(2 * time.Second)
		s.RestartWithEmptyDisk("s2")
		time.Sleep(2 * time.Minute)
		if s.GetReplicas(1)["s2"].GetCaughtUp() {
			t.Error("the new disk has a replica, so the documented limit is gone")
		}
		s.verifyValues()
		s.DiskFaults("s0").FailCreates(nil)
		s.WaitHealthy(recoveryTimeout)
		s.forEachLeader(s.verifyValues)
	})
}

// Without the demotion, s0 and s2 would be a quorum. See journal/bugs/disk-loss-after-demotion.md.
func TestDiskLossAfterDemotionNeedsOperator(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.Crash("s2")
		s.requireCause(12*time.Second, "only 2 voters")
		s.putValues(10, 100, 0)
		s.RestartWithEmptyDisk("s1")
		s.Restart("s2")
		time.Sleep(2 * time.Minute)
		if _, err := s.tryIncrement("g0"); err == nil {
			t.Fatal("the shard serves without a command, so the documented limit is gone")
		}
		_, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), []string{"s1"})
		s.requireNoError(err)
		s.WaitHealthy(2 * recoveryTimeout)
		s.verifyValues()
	})
}
