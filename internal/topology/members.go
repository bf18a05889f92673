package topology

import (
	"slices"
	"strconv"

	"github.com/kiwave/kvgate/internal/wire"
)

// RelocateNodes returns state with the addresses that findAddress gives, and does not modify it. Status and
// trust-survivors need the nodes that have moved while the metadata shard cannot record that.
func RelocateNodes(state *wire.ClusterState, findAddress func(*wire.Node) string) *wire.ClusterState {
	if !slices.ContainsFunc(state.Nodes, func(node *wire.Node) bool { return findAddress(node) != node.Address }) {
		return state
	}
	relocated := state.CloneVT()
	for _, node := range relocated.Nodes {
		node.Address = findAddress(node)
	}
	return relocated
}

// AdmitNode adds joiner or updates its attributes. It retires no earlier identity with the same name and
// address, whose data directory may only be unmounted. See retirement.go. The drain of that identity continues,
// because a failing disk that is being drained can make its node quarantine the data.
func AdmitNode(state *wire.ClusterState, joiner *wire.Node) {
	if known := state.FindNode(joiner.Id); known != nil {
		known.Name, known.Zone, known.Address = joiner.Name, joiner.Zone, joiner.Address
		return
	}
	admitted := &wire.Node{Id: joiner.Id, Name: joiner.Name, Zone: joiner.Zone, Address: joiner.Address}
	for _, earlier := range slices.Backward(state.Nodes) {
		if earlier.Name == joiner.Name && earlier.Address == joiner.Address && !earlier.IsRetired() {
			if earlier.State == wire.NodeState_NODE_STATE_DRAINING && !earlier.IsRemoving() {
				admitted.State = earlier.State
			}
			break
		}
	}
	state.Nodes = append(state.Nodes, admitted)
}

// MatchesNode reports whether nameOrID is the name or the hexadecimal ID of node.
func MatchesNode(node *wire.Node, nameOrID string) bool {
	nodeID, err := strconv.ParseUint(nameOrID, 16, 64)
	return node.GetName() == nameOrID || err == nil && node.GetId() == nodeID
}

// ListAddresses returns the addresses of the nodes that are not retired.
func ListAddresses(state *wire.ClusterState) []string {
	var addresses []string
	for _, node := range state.GetNodes() {
		if !node.IsRetired() {
			addresses = append(addresses, node.Address)
		}
	}
	// A replaced node has the address of its successor.
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
