package topology

import (
	"fmt"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func buildDeltaTestState() *wire.ClusterState {
	const shardCount = 16
	state := &wire.ClusterState{
		ClusterId: 1, Version: 5, TopologyVersion: 4, Nodes: []*wire.Node{{Id: 1}}, Config: &wire.ClusterConfig{Revision: 2},
		Shards: []*wire.ShardDescriptor{{ShardId: wire.MetadataShardID, HashRange: &wire.HashRange{}}},
	}
	for shardID := uint64(1); shardID <= shardCount; shardID++ {
		state.Shards = append(state.Shards, &wire.ShardDescriptor{ShardId: shardID, HashRange: &wire.HashRange{First: 100 * shardID, Last: 100*shardID + 99}})
	}
	return state
}

func TestDeltaCarriesOnlyChangedShards(t *testing.T) {
	for changedCount := range 3 {
		t.Run(fmt.Sprint(changedCount), func(t *testing.T) {
			previous, next := buildDeltaTestState(), buildDeltaTestState()
			next.Version, next.Config.Revision = 6, 3
			for index := range changedCount {
				next.Shards[3+index].ConfigIndex++
			}
			delta := NewDelta(previous, next)
			if len(delta.State.Shards) != changedCount {
				t.Errorf("the delta has %d shards, expected %d", len(delta.State.Shards), changedCount)
			}
			if applied := ApplyDelta(previous, delta); !applied.EqualVT(next) {
				t.Errorf("state=%v, expected %v", applied, next)
			}
		})
	}
}

func TestDeltaNeedsItsPredecessorsShards(t *testing.T) {
	previous, next, otherCluster := buildDeltaTestState(), buildDeltaTestState(), buildDeltaTestState()
	previous.Shards[2].ConfigIndex, next.Shards[2].ConfigIndex, otherCluster.Shards[2].ConfigIndex = 7, 7, 7
	next.Shards[3].ConfigIndex, otherCluster.ClusterId = 8, 2
	for name, known := range map[string]*wire.ClusterState{"no state": nil, "older shard": buildDeltaTestState(), "other cluster": otherCluster} {
		if applied := ApplyDelta(known, NewDelta(previous, next)); applied != nil {
			t.Errorf("%s: state=%v, expected nil", name, applied)
		}
	}
	if applied := ApplyDelta(previous, &wire.ClusterStateDelta{}); applied != nil {
		t.Errorf("empty delta: state=%v, expected nil", applied)
	}
}

// A field that the delta drops would be lost on every node.
func TestDeltaCoversEveryFieldOfState(t *testing.T) {
	state := buildDeltaTestState()
	state.FirstEquivalentVersion, state.LastEquivalentVersion = 1, 2
	state.Gateways = []*wire.KnownGateway{{Address: "gateway:1"}}
	state.EntryVersion, state.InitialEntryVersion = wire.MaxEntryVersion, new(uint32(wire.EntryVersion1))
	state.LastBackupUnixMs = 1
	copied := NewDelta(nil, state).State.ProtoReflect()
	for index := range copied.Descriptor().Fields().Len() {
		if field := copied.Descriptor().Fields().Get(index); !copied.Has(field) {
			t.Errorf("field=%s is missing from the delta", field.Name())
		}
	}
}
