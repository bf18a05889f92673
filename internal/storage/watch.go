package storage

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func getMaxWait(maxWaitMs uint32) time.Duration {
	return min(time.Duration(maxWaitMs)*time.Millisecond, wire.MaxTimeout)
}

func (n *Node) handleWatchClusterState(call *transport.Call, request *wire.WatchClusterStateRequest) (response *wire.WatchClusterStateResponse) {
	defer func() { n.metrics.countWatchReply(response) }()
	state, changed := n.clusterState.waitUntil(call, n.Done(), request.MaxWaitMs, func(state *wire.ClusterState) bool {
		if state.GetVersion() == state.GetLastEquivalentVersion() {
			return state.GetFirstEquivalentVersion() > request.KnownVersion
		}
		return state.GetVersion() > request.KnownVersion
	})
	if !changed {
		return &wire.WatchClusterStateResponse{}
	}
	// A configuration change must not send the shard map to every gateway.
	if request.KnownVersion != 0 && state.TopologyVersion <= request.KnownVersion {
		state = &wire.ClusterState{ClusterId: state.ClusterId, Version: state.Version, Config: state.Config}
		return &wire.WatchClusterStateResponse{State: state, TopologyUnchanged: true}
	}
	if changes := n.shardHistory.Load().BuildChanges(request.KnownVersion); changes != nil && request.KeepsShards {
		return &wire.WatchClusterStateResponse{State: changes, OmitsKnownShards: true}
	}
	return &wire.WatchClusterStateResponse{State: state}
}

func computeDigest(message interface{ MarshalVT() ([]byte, error) }) uint64 {
	encoded, _ := message.MarshalVT() // It cannot fail for a message without required fields.
	return xxhash.Sum64(encoded)
}
