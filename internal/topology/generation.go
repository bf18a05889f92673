package topology

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// namespaceIDPeriod keeps the namespace IDs that follow a generation well below wire.ShardKeyNamespaceBit.
const namespaceIDPeriod = 15 << 26

// AdvanceGeneration moves the counters of state into generation, above all that an earlier generation has used.
func AdvanceGeneration(state *wire.ClusterState, generation uint64) {
	state.Version = wire.AdvanceToGeneration(state.Version, wire.StateVersionMargin, generation)
	state.TopologyVersion = state.Version
	state.Config.Revision = wire.AdvanceToGeneration(state.Config.Revision, wire.RevisionMargin, generation)
	state.Config.NextNamespaceId = max(state.Config.NextNamespaceId+MaxNamespaceCount, uint32(generation%namespaceIDPeriod))
}

// SelectNewerState returns the current state, given a node's cached one and the one in the metadata shard. A
// generation is published without that shard, which may have committed changes that no node had cached by then.
// The result carries those into the generation. It modifies neither argument.
func SelectNewerState(cached, stored *wire.ClusterState) *wire.ClusterState {
	switch {
	case cached.Version <= stored.Version:
		return stored
	case cached.Version%wire.StateVersionMargin >= stored.Version%wire.StateVersionMargin:
		return cached
	}
	merged := cached.CloneVT()
	merged.Version, merged.Config, merged.EntryVersion = stored.Version, stored.Config.CloneVT(), max(cached.EntryVersion, stored.EntryVersion)
	for _, node := range stored.Nodes {
		switch index := slices.IndexFunc(merged.Nodes, func(known *wire.Node) bool { return known.Id == node.Id }); {
		case index < 0:
			merged.Nodes = append(merged.Nodes, node)
		case merged.Nodes[index].IsRetired():
		case node.IsRetired():
			// The generation may have made the node a shard's only survivor.
			merged.Nodes[index].MarkRemoving()
		default:
			merged.Nodes[index] = node
		}
	}
	AdvanceGeneration(merged, cached.GetGeneration())
	merged.Config.NextNamespaceId = cached.Config.NextNamespaceId
	return merged
}
