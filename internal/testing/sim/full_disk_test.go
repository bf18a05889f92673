package sim_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// Another program takes all free space at once, so s0's flushes or its Raft log get ENOSPC.
func TestSuddenlyFullDiskNeedsNoOperator(t *testing.T) {
	for name, segmentBytes := range map[string]int64{"flush fails": 64 << 20, "log write fails": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s1")
				s.putValues(1, 100, 0)
				s.DiskFaults("s0").SetFreeBytes(0)
				for range 40 {
					_ = s.putValue(s.getUnusedKey(), 16<<10) // Refusals are allowed until s0 notices.
				}
				time.Sleep(10 * time.Second)
				if s.DiskFaults("s0").InjectedErrorCount() == 0 {
					t.Fatal("the scenario needs a write of s0 to fail")
				}
				s.putValues(10, 100, 0)

				s.DiskFaults("s0").SetFreeBytes(-1)
				s.WaitHealthy(recoveryTimeout)
				if err := s.Storage("s0").Err(); err != nil {
					t.Fatalf("s0 stopped with error=%v", err)
				}
				s.CompareChecksums()
				s.verifyValues()
			}, disableController, func(_ string, config *node.StorageConfig) {
				config.LogSegmentBytes, config.CacheBytes = segmentBytes, 512<<10
			})
		})
	}
}

// Destroying a replica waits for a flush on a Raft worker, while the log and the heartbeats work.
func TestLeaderWithBlockedRaftWorkersIsReplaced(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.TransferLeadership(2, "s1")
		replicaID := s.GetReplicas(2)["s0"].ReplicaId
		s.DiskFaults("s0").SetDelayFilter(func(path string) bool { return strings.Contains(path, "/state/") })
		s.DiskFaults("s0").Stall()
		defer s.DiskFaults("s0").Resume()
		for _, change := range []*wire.ChangeReplicas{{DemoteReplicaId: replicaID}, {RemoveReplicaId: replicaID}} {
			s.WaitUntil(recoveryTimeout, func() error { return s.changeReplicas(2, change) })
		}
		request := &wire.ShardAdminRequest{
			ShardId: 2, Action: &wire.ShardAdminRequest_DestroyRemovedReplica{DestroyRemovedReplica: s.GetReplicas(2)["s1"].Shard},
		}
		answered := make(chan error, 1)
		go func() { answered <- s.AdministerShard("s0", request) }()
		stopWrites := s.startLoop(10*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			_, _ = s.kv.Put(ctx, s.getUnusedKey(), nil)
		})
		time.Sleep(failoverTimeout)
		stopWrites()
		if len(answered) > 0 {
			t.Fatalf("the scenario needs the destruction to block, but it returned error=%v", <-answered)
		}
		if leaderNodeID := s.GetReplicas(1)["s1"].LeaderNodeId; leaderNodeID == s.requireReport("s0").Node.Id {
			t.Errorf("s1 still follows s0 after %v", failoverTimeout)
		}
		s.putValues(20, 100, 0)
		s.DiskFaults("s0").Resume()
		if err := <-answered; err != nil {
			t.Logf("the destruction returned error=%v; the Raft log may have removed the replica first", err)
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.WorkerCount = 1 })
}

// Equal disks cross each threshold in turn, and compactions take them across it and back.
func TestEquallyFullDisksMoveNoLeader(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3}, func(t *testing.T, s *scenario) {
		setFreePercent := func(name string, percent int64) { s.DiskFaults(name).SetFreeBytes(smallReserveBytes * percent / 100) }
		s.putValues(10, 100, 0)
		s.requireNoEviction(func() {
			for _, fullName := range s.StorageNames() {
				for _, name := range s.StorageNames() {
					setFreePercent(name, 120)
				}
				setFreePercent(fullName, 80)
				time.Sleep(5 * time.Second)
				s.waitForRefusals(time.Second)
				s.putValues(10, 100, 0)
			}
			for _, name := range s.StorageNames() {
				setFreePercent(name, 80)
				time.Sleep(5 * time.Second)
			}
			s.waitForRefusals(time.Second, wire.RefusalReason_REFUSAL_REASON_DISK_FULL)
			s.verifyValues()
			s.deleteKeys(slices.Collect(maps.Keys(s.acknowledged)))
			for _, name := range s.StorageNames() {
				s.DiskFaults(name).SetFreeBytes(-1)
			}
			s.requireService(2 * time.Second)
			time.Sleep(5 * time.Second)
		})

		leaderName := s.FindLeader(1)
		setFreePercent(leaderName, 80)
		if time.Sleep(time.Second); s.FindLeader(1) == leaderName {
			t.Errorf("node=%s has the only full disk, and still leads", leaderName)
		}
	}, useSmallDisk)
}

func TestActionOnFullDisksAppliesNoneOfABatchWithAPut(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3}, func(t *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(smallReserveBytes * 8 / 10)
		}
		time.Sleep(time.Second)
		var reads, writes client.Batch
		for key := range s.acknowledged {
			reads.Get(key)
			writes.Delete(key)
		}
		writes.Put(s.getUnusedKey(), nil)
		ctx := client.WithAction(t.Context())
		_, err := s.kv.Do(ctx, &reads)
		s.requireNoError(err)
		results, _ := s.kv.Do(ctx, &writes)
		if err := results[writes.Len()-1].Err; !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("the put returned error=%v, expected a refusal", err)
		}
		s.verifyValues()
		for key := range s.acknowledged {
			s.requireNoError(s.kv.Delete(ctx, key))
		}
	}, useSmallDisk)
}
