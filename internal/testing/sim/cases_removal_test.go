package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// runWithEachControllerVersion has the controller run on s1, once with the entry version of wire.OldestRelease.
func runWithEachControllerVersion(t *testing.T, run func(t *testing.T, s *scenario)) {
	t.Parallel()
	for _, entryVersion := range []uint32{wire.EntryVersion4, wire.MaxEntryVersion} {
		t.Run(fmt.Sprint("entry_version=", entryVersion), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				s.TransferLeadership(wire.MetadataShardID, "s1")
				run(t, s)
				s.verifyValues()
			}, func(name string, config *node.StorageConfig) {
				if name == "s1" {
					config.MaxEntryVersion = entryVersion
				}
			})
		})
	}
}

func TestReplacedDiskIsRepairedAtOnce(t *testing.T) {
	runWithEachControllerVersion(t, func(_ *testing.T, s *scenario) {
		formerNodeID := s.listNodeIDs()["s2"]
		s.RestartWithEmptyDisk("s2")
		time.Sleep(3 * time.Second)
		s.WaitHealthy(5 * time.Second)
		s.waitForRetirement(formerNodeID)
	})
}

func TestRemovedNodeIsRetiredAtOnceWithoutSpare(t *testing.T) {
	runWithEachControllerVersion(t, func(t *testing.T, s *scenario) {
		nodeID := s.listNodeIDs()["s2"]
		s.Crash("s2")
		time.Sleep(time.Second)
		s.requireNoError(s.removeNode("s2"))
		s.waitForRetirement(nodeID)
		for _, shardID := range []uint64{wire.MetadataShardID, 1} {
			if replica := s.GetReplicas(shardID)[s.FindLeader(shardID)].Shard.FindReplicaOnNode(nodeID); replica != nil {
				t.Errorf("shard_id=%d has replica=%v on the retired node", shardID, replica)
			}
		}
	})
}

func TestRemovalAfterReplacedDiskRetiresBothIdentities(t *testing.T) {
	runWithEachControllerVersion(t, func(_ *testing.T, s *scenario) {
		formerNodeID := s.listNodeIDs()["s2"]
		s.RestartWithEmptyDisk("s2")
		time.Sleep(3 * time.Second)
		s.WaitHealthy(5 * time.Second)
		nodeID := s.requireReport("s2").Node.Id
		s.Crash("s2")
		time.Sleep(time.Second)
		s.requireNoError(s.removeNode("s2"))
		s.waitForRetirement(nodeID)
		s.waitForRetirement(formerNodeID)
	})
}
