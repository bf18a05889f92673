package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// checkExclusion returns nil if s0 has no replicas, no shard has a problem, and the status gives cause for s0.
func (s *scenario) checkExclusion(cause string) error {
	status, err := s.GetStatus()
	if err != nil {
		return err
	}
	if node := status.Nodes[0]; node.ReplicaCount > 0 || len(status.Problems) > 0 || node.Live && !strings.Contains(node.ExclusionCause, cause) {
		return fmt.Errorf("node=%v, problems=%v, expected no replicas, no problems and cause=%q", node, status.Problems, cause)
	}
	return nil
}

func TestFailingNodeGetsNoReplicasFromAnyController(t *testing.T) {
	t.Parallel()
	for cause, injectFault := range map[string]func(*scenario) (heal func()){
		"peers": func(s *scenario) func() {
			s.CutConnections([]string{"s0"}, s.listOtherNodes("s0"))
			return s.Network.Heal
		},
		"crash loop": func(s *scenario) func() { return s.startCrashLoop("s0", 8*time.Second) },
	} {
		t.Run(cause, func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(t *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				heal := injectFault(s)
				s.WaitUntil(3*time.Minute, func() error { return s.checkExclusion(cause) })
				additionCount := s.CountLogs("add a learner")
				for _, name := range []string{"s1", "s2"} {
					time.Sleep(35 * time.Second)
					s.TransferLeadership(wire.MetadataShardID, name)
				}
				time.Sleep(15 * time.Second)
				s.requireNoError(s.checkExclusion(cause))
				if count := s.CountLogs("add a learner"); count != additionCount {
					t.Errorf("addition_count=%d, expected %d", count, additionCount)
				}
				heal()
				s.WaitUntil(recoveryTimeout, func() error {
					if replicas := s.requireReport("s0").Replicas; len(replicas) == 0 {
						return fmt.Errorf("replicas=%v, expected some on s0 after the end of its fault", replicas)
					}
					return s.CheckHealthy()
				})
				s.verifyValues()
			})
		})
	}
}

// The cut begins after the peers of s0 have become idle, so it is first seen when a repair has chosen s0.
func TestRepairDoesNotAwaitEmptyLearner(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 5, ShardCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.Crash("s0")
		s.WaitUntil(time.Minute, func() error { return s.checkExclusion("") })
		time.Sleep(35 * time.Second)
		s.CutConnections([]string{"s0"}, s.listOtherNodes("s0"))
		s.Restart("s0")
		s.Crash("s3")
		s.WaitUntil(45*time.Second, func() error {
			status, err := s.GetStatus()
			for _, problem := range status.GetProblems() {
				if strings.Contains(problem.Cause, "only 2 voters") || strings.Contains(problem.Cause, "voter on s3") {
					return fmt.Errorf("problem=%v, expected three working voters", problem)
				}
			}
			return err
		})
	})
}
