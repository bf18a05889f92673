package sim_test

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

func TestVoterLeavesOneEndOfACutLink(t *testing.T) {
	t.Parallel()
	for name, leaderName := range map[string]string{"the third voter leads": "s0", "one end leads": "s1"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
				s.addReadyStorage()
				s.TransferLeadership(1, leaderName)
				s.incrementOn("g0")
				s.Partition([]string{"s1"}, []string{"s2"})
				time.Sleep(3 * time.Minute)
				if s.hasVoter("s1") == s.hasVoter("s2") || !s.hasVoter("s3") {
					t.Fatalf("replicas=%v, expected voters on s3 and on one of s1 and s2", s.GetReplicas(1))
				}
				s.Crash("s0")
				time.Sleep(15 * time.Second)
				s.incrementOn("g0")
				s.Network.Heal()
				s.incrementOn("g0")
			})
		})
	}
}

func TestRepairUsesSoleSpareBehindACutLink(t *testing.T) {
	t.Parallel()
	for name, leaderName := range map[string]string{"link to the leader": "s1", "link to the follower": "s0"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
				s.addReadyStorage()
				s.TransferLeadership(1, leaderName)
				s.Partition([]string{"s1"}, []string{"s3"})
				s.Crash("s2")
				time.Sleep(time.Minute)
				if !s.hasVoter("s3") {
					t.Fatalf("replicas=%v, expected a voter on s3", s.GetReplicas(1))
				}
				s.Crash("s1")
				s.incrementOn("g0")
			})
		})
	}
}
