package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// configureEarlierController gives s1 entry version 3 and a controller that takes no step, and makes s0 serve the joins.
func configureEarlierController(name string, config *node.StorageConfig) {
	config.Seeds = []string{sim.GetAddress("s0")}
	if name == "s1" {
		config.MaxEntryVersion = wire.EntryVersion3
		disableController(name, config)
	}
}

// promoteLearners takes the one step that is left to an earlier controller.
func (s *scenario) promoteLearners(name string) {
	s.t.Helper()
	for _, shardID := range []uint64{wire.MetadataShardID, 1} {
		s.WaitUntil(5*time.Second, func() error {
			learner := s.GetReplicas(shardID)[name]
			if !learner.GetCaughtUp() {
				return errors.New("the node has no learner that is caught up")
			}
			return s.changeReplicas(shardID, &wire.ChangeReplicas{PromoteReplicaId: learner.ReplicaId})
		})
	}
}

func TestReplacedDiskIsRepairedAtOnceUnderEarlierController(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.TransferLeadership(wire.MetadataShardID, "s1")
		formerNodeID := s.listNodeIDs()["s2"]
		s.RestartWithEmptyDisk("s2")
		time.Sleep(3 * time.Second)
		s.promoteLearners("s2")
		time.Sleep(3 * time.Second)
		if s.Storage("s0").Node().ClusterState().FindNode(formerNodeID).IsRetired() {
			t.Error("the former identity is retired under a controller that fences no promotion")
		}
		s.verifyValues()
	}, configureEarlierController)
}

func TestRemovedNodeIsRetiredAtOnceUnderEarlierController(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		nodeID := s.listNodeIDs()["s2"]
		s.Crash("s2")
		time.Sleep(time.Second)
		s.requireNoError(s.removeNodeOn("s0", "s2"))
		// An earlier controller gives a node in any other state new replicas, and fences no promotion.
		s.WaitUntil(time.Second, func() error {
			if member := s.Storage("s0").Node().ClusterState().FindNode(nodeID); member.State != wire.NodeState_NODE_STATE_DRAINING {
				return fmt.Errorf("member=%v is not draining", member)
			}
			return nil
		})
		s.waitForRetirement(nodeID)
		for _, shardID := range []uint64{wire.MetadataShardID, 1} {
			if replica := s.GetReplicas(shardID)[s.FindLeader(shardID)].Shard.FindReplicaOnNode(nodeID); replica != nil {
				t.Errorf("shard_id=%d has replica=%v on the retired node", shardID, replica)
			}
		}
	}, configureEarlierController)
}

func (s *scenario) removeNodeOn(server, name string) error {
	request, response := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: name}}, &wire.AdminResponse{}
	return errors.Join(s.Call(server, wire.Method_METHOD_CLUSTER_ADMIN, request, response), response.Err())
}

func TestRemovalRetiresBothIdentitiesOfReplacedDiskDuringUpgrade(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		formerNodeID := s.listNodeIDs()["s2"]
		s.RestartWithEmptyDisk("s2")
		time.Sleep(3 * time.Second)
		s.promoteLearners("s2")
		// The earlier controller removes the former identity's learners.
		for _, shardID := range []uint64{wire.MetadataShardID, 1} {
			s.WaitUntil(5*time.Second, func() error {
				learner := s.GetReplicas(shardID)[s.FindLeader(shardID)].GetShard().FindReplicaOnNode(formerNodeID)
				return s.changeReplicas(shardID, &wire.ChangeReplicas{RemoveReplicaId: learner.GetId()})
			})
		}
		nodeID := s.requireReport("s2").Node.Id
		s.Crash("s2")
		time.Sleep(time.Second)
		s.requireNoError(s.removeNodeOn("s0", "s2"))
		s.waitForRetirement(nodeID)
		s.waitForRetirement(formerNodeID)
	}, configureEarlierController)
}
