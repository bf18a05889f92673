package controller

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// relocateNodes returns state with the addresses that findAddress gives, and does not modify it. Status and
// trust-survivors need the nodes that have moved while the metadata shard cannot record that.
func relocateNodes(state *wire.ClusterState, findAddress func(*wire.Node) string) *wire.ClusterState {
	if !slices.ContainsFunc(state.Nodes, func(node *wire.Node) bool { return findAddress(node) != node.Address }) {
		return state
	}
	relocated := state.CloneVT()
	for _, node := range relocated.Nodes {
		node.Address = findAddress(node)
	}
	return relocated
}
