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
	}
	call.Reply(response)
}
