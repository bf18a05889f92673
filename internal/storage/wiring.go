package storage

import (
	"context"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/storage/snapshot"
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

func (n peerHost) ObservePeerChange() {
	n.replicas.TickAll()
	n.invalidations.CheckConnections()
}

func (n peerHost) SendClusterState(ctx context.Context, channel *transport.Channel) {
	n.sendClusterState(ctx, channel)
}

func (n peerHost) DescribeNode(heartbeat *wire.Heartbeat) {
	heartbeat.WitnessId, heartbeat.WitnessGeneration = n.witness.GetIdentity()
	heartbeat.MaxEntryVersion = n.config.MaxEntryVersion
	n.addHealth(heartbeat)
}

func (n *Node) newSnapshotTransfers() *snapshot.Transfers {
	return snapshot.NewTransfers(snapshot.Config{
		BytesPerSecond: n.config.SnapshotBytesPerSecond,
		CPUCount:       n.config.CPUCount,
		Store:          n.store,
		Peers:          n.peers,
		Scope:          n.scope,
		Logger:         n.logger,
		SentSnapshots:  n.metrics.snapshotsSent,
		SentBytes:      n.metrics.snapshotBytes,
	}, snapshotHost{n})
}

// snapshotHost implements snapshot.Host.
type snapshotHost struct{ *Node }

func (n snapshotHost) IsCongested() bool { return n.getHealth().IsCongested }

func (n snapshotHost) HasShardData(shardID uint64) bool {
	member := n.replicas.GetTable().ByShard[shardID]
	return member != nil && member.GetShard() != nil
}

func (n snapshotHost) CheckSpace(chunkBytes int, isNewReplica bool) error {
	return n.checkSnapshotSpace(chunkBytes, isNewReplica)
}

func (n snapshotHost) MeasureRoom() (roomBytes, marginBytes int64) {
	reserveBytes := n.disk.getBudget().reserveBytes
	return n.readFreeBytes() - reserveBytes - int64(n.projectGrowthBytes()), reserveBytes / 2
}

func (n snapshotHost) InstallSnapshot(first *wire.SnapshotChunk, receiver *kv.SnapshotReceiver) error {
	return n.replicas.InstallSnapshot(first, receiver)
}

func (n *Node) newReplicaSet() *replica.Set {
	return replica.NewSet(replica.Config{
		NodeID:          n.id,
		Incarnation:     n.incarnation,
		MaxEntryBytes:   n.config.MaxEntryBytes,
		MaxEntryVersion: n.config.MaxEntryVersion,
		WorkerCount:     n.config.WorkerCount,
		Store:           n.store,
		Witness:         n.witness,
		Peers:           n.peers,
		Snapshots:       n.snapshots,
		Loops:           n.config.Loops,
		Scope:           n.scope,
		Logger:          n.logger,
		Metrics:         n.metrics.replicas,
	}, replicaHost{n})
}

// replicaHost implements replica.Host.
type replicaHost struct{ *Node }

func (n replicaHost) GetHealth() *health.Status { return n.getHealth() }

func (n replicaHost) GetCachePosition() *wire.CachePosition { return n.invalidations.GetPosition() }

func (n replicaHost) CanAppend() bool { return n.canAppend() }

func (n replicaHost) CanFit(sizeBytes int) bool { return n.canFit(sizeBytes) }

func (n replicaHost) ObserveLeadershipChange() {
	n.leadershipChanged.Notify()
	n.invalidations.ObserveLeadershipChange()
}

func (n replicaHost) IsReclaimingSpace() bool { return n.isReclaimingSpace() }
