package topology

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// ShardMap keeps the newest of the committed descriptors of each shard, by shard ID. A descriptor also
// gives the first descriptors of its children, so a map that starts from a cluster state has no gap.
type ShardMap map[uint64]*wire.ShardDescriptor

// NewShardMap returns a map of descriptors.
func NewShardMap(descriptors []*wire.ShardDescriptor) ShardMap {
	shards := make(ShardMap, len(descriptors))
	for _, descriptor := range descriptors {
		shards.Add(descriptor)
	}
	return shards
}

// Add ignores a descriptor that is nil or outdated.
func (m ShardMap) Add(descriptor *wire.ShardDescriptor) {
	if descriptor == nil {
		return
	}
	if known := m[descriptor.ShardId]; known != nil && !descriptor.IsNewerThan(known) {
		return
	}
	m[descriptor.ShardId] = descriptor
	for _, split := range descriptor.Splits {
		m.Add(split.Child)
	}
}

// List returns the shards in hash order. A shard overlaps its parent if the map has only a descriptor from
// before the split. superseded has, by the ID of each shard that a forced reconfiguration has discarded,
// the descriptor that proves it. Those shards are not listed.
func (m ShardMap) List() (shards []*wire.ShardDescriptor, superseded map[uint64]*wire.ShardDescriptor) {
	sorted := make([]*wire.ShardDescriptor, 0, len(m))
	for _, descriptor := range m {
		sorted = append(sorted, descriptor)
	}
	slices.SortFunc(sorted, func(a, b *wire.ShardDescriptor) int {
		return cmp.Compare(a.HashRange.GetFirst(), b.HashRange.GetFirst())
	})
	superseded = map[uint64]*wire.ShardDescriptor{}
	for _, descriptor := range sorted {
		if len(shards) > 0 && shards[len(shards)-1].Supersedes(descriptor) {
			superseded[descriptor.ShardId] = shards[len(shards)-1]
		} else {
			shards = append(shards, descriptor)
		}
	}
	return shards, superseded
}

// MergeShards returns the shards of a cluster state, updated from newer. To cover every hash exactly
// once, it omits a child until its parent's descriptor shows the split.
func MergeShards(stored, newer []*wire.ShardDescriptor) []*wire.ShardDescriptor {
	shards, _ := NewShardMap(slices.Concat(stored, newer)).List()
	merged := shards[:1]
	for _, descriptor := range shards[1:] {
		if descriptor.HashRange.GetFirst() > merged[len(merged)-1].HashRange.GetLast() {
			merged = append(merged, descriptor)
		}
	}
	return merged
}
