package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// Only s1 can lead shard 1, and no election of its term is in progress. Writes to shard 2 keep the slow disk of s2 busy.
func TestRestartedVoterWithLongestLogAwaitsNoVotes(t *testing.T) {
	const latency = time.Second
	runScenario(t, sim.Options{ShardCount: 2}, func(_ *testing.T, s *scenario) {
		partitions := findPartitionPerShard(s, 2)
		put := func(name string, shardID uint64) error {
			_, err := s.Execute(name, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte(partitions[shardID])})
			return err
		}
		s.TransferLeadership(1, "s0")
		s.TransferLeadership(2, "s2")
		s.Network.Block("s0", "s2")
		s.requireNoError(put("s0", 1))
		s.Crash("s0")
		s.Crash("s1")
		s.DiskFaults("s2").SetSyncLatency(latency)
		s.Restart("s1")
		for range 3 {
			s.startLoop(latency/4, func() { _ = put("s2", 2) }) // It only keeps the disk busy.
			time.Sleep(latency / 3)
		}
		s.WaitUntil(8*latency, func() error {
			if replica := s.GetReplicas(1)["s1"]; !replica.GetServing() {
				return fmt.Errorf("s1 does not lead: %v", replica)
			}
			return nil
		})
	}, disableController)
}
