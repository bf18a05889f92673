package adminclient

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestRevocationNamesOnlyOutdatedQuorums(t *testing.T) {
	state := &wire.ClusterState{Shards: []*wire.ShardDescriptor{{}}}
	for index, address := range []string{"a", "b", "c"} {
		nodeID := uint64(index + 1)
		state.Nodes = append(state.Nodes, &wire.Node{Id: nodeID, Address: address})
		replica := &wire.Replica{Id: nodeID, NodeId: nodeID, Role: wire.ReplicaRole_REPLICA_ROLE_VOTER}
		state.Shards[0].Replicas = append(state.Shards[0].Replicas, replica)
	}
	if addresses := listOutdatedQuorums(state, map[uint64]bool{1: true, 2: true}); len(addresses) > 0 {
		t.Errorf("addresses=%q, expected none for one outdated voter", addresses)
	}
	if addresses := listOutdatedQuorums(state, map[uint64]bool{1: true}); !slices.Equal(addresses, []string{"b", "c"}) {
		t.Errorf("addresses=%q, expected b and c", addresses)
	}
}
