package topology

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// Two generations can have different descriptors at one config_index, which the digest cannot tell apart.
func TestDeltaAppliesOnlyWithinItsGeneration(t *testing.T) {
	newState := func(nodeID, generation uint64) *wire.ClusterState {
		shard := &wire.ShardDescriptor{ConfigIndex: 20, Replicas: []*wire.Replica{{Id: 1, NodeId: nodeID}}}
		return &wire.ClusterState{ClusterId: 1, Version: generation*wire.StateVersionMargin + 5, Shards: []*wire.ShardDescriptor{shard}}
	}
	discarded, current := newState(1, 0), newState(2, 7)
	next := current.CloneVT()
	next.Version++
	delta := NewDelta(current, next)
	if state := ApplyDelta(discarded, delta); state != nil {
		t.Errorf("the delta applied to an earlier generation, and gave state=%v", state)
	}
	if state := ApplyDelta(current, delta); !state.EqualVT(next) {
		t.Errorf("state=%v, expected %v", state, next)
	}
}
