package replica

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyAnExchangeMayDemoteTheLeader(t *testing.T) {
	current := newDescriptor(7, wire.RoleVoter, wire.RoleVoter, wire.RoleVoter, wire.RoleLearner)
	step := &wire.ChangeReplicas{ConfigIndex: 7, DemoteReplicaId: 1, MayDemoteLeader: true}
	if next, err := planDescriptor(current, step, 1); err == nil {
		t.Errorf("planned %v without a promotion, expected an error", next)
	}
	step.PromoteReplicaId = 4
	if next, err := planDescriptor(current, step, 1); err != nil || next.FindReplica(1).Role != wire.RoleVoterOutgoing {
		t.Errorf("planned %v with error=%v, expected an outgoing leader", next, err)
	}
}
