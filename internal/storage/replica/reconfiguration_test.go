package replica

import (
	"testing"

	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestPlanDescriptorRejectsUnsafeSteps(t *testing.T) {
	twoVoters := newDescriptor(7, wire.RoleVoter, wire.RoleVoter, wire.RoleLearner)
	for name, step := range map[string]*wire.ChangeReplicas{
		"stale config index":       {ConfigIndex: 6, PromoteReplicaId: 3},
		"one voter would remain":   {ConfigIndex: 7, DemoteReplicaId: 2},
		"leader is demoted":        {ConfigIndex: 7, PromoteReplicaId: 3, DemoteReplicaId: 1},
		"voter is removed":         {ConfigIndex: 7, RemoveReplicaId: 2},
		"voter is promoted":        {ConfigIndex: 7, PromoteReplicaId: 2},
		"unknown replica":          {ConfigIndex: 7, DemoteReplicaId: 9},
		"second replica on a node": {ConfigIndex: 7, AddLearnerNodeId: 102},
		"empty change":             {ConfigIndex: 7},
	} {
		if next, err := planDescriptor(twoVoters, step, 1); err == nil {
			t.Errorf("%s: planned %v, expected an error", name, next)
		}
	}
}

// A replica that restarts builds Raft's configuration from the descriptor, while one that keeps
// running applies the change. Both must arrive at the same configuration.
func TestConfChangeAgreesWithDescriptor(t *testing.T) {
	current := newDescriptor(7, wire.RoleVoter, wire.RoleVoter, wire.RoleVoter, wire.RoleLearner)
	for name, step := range map[string]*wire.ChangeReplicas{
		"add":     {ConfigIndex: 7, AddLearnerNodeId: 200},
		"promote": {ConfigIndex: 7, PromoteReplicaId: 4},
		"demote":  {ConfigIndex: 7, DemoteReplicaId: 3},
		"swap":    {ConfigIndex: 7, PromoteReplicaId: 4, DemoteReplicaId: 3},
		"remove":  {ConfigIndex: 7, RemoveReplicaId: 4},
	} {
		next, err := planDescriptor(current, step, 1)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
		changer.Tracker.Config, changer.Tracker.Progress, err = confchange.Restore(changer, buildConfState(current))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		change := buildConfChange(current, next, nil)
		if autoLeave, isJoint := change.EnterJoint(); isJoint {
			changer.Tracker.Config, changer.Tracker.Progress, err = changer.EnterJoint(autoLeave, change.Changes...)
		} else {
			changer.Tracker.Config, changer.Tracker.Progress, err = changer.Simple(change.Changes...)
		}
		if err == nil {
			err = changer.Tracker.ConfState().Equivalent(buildConfState(next))
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
