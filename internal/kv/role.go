package kv

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A switchover takes every shard of its source from primary through draining to frozen, then those of its target from standby to
// primary, and last those of the source to standby. See journal/standby.md.

const roleRetryAfter = 20 * time.Millisecond

// checkWritable returns nil if the role of the namespace admits a write or a fence whose request ID has no record.
func (b *Batch) checkWritable(namespaceID uint32, operation *wire.Operation) *wire.Result {
	if len(b.state.Roles) == 0 {
		return nil
	}
	switch role := b.state.FindRole(namespaceID); {
	case role.GetMode() == wire.RolePrimary,
		role.Mode == wire.RoleDraining && (operation.Type == wire.OpResolve || FindOwnIntent(b.state, namespaceID, operation) != nil):
		return nil
	case role.Mode == wire.RoleStandby:
		return wire.NewFailure(wire.CodeReadOnly, "the namespace is a standby in this cluster; write to cluster_id=%016x",
			role.PeerClusterId)
	default:
		return wire.NewFailure(wire.CodeReadOnly, "the namespace is being switched over to cluster_id=%016x", role.PeerClusterId)
	}
}

// setRole replaces state.Roles and never modifies it, because published states share it.
func (b *Batch) setRole(role *wire.ShardRole) {
	isReplaced := func(other *wire.ShardRole) bool { return other.NamespaceId == role.NamespaceId }
	b.state.Roles = append(slices.DeleteFunc(slices.Clone(b.state.Roles), isReplaced), role)
}

// enterRole is setRole for a new mode. It completes role.
func (b *Batch) enterRole(role *wire.ShardRole) {
	role.StartVersion = b.state.LastVersion
	role.StartTimeMs = b.state.TimeMs
	role.Positions = wire.ClipStandbyPositions(role.Positions, b.state.Shard.HashRange)
	b.setRole(role)
}

// startSeeding makes the namespace of a new restore a standby.
func (b *Batch) startSeeding(requested *wire.ShardRole) {
	role := requested.CloneVT()
	b.enterRole(role)
	_, role.MinCommitTimeMs = wire.FindEarliestTimes(role.Positions)
}

// dropRoles removes the roles of the dropped namespaces.
func (b *Batch) dropRoles(dropped *wire.NamespaceSet) {
	b.state.Roles = slices.DeleteFunc(slices.Clone(b.state.Roles), func(role *wire.ShardRole) bool {
		return dropped.Contains(role.NamespaceId)
	})
}

// applyRoleChange refuses a change that is out of order, so that no sequence of repeated and delayed steps skips a mode.
func (b *Batch) applyRoleChange(namespaceID uint32, change *wire.RoleChange) *wire.Result {
	current, shard := b.state.FindRole(namespaceID), b.state.Shard
	mode, epoch := current.GetMode(), current.GetEpoch()
	hasPeer := current.GetPeerClusterId() == change.PeerClusterId && current.GetPeerNamespaceId() == change.PeerNamespaceId
	next := &wire.ShardRole{
		NamespaceId: namespaceID, Mode: change.Mode, Epoch: change.Epoch, PeerClusterId: change.PeerClusterId,
		PeerNamespaceId: change.PeerNamespaceId,
	}
	isSameEpoch, isNewEpoch := epoch == change.Epoch && (hasPeer || change.IsForced), epoch < change.Epoch
	switch {
	case isSameEpoch && (mode == change.Mode || change.Mode != wire.RolePrimary && mode > change.Mode):
		return &wire.Result{}
	case current.GetIsSeeding():
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d is still being seeded", shard.ShardId)
	case isNewEpoch && change.Mode == wire.RolePrimary && change.IsForced:
		next.IsForced = true
		next.PeerClusterId = current.GetPeerClusterId()
		next.PeerNamespaceId = current.GetPeerNamespaceId()
		next.Positions = current.GetPositions()
	case isNewEpoch && change.Mode == wire.RolePrimary && mode == wire.RoleStandby && hasPeer:
		if failure := b.checkCaughtUp(current, change.Positions); failure != nil {
			return failure
		}
	case isNewEpoch && change.Mode == wire.RoleDraining && mode == wire.RolePrimary:
	case isSameEpoch && change.Mode == wire.RoleFrozen && mode == wire.RoleDraining:
		if b.state.HasWriteIntents(namespaceID) {
			return wire.NewRefusal(wire.CodeUnavailable, roleRetryAfter, "a Redis pipeline has not ended")
		}
		next.MinCommitTimeMs = b.state.TimeMs
	case isSameEpoch && change.Mode == wire.RoleStandby && mode == wire.RoleFrozen && b.coversShard(change.Positions):
		next.MinCommitTimeMs = current.MinCommitTimeMs
		next.Positions = change.Positions
	default:
		return wire.NewFailure(wire.CodeConditionFailed,
			"shard_id=%d has mode=%s and epoch=%d with cluster_id=%016x, and cannot enter mode=%s of epoch=%d with cluster_id=%016x",
			shard.ShardId, mode, epoch, current.GetPeerClusterId(), change.Mode, change.Epoch, change.PeerClusterId)
	}
	b.state.LastVersion = max(b.state.LastVersion, change.MinLastVersion)
	b.enterRole(next)
	return &wire.Result{}
}

func (b *Batch) coversShard(positions []*wire.StandbyPosition) bool {
	return wire.TilesRange(wire.ClipStandbyPositions(positions, b.state.Shard.HashRange), b.state.Shard.HashRange)
}

// checkCaughtUp returns nil if the standby has every change up to the final positions of its peer.
func (b *Batch) checkCaughtUp(current *wire.ShardRole, final []*wire.StandbyPosition) *wire.Result {
	shard := b.state.Shard
	if !b.coversShard(final) || !wire.HasReachedVersions(wire.ClipStandbyPositions(current.Positions, shard.HashRange), final) {
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d lacks the last changes of the source", shard.ShardId)
	}
	// With an earlier time, a row that has expired in the source would be live again.
	for _, position := range wire.ClipStandbyPositions(final, shard.HashRange) {
		if b.state.TimeMs < position.MinCommitTimeMs {
			return wire.NewRefusal(wire.CodeUnavailable, roleRetryAfter, "the clock of the standby is behind that of the source")
		}
	}
	return nil
}
