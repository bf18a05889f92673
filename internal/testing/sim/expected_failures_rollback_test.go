package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The test shows a known issue of the README, and fails once that is gone. See journal/bugs/rollback-keeps-replaced-identity.md.
func TestExpectedFailureRollbackInheritsReplacedIdentity(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		formerNodeID := s.listNodeIDs()["s2"]
		s.RestartWithEmptyDisk("s2")
		time.Sleep(time.Minute)
		// An earlier release retires an identity only while it admits the successor.
		state := s.Storage("s0").Node().ClusterState()
		if state.FindNode(s.requireReport("s2").Node.Id) == nil || state.FindNode(formerNodeID).GetState() != wire.NodeState_NODE_STATE_ACTIVE {
			t.Errorf("nodes=%v, expected both identities of s2, with the former one active", state.Nodes)
		}
	}, configureEarlierController)
}
