package topology

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kiwave/kvgate/internal/wire"
)

// NewDelta returns next without the shards that previous, which may be nil, has too. The shards are
// nearly all of a large cluster's state, and a change touches few of them.
func NewDelta(previous, next *wire.ClusterState) *wire.ClusterStateDelta {
	configIndexes := make(map[uint64]uint64, len(previous.GetShards()))
	for _, shard := range previous.GetShards() {
		configIndexes[shard.ShardId] = shard.ConfigIndex
	}
	var changed []*wire.ShardDescriptor
	for _, shard := range next.Shards {
		if configIndex, found := configIndexes[shard.ShardId]; !found || configIndex != shard.ConfigIndex {
			changed = append(changed, shard)
		}
	}
	return &wire.ClusterStateDelta{State: replaceShards(next, changed), ShardsDigest: computeShardsDigest(next.Shards)}
}

// ApplyDelta returns the state that delta describes, or nil if known lacks one of its shards.
func ApplyDelta(known *wire.ClusterState, delta *wire.ClusterStateDelta) *wire.ClusterState {
	if len(known.GetShards()) == 0 || known.ClusterId != delta.State.GetClusterId() || known.GetGeneration() != delta.State.GetGeneration() {
		return nil
	}
	shards := known.Shards
	if len(delta.State.GetShards()) > 0 {
		shards = MergeShards(shards, delta.State.Shards)
	}
	if computeShardsDigest(shards) != delta.ShardsDigest {
		return nil
	}
	return replaceShards(delta.State, shards)
}

// replaceShards returns a shallow copy of state. It keeps the unknown fields, which are those of a later release.
func replaceShards(state *wire.ClusterState, shards []*wire.ShardDescriptor) *wire.ClusterState {
	replaced := &wire.ClusterState{}
	source, target := state.ProtoReflect(), replaced.ProtoReflect()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
	target.SetUnknown(source.GetUnknown())
	replaced.Shards = shards
	return replaced
}

// computeShardsDigest relies on a shard's config_index to identify its descriptor, which holds within a generation.
func computeShardsDigest(shards []*wire.ShardDescriptor) uint64 {
	encoded := make([]byte, 0, 16*len(shards))
	for _, shard := range shards {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, shard.ShardId), shard.ConfigIndex)
	}
	return xxhash.Sum64(encoded)
}
