package sim_test

// Each test in this file shows a known issue of the README, and fails once that issue is gone.

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// hasVoter reports whether the descriptor of shard 1 on s0 has a voter on the named node.
func (s *scenario) hasVoter(name string) bool {
	replica := s.GetReplicas(1)["s0"].GetShard().FindReplicaOnNode(s.requireReport(name).Node.Id)
	return replica != nil && replica.IsVoter()
}

func TestExpectedFailureVotersStayOnBothEndsOfACutLink(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.TransferLeadership(1, "s0")
		s.incrementOn("g0")
		s.Partition([]string{"s1"}, []string{"s2"})
		time.Sleep(3 * time.Minute)
		if !s.hasVoter("s1") || !s.hasVoter("s2") {
			t.Fatal("s1 or s2 is not a voter, so the known issue is gone")
		}
		s.Crash("s0")
		time.Sleep(15 * time.Second)
		if _, err := s.tryIncrement("g0"); err == nil {
			t.Error("a write succeeded without s0, so the known issue is gone")
		}
		s.Network.Heal()
		s.incrementOn("g0")
	})
}

func TestExpectedFailureRepairWaitsForLinkToSoleSpare(t *testing.T) {
	t.Parallel()
	for name, leaderName := range map[string]string{"link to the leader": "s1", "link to the follower": "s0"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
				s.addReadyStorage()
				s.TransferLeadership(1, leaderName)
				s.Partition([]string{"s1"}, []string{"s3"})
				s.Crash("s2")
				time.Sleep(time.Minute)
				if s.hasVoter("s3") {
					t.Fatal("s3 is a voter, so the known issue is gone")
				}
				s.incrementOn("g0")
				s.Network.Heal()
				s.WaitHealthy(recoveryTimeout)
				if !s.hasVoter("s3") {
					t.Error("s3 is not a voter although its link works")
				}
			})
		})
	}
}
