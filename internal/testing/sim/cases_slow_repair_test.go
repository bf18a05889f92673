package sim_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// s0 leads every shard when the repair starts, so some transfers also wait for a slot for longer than the timeout.
func TestRepairOutlastsTheLearnerTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("the transfers take over a minute with the race detector")
	}
	const learnerTimeout, shardCount = 6 * time.Second, 16
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		s.putValues(512, 8<<10, 0)
		s.Crash("s2")
		time.Sleep(15 * time.Second)
		for _, shardID := range s.ListShardIDs() {
			s.TransferLeadership(shardID, "s0")
		}
		startedAt := time.Now()
		s.RestartWithEmptyDisk("s2")
		s.WaitHealthy(3 * time.Minute)
		if elapsed := time.Since(startedAt); elapsed < 4*learnerTimeout {
			t.Fatalf("the repair took %v, and the scenario needs %v", elapsed, 4*learnerTimeout)
		}
		if count := s.CountLogs("remove a corrupt or stuck learner"); count > 0 {
			t.Errorf("removed_learner_count=%d, expected 0", count)
		}
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) {
		config.Controller.LearnerTimeout, config.Controller.StableDelay, config.SnapshotBytesPerSecond = learnerTimeout, time.Hour, 96<<10
	})
}

func TestSnapshotEndsWhenItsFollowerIsRemoved(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		var chunkCount atomic.Int64
		s.setFilter(func(sent frame) frameAction {
			if sent.decodeRequest(wire.Method_METHOD_SNAPSHOT, &wire.SnapshotChunk{}) {
				chunkCount.Add(1)
			}
			return deliverFrame
		})
		s.putValues(192, 16<<10, 0)
		s.addReadyStorage()
		targetID := s.requireReport("s3").Node.Id
		s.WaitUntil(recoveryTimeout, func() error { return s.changeReplicas(1, &wire.ChangeReplicas{AddLearnerNodeId: targetID}) })
		time.Sleep(3 * time.Second)
		replicaID := s.GetReplicas(1)["s3"].ReplicaId
		s.WaitUntil(recoveryTimeout, func() error { return s.changeReplicas(1, &wire.ChangeReplicas{RemoveReplicaId: replicaID}) })
		removalCount := chunkCount.Load()
		time.Sleep(20 * time.Second)
		if finalCount := chunkCount.Load(); removalCount == 0 || finalCount > removalCount+1 {
			t.Errorf("chunk_count=%d at the removal and %d later, expected a started transfer and at most one more chunk", removalCount, finalCount)
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = 256 << 10 })
}

func TestRepairFinishesBehindASlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("the transfers take over a minute with the race detector")
	}
	const bytesPerSecond, dataBytes, valueBytes = 100 << 10, 8 << 20, 16 << 10
	limiter := rate.NewLimiter(rate.Inf, 1500)
	runScenario(t, sim.Options{ShardCount: 8}, func(_ *testing.T, s *scenario) {
		s.putValues(dataBytes/valueBytes, valueBytes, 0)
		limiter.SetLimit(bytesPerSecond)
		s.RestartWithEmptyDisk("s2")
		time.Sleep(time.Second * dataBytes / bytesPerSecond)
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	}, func(name string, config *node.StorageConfig) {
		if name == "s2" {
			config.Network = sim.NewThrottledNetwork(config.Network, limiter)
		}
	})
}

// s3 is the only spare in the zone of s0. Its quota fails only snapshots, so it stays live, with free space.
func TestRepairAvoidsASpareThatCannotStoreSnapshots(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		s.addReadyStorage()
		s.DiskFaults("s3").SetFailureFilter(sim.IsIncomingFile)
		s.DiskFaults("s3").FailSyncs(syscall.EDQUOT)
		s.Crash("s0")
		s.waitForCause(time.Minute, "learner on s3 cannot store a snapshot: "+syscall.EDQUOT.Error())
		s.AddStorage()
		s.WaitHealthy(10 * time.Second)
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) { config.Controller.StableDelay = time.Hour })
}

// s2 is too far behind to count as caught up, and its disk never gets space again.
func TestAddedNodeReplacesAVoterThatWasLeftBehind(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.startLoop(100*time.Millisecond, func() { s.DiskFaults("s2").SetFreeBytes(sim.DiskReserveBytes / 10) })
		time.Sleep(5 * time.Second)
		s.putValues(1500, 10, 0)
		s.waitForCause(5*time.Second, "voter on s2 is catching up")
		for range sim.ZoneCount {
			s.AddStorage()
		}
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	})
}
