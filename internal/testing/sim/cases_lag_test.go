package sim_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestLaggingNodeReleasesSomeLeaderships(t *testing.T) {
	const shardCount, laggingName = 24, "s1"
	var processor *simnet.Processor
	options := sim.Options{GatewayCount: 3, ShardCount: shardCount, OmitsSyncedCopies: true}
	addProcessor := func(name string, config *node.StorageConfig) {
		if name == laggingName {
			processor = simnet.NewProcessor(config.Network, simnet.Costs{}, 1)
			config.Network = processor
		}
	}
	runScenario(t, options, func(t *testing.T, s *scenario) {
		var calls sync.WaitGroup
		t.Cleanup(calls.Wait)
		for _, partition := range findPartitionPerShard(s, shardCount) {
			operation := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partition)}
			s.startLoop(time.Duration(40+len(partition)+int(partition[len(partition)-1]%7))*time.Millisecond, func() {
				calls.Go(func() { _, _ = s.Execute("g0", operation.CloneVT()) }) // Any outcome is valid.
			})
		}
		checkLeaders := func(isExpected func(*wire.NodeStatus) bool) func() error {
			return func() error {
				status, err := s.GetStatus()
				for _, entry := range status.GetNodes() {
					if entry.Node.Name == laggingName && isExpected(entry) {
						return nil
					}
				}
				return fmt.Errorf("nodes=%v and err=%w, expected other leaderships of %s", status.GetNodes(), err, laggingName)
			}
		}
		time.Sleep(5 * time.Second)
		for range 50 {
			processor.Stall(26 * time.Millisecond)
			time.Sleep(27 * time.Millisecond)
		}
		time.Sleep(time.Second)
		// The controller must not undo the release during the probation.
		s.requireNoEviction(func() { time.Sleep(7 * time.Second) })
		s.WaitUntil(time.Second, checkLeaders(func(entry *wire.NodeStatus) bool {
			return entry.ReleasedFraction > 0 && entry.LeaderCount > 0 && entry.LeaderCount < shardCount/3-1
		}))
		s.WaitUntil(time.Minute, checkLeaders(func(entry *wire.NodeStatus) bool { return entry.LeaderCount >= shardCount/3-1 }))
	}, addProcessor)
}
