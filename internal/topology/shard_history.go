package topology

import "github.com/kiwave/kvgate/internal/wire"

// ShardHistory is a cluster state, and the version at which one process saw each of its shards change. It is immutable.
type ShardHistory struct {
	state *wire.ClusterState
	// firstVersion is that of the earliest state in the history, and changedAt is parallel to state.Shards.
	firstVersion uint64
	changedAt    []uint64
}

// Extend returns the history that ends at next, which need not be the next version. Both may be nil.
func (h *ShardHistory) Extend(next *wire.ClusterState) *ShardHistory {
	if next == nil {
		return nil
	}
	extended := &ShardHistory{state: next, firstVersion: next.Version, changedAt: make([]uint64, len(next.Shards))}
	// Only within a generation does a config_index identify a descriptor.
	if h == nil || h.state.GetGeneration() != next.GetGeneration() {
		return extended
	}
	indexByID, keptCount := make(map[uint64]int, len(h.changedAt)), 0
	for index, shard := range h.state.Shards {
		indexByID[shard.ShardId] = index
	}
	for index, shard := range next.Shards {
		extended.changedAt[index] = next.Version
		if previous, found := indexByID[shard.ShardId]; found {
			if keptCount++; h.state.Shards[previous].ConfigIndex == shard.ConfigIndex {
				extended.changedAt[index] = h.changedAt[previous]
			}
		}
	}
	// Only the whole list shows that a forced reconfiguration has discarded a shard.
	if keptCount == len(h.changedAt) {
		extended.firstVersion = h.firstVersion
	}
	return extended
}

// BuildChanges returns the state of wire.WatchClusterStateResponse.omits_known_shards, or nil if the history starts after knownVersion.
func (h *ShardHistory) BuildChanges(knownVersion uint64) *wire.ClusterState {
	if knownVersion < h.firstVersion {
		return nil
	}
	changes := &wire.ClusterState{ClusterId: h.state.ClusterId, Version: h.state.Version, Nodes: h.state.Nodes, Config: h.state.Config}
	for index, version := range h.changedAt {
		if version > knownVersion {
			changes.Shards = append(changes.Shards, h.state.Shards[index])
		}
	}
	return changes
}
