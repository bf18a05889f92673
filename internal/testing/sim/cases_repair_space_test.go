package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// Each surviving node has space for a third more data, and the repair of all shards would add half.
// The lost zone has one node, so its repair does not wait for 10 minutes.
func TestRepairAfterZoneOutageKeepsWritesWorking(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 5, ShardCount: 12, OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		s.putValues(768, 64<<10, 10*time.Millisecond)
		time.Sleep(15 * time.Second)
		lostNames := []string{"s2"}
		s.Crash(lostNames...)
		for _, name := range s.listOtherNodes(lostNames...) {
			s.DiskFaults(name).SetFreeBytes(sim.DiskReserveBytes + 10<<20)
		}
		time.Sleep(time.Minute)
		s.putValues(200, 1<<10, 10*time.Millisecond)
		for _, name := range s.listOtherNodes(lostNames...) {
			if report := s.requireReport(name); report.DiskFull {
				t.Errorf("node=%s is full, with free_bytes=%d", name, report.DiskFreeBytes)
			}
		}
		status, err := adminclient.FetchStatus(t.Context(), s.Pool, s.StorageAddresses())
		s.requireNoError(err)
		if len(status.Problems) == 0 || len(status.Problems) >= 12 || !strings.Contains(status.Problems[0].Cause, "usable disk space") {
			t.Fatalf("problems=%v, expected that some shards are repaired and the others wait for space", status.Problems)
		}
		shardID := status.Problems[0].ShardId
		nextReplicaID := s.GetReplicas(shardID)[s.FindLeader(shardID)].Shard.NextReplicaId
		s.Restart(lostNames...)
		s.WaitUntil(recoveryTimeout, func() error {
			descriptor := s.GetReplicas(shardID)[s.FindLeader(shardID)].Shard
			for _, replica := range descriptor.Replicas {
				if !replica.IsVoter() || replica.Id >= nextReplicaID {
					return fmt.Errorf("descriptor={%v}, expected its three earlier replicas as voters", descriptor)
				}
			}
			return nil
		})
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	})
}
