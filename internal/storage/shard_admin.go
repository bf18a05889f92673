package storage

import (
	"context"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func (n *Node) handleShardAdmin(call *transport.Call, request *wire.ShardAdminRequest) *wire.AdminResponse {
	member := n.replicas.GetTable().ByShard[request.ShardId]
	if request.NodeId != n.id || member == nil {
		return wire.NewAdminFailure(wire.CodeNotFound, "node_id=%016x has no replica of shard_id=%d here", request.NodeId, request.ShardId)
	}
	if generation := n.ClusterState().GetGeneration(); request.StateVersion != 0 && request.StateVersion/wire.StateVersionMargin < generation {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "state_version=%d precedes generation=%d", request.StateVersion, generation)
	}
	return member.Administer(call.Context(), request)
}

// TransferLeaderships asks other voters to take over every shard that this node leads, and waits
// until they have or ctx ends. It makes a planned shutdown invisible to clients.
func (n *Node) TransferLeaderships(ctx context.Context) {
	for ctx.Err() == nil {
		if n.replicas.RequestTransfers() == 0 || !n.scope.Sleep(lifecycle.TickInterval) {
			return
		}
	}
}
