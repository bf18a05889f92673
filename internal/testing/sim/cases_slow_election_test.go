package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// A vote and the leader's first entry each wait for their own fsync and for the one in progress.
func TestElectionOnEquallySlowDisksTakesFewSyncs(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second} {
		for _, isTransfer := range []bool{false, true} {
			t.Run(fmt.Sprintf("latency=%v/transfer=%t", latency, isTransfer), func(t *testing.T) {
				runScenario(t, sim.Options{ShardCount: 4}, func(t *testing.T, s *scenario) {
					s.putValues(10, 100, 0)
					shardIDs := s.ListShardIDs()
					for _, shardID := range shardIDs {
						s.TransferLeadership(shardID, "s0")
					}
					for _, name := range s.StorageNames() {
						s.DiskFaults(name).SetSyncLatency(latency)
					}
					s.startLoop(latency/2, func() { _, _ = s.tryIncrement("s0") }) // It only keeps the disks busy.
					time.Sleep(4 * latency)
					if isTransfer {
						_ = s.Storage("s0").Shutdown(t.Context()) // Only the survivors matter.
					}
					s.Crash("s0")
					s.WaitUntil(5*latency+peerTimeout, func() error {
						for _, shardID := range shardIDs {
							if replicas := s.GetReplicas(shardID); !replicas["s1"].GetServing() && !replicas["s2"].GetServing() {
								return fmt.Errorf("shard_id=%d has no leader: %v", shardID, replicas)
							}
						}
						return nil
					})
					s.verifyValues()
				}, disableController)
			})
		}
	}
}
