package placement

import (
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// SetNodeState changes a node in view.state.
func SetNodeState(view *ClusterView, nameOrID string, nodeState wire.NodeState) error {
	node, err := ResolveNode(view, nameOrID)
	if err != nil {
		return err
	}
	if node.IsRetired() {
		return wire.NewRequestError(wire.CodeConditionFailed, "node %q is retired", nameOrID)
	}
	if nodeState == wire.NodeState_NODE_STATE_DRAINING && node.State != nodeState {
		// The identities at one address are one node.
		remainingAddresses := map[string]bool{}
		for _, other := range view.Nodes {
			if other.Address != node.Address && !other.IsSuperseded() && other.State == wire.NodeState_NODE_STATE_ACTIVE {
				remainingAddresses[other.Address] = true
			}
		}
		if remainingCount := len(remainingAddresses); remainingCount < topology.ReplicationFactor {
			return wire.NewRequestError(wire.CodeConditionFailed, "draining node %q would leave %d active nodes, but each shard needs %d; add a node first",
				nameOrID, remainingCount, topology.ReplicationFactor)
		}
	}
	node.State, node.RemovalRequested = nodeState, false
	return nil
}

// ResolveNode returns the one node in view.state that matches nameOrID. It returns a retired or superseded node only
// if no other node matches.
func ResolveNode(view *ClusterView, nameOrID string) (*NodeView, error) {
	var match *NodeView
	for _, node := range view.Nodes[:len(view.State.Nodes)] {
		switch {
		case !topology.MatchesNode(node.Node, nameOrID):
		case match == nil || match.IsRetired() || match.IsSuperseded() && !node.IsRetired():
			match = node
		case !node.IsRetired() && !node.IsSuperseded():
			return nil, wire.NewRequestError(wire.CodeInvalidArgument, "node %q is ambiguous: use the node ID %016x or %016x", nameOrID, match.Id, node.Id)
		}
	}
	if match == nil {
		return nil, wire.NewRequestError(wire.CodeNotFound, "no node has the name or ID %.128q", nameOrID)
	}
	return match, nil
}
