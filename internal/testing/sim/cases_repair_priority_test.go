package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The moves of a drain take all of the controller's and the sender's slots for over a minute, when one shard loses a voter.
func TestRepairOvertakesMoves(t *testing.T) {
	const bytesPerSecond, shardCount, repairedShardID = 32 << 10, 9, 9
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		s.putValues(24*shardCount, 16<<10, 0)
		for _, shardID := range s.ListShardIDs() {
			s.TransferLeadership(shardID, "s0")
		}
		s.addReadyStorage()
		s.drainNode("s2")
		time.Sleep(3 * time.Second)
		descriptor := s.GetReplicas(repairedShardID)["s0"].Shard
		if len(descriptor.Replicas) != wire.ReplicationFactor {
			t.Fatalf("descriptor={%v}, expected a shard whose move has not started", descriptor)
		}
		demoted := descriptor.FindReplicaOnNode(s.requireReport("s2").Node.Id)
		// The controller would promote the demoted voter again if it answered. The other shards keep theirs as a voter.
		s.Crash("s2")
		s.requireNoError(s.changeReplicas(repairedShardID, &wire.ChangeReplicas{DemoteReplicaId: demoted.Id}))
		s.WaitUntil(time.Second, func() error {
			return s.changeReplicas(repairedShardID, &wire.ChangeReplicas{RemoveReplicaId: demoted.Id})
		})
		// The shard's 400 KiB take 12 s at the full rate. The first four moves need 48 s.
		s.WaitUntil(25*time.Second, func() error {
			if replica := s.GetReplicas(repairedShardID)["s3"]; !replica.GetCaughtUp() {
				return fmt.Errorf("replica={%v} on s3 has not caught up", replica)
			}
			return nil
		})
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) {
		config.SnapshotBytesPerSecond = bytesPerSecond
		config.Controller.StableDelay = time.Hour
		config.Controller.DemoteRefusedDelay = time.Hour
		config.Controller.DemoteSilentDelay = time.Hour
	})
}
