package storage

import (
	"slices"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

func newCorruptLeaderRefusal() *wire.Result {
	return wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, "the shard's leader has corrupt data, and waits for a correct replica to take over")
}

// listRefusalReasons returns why the replica refuses calls although it leads, apart from overload.
func (n *Node) listRefusalReasons(member *replica.Replica) (reasons []wire.RefusalReason) {
	current := member.GetLeadership()
	if current == nil || !current.HasLiveQuorum() {
		return nil
	}
	if reason := n.findDiskRefusalReason(current); reason != wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
		reasons = append(reasons, reason)
	}
	if member.IsCorruptLeader() {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_CORRUPT_LEADER)
	}
	if member.GetState().IsLockedByRestore() {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_RESTORE_UNFINISHED)
	}
	if current.HasAmbiguousTime(n.peers.ReadClock()) {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_CLOCKS_DISAGREE)
	}
	return reasons
}

// findDiskRefusalReason returns DISK_EXHAUSTED if the shard takes no write, and DISK_FULL if it takes
// only those that add no data. A full leader counts as one voter, like a full follower, so a transfer
// between disks that are about equally full would gain nothing.
func (n *Node) findDiskRefusalReason(current *replica.Leadership) wire.RefusalReason {
	space := n.getSpaceLevel()
	hasQuorumBelow := func(level health.SpaceLevel) bool {
		return current.HasQuorumOf(space < level, func(state *peer.State) bool { return state.Health.Space < level })
	}
	switch {
	case space == health.SpaceExhausted || !hasQuorumBelow(health.SpaceExhausted):
		return wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED
	case space == health.SpaceCritical || !hasQuorumBelow(health.SpaceFull):
		return wire.RefusalReason_REFUSAL_REASON_DISK_FULL
	default:
		return wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	}
}

// updateFullShardIDs runs once per tick. It visits no replica while all disks have space.
func (n *Node) updateFullShardIDs(peers []health.Peer) {
	if !n.isDiskFull() && !slices.ContainsFunc(peers, func(remote health.Peer) bool { return remote.Status.Space >= health.SpaceFull }) {
		n.disk.fullShardIDs.Store(nil)
		return
	}
	var shardIDs []uint64
	for _, member := range n.replicas.GetTable().ByHash {
		current := member.GetLeadership()
		if member.ShardID != wire.MetadataShardID && current != nil && current.HasLiveQuorum() &&
			n.findDiskRefusalReason(current) != wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
			shardIDs = append(shardIDs, member.ShardID)
		}
	}
	n.disk.fullShardIDs.Store(&shardIDs)
}

// getFullShardIDs returns the shards that this node leads and that refuse writes that add data. The caller must not modify them.
func (n *Node) getFullShardIDs() []uint64 {
	if shardIDs := n.disk.fullShardIDs.Load(); shardIDs != nil {
		return *shardIDs
	}
	return nil
}
