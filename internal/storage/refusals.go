package storage

import (
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// listRefusalReasons returns why the replica refuses calls although it leads, apart from overload.
func (n *Node) listRefusalReasons(member *replica.Replica) (reasons []wire.RefusalReason) {
	current := member.GetLeadership()
	if current == nil || !current.HasLiveQuorum() {
		return nil
	}
	if reason := n.findDiskRefusalReason(current); reason != wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
		reasons = append(reasons, reason)
	}
	if member.GetState().GetRestore().GetLocked() {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_RESTORE_UNFINISHED)
	}
	if current.HasAmbiguousTime(n.peers.ReadClock()) {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_CLOCKS_DISAGREE)
	}
	return reasons
}

// findDiskRefusalReason returns DISK_EXHAUSTED if the shard takes no write, and DISK_FULL if it takes
// only those that add no data.
func (n *Node) findDiskRefusalReason(current *replica.Leadership) wire.RefusalReason {
	switch freeBytes, budget := n.estimateFreeBytes(), n.disk.getBudget(); {
	case freeBytes < budget.getExhaustedBytes() || current.LacksQuorum(func(state *peer.State) bool { return state.IsDiskExhausted }):
		return wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED
	case freeBytes < budget.reserveBytes || current.LacksQuorum(func(state *peer.State) bool { return state.IsDiskFull }):
		return wire.RefusalReason_REFUSAL_REASON_DISK_FULL
	default:
		return wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	}
}
