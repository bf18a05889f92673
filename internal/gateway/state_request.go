package gateway

import (
	"errors"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// HandleStateRequest answers METHOD_WATCH_CLUSTER_STATE with the nodes and the configuration, which may be newer than
// those of any storage node that survives. It serves no watch, so a gateway is no seed.
func (g *Gateway) HandleStateRequest(call *transport.Call) {
	request := &wire.WatchClusterStateRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil || request.MaxWaitMs != 0 {
		call.Fail(errors.New("a gateway serves no watch of the cluster state"))
		return
	}
	response := &wire.WatchClusterStateResponse{}
	if known := g.view.Load().membership; known.version != 0 {
		response.State = &wire.ClusterState{ClusterId: known.clusterID, Version: known.version, Nodes: known.describedNodes, Config: known.settings.config}
		for _, node := range known.nodes {
			if node.hasListedGateway.Load() {
				response.ListingNodeIds = append(response.ListingNodeIds, node.id)
			}
		}
	}
	call.Reply(response)
}

// HandleStatePush answers METHOD_PUSH_CLUSTER_STATE, by which trust-survivors ends the use of the lost nodes. The
// polls could take a turn on each of those before they reach a survivor.
func (g *Gateway) HandleStatePush(call *transport.Call) {
	state := &wire.ClusterState{}
	if err := state.UnmarshalVT(call.Payload); err != nil || state.ClusterId == 0 || state.ClusterId != g.ClusterID() {
		call.Fail(errors.New("the state is not one of the gateway's cluster"))
		return
	}
	started := g.startGoroutine(func() {
		_ = g.acceptState("", &wire.WatchClusterStateResponse{State: state}) // Only the state of another cluster fails.
		call.Reply(&wire.AdminResponse{})
	})
	if !started {
		call.Fail(errors.New("the gateway is shutting down"))
	}
}
