package storage

import (
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// listRefusalReasons returns why the replica refuses calls although it leads, apart from overload. It
// is safe to call from any goroutine.
func (r *replica) listRefusalReasons() (reasons []wire.RefusalReason) {
	current := r.leadership.Load()
	if current == nil || !current.hasLiveQuorum() {
		return nil
	}
	if reason := r.node.findDiskRefusalReason(current); reason != wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
		reasons = append(reasons, reason)
	}
	if r.getState().GetRestore().GetLocked() {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_RESTORE_UNFINISHED)
	}
	if current.hasAmbiguousTime(r.node.peers.ReadClock()) {
		reasons = append(reasons, wire.RefusalReason_REFUSAL_REASON_CLOCKS_DISAGREE)
	}
	return reasons
}

// findDiskRefusalReason returns DISK_EXHAUSTED if the shard takes no write, and DISK_FULL if it takes
// only those that add no data.
func (n *Node) findDiskRefusalReason(current *leadership) wire.RefusalReason {
	switch freeBytes, budget := n.estimateFreeBytes(), n.disk.getBudget(); {
	case freeBytes < budget.getExhaustedBytes() || current.lacksQuorum(func(state *peer.State) bool { return state.IsDiskExhausted }):
		return wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED
	case freeBytes < budget.reserveBytes || current.lacksQuorum(func(state *peer.State) bool { return state.IsDiskFull }):
		return wire.RefusalReason_REFUSAL_REASON_DISK_FULL
	default:
		return wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	}
}

// getFollowerPressure returns why the followers cannot take more writes, or "". A minority under
// pressure is left behind instead; see isPausedFollower.
func (l *leadership) getFollowerPressure() string {
	for _, voter := range l.voters {
		if state := voter.peer.GetState(); state.IsLive && state.WritePressure != "" && l.lacksQuorum(func(state *peer.State) bool { return state.IsDiskExhausted || state.WritePressure != "" }) {
			return state.WritePressure
		}
	}
	return ""
}
