package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestDrainContinuesUnderNewIdentity(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(t *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		requireReplicasAfterWipe := func(expectsReplicas bool) {
			t.Helper()
			s.RestartWithEmptyDisk("s0")
			time.Sleep(20 * time.Second)
			s.WaitHealthy(recoveryTimeout)
			if replicas := s.requireReport("s0").Replicas; len(replicas) > 0 != expectsReplicas {
				t.Fatalf("replica_count=%d, expects_replicas=%t", len(replicas), expectsReplicas)
			}
		}
		s.drainNode("s0")
		requireReplicasAfterWipe(false)
		s.requireNoError(s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: "s0"}}))
		requireReplicasAfterWipe(true)
		s.verifyValues()
	})
}
