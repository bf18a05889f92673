package sim_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/sim"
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

func TestRemovedNodeIsDemotedAtOnceUnderEarlierController(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		nodeID := s.listNodeIDs()["s2"]
		s.Crash("s2")
		time.Sleep(time.Second)
		request := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: "s2"}}
		s.requireNoError(s.Call("s0", wire.Method_METHOD_CLUSTER_ADMIN, request, &wire.AdminResponse{}))
		time.Sleep(2 * time.Second)
		if s.Storage("s0").Node().ClusterState().FindNode(nodeID).IsRetired() {
			t.Error("the node is retired under a controller that fences no promotion")
		}
		// The second request retires only a node that is a voter of no shard.
		s.requireNoError(s.Call("s0", wire.Method_METHOD_CLUSTER_ADMIN, request, &wire.AdminResponse{}))
		s.waitForRetirement(nodeID)
	}, configureEarlierController)
}

// The following tests show known issues of the README, and fail once those are gone.

func TestExpectedFailureRemovedNodeStaysUnderEarlierController(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		nodeID := s.listNodeIDs()["s2"]
		s.Crash("s2")
		time.Sleep(time.Second)
		request := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: "s2"}}
		s.requireNoError(s.Call("s0", wire.Method_METHOD_CLUSTER_ADMIN, request, &wire.AdminResponse{}))
		time.Sleep(10 * time.Second)
		if state := s.Storage("s0").Node().ClusterState().FindNode(nodeID).State; state != wire.NodeState_NODE_STATE_REMOVING {
			t.Errorf("state=%v, expected the node to stay removing", state)
		}
	}, configureEarlierController)
}

func TestExpectedFailureNameOfReplacedDiskIsAmbiguousDuringUpgrade(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		s.RestartWithEmptyDisk("s2")
		time.Sleep(3 * time.Second)
		s.promoteLearners("s2")
		s.Crash("s2")
		time.Sleep(time.Second)
		request, response := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: "s2"}}, &wire.AdminResponse{}
		if err := errors.Join(s.Call("s0", wire.Method_METHOD_CLUSTER_ADMIN, request, response), response.Err()); err == nil || !strings.Contains(err.Error(), "ambiguous") {
			t.Errorf("error=%v, expected an ambiguous name", err)
		}
	}, configureEarlierController)
}
