package storage

import (
	"context"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func (n *Node) newPeerSet() *peer.Set {
	return peer.NewSet(peer.Config{
		NodeID:            n.id,
		Incarnation:       n.incarnation,
		Address:           n.config.Address,
		HeartbeatInterval: n.config.HeartbeatInterval,
		MinSilenceTimeout: n.config.PeerTimeout,
		WallClock:         n.config.WallClock,
		Network:           n.config.Network,
		Loops:             n.config.Loops,
		Pool:              n.pool,
		Scope:             n.scope,
		Logger:            n.logger,
		ConfirmRounds:     n.metrics.confirmRounds,
	}, peerHost{n})
}

// peerHost implements peer.Host without adding to the exported methods of Node.
type peerHost struct{ *Node }

func (n peerHost) ObservePeerChange() { n.tickAllReplicas() }

func (n peerHost) SendClusterState(ctx context.Context, channel *transport.Channel) {
	n.sendClusterState(ctx, channel)
}

func (n peerHost) DescribeNode(heartbeat *wire.Heartbeat) {
	heartbeat.WitnessId, heartbeat.WitnessGeneration = n.witness.GetIdentity()
	heartbeat.MaxEntryVersion = n.config.MaxEntryVersion
	n.addHealth(heartbeat)
}
