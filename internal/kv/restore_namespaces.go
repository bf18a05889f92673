package kv

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// applyNamespaceStep changes nothing that a client of another namespace can notice, except that versions jump.
func (b *Batch) applyNamespaceStep(step *wire.NamespaceRestoreStep, hashRange *wire.HashRange) (*wire.Result, error) {
	current := b.state.Namespaces.FindRestore(step.RestoreId)
	switch {
	case current == nil && b.state.Namespaces.GetDropped().Contains(step.RestoreId):
		return wire.NewFailure(wire.CodeConditionFailed, "restore_id=%d has been discarded", step.RestoreId), nil
	case current.GetIsFinished() && (step.GetStart() != nil || step.GetFinish()):
		return &wire.Result{}, nil
	case current.GetIsFinished():
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d has finished restore_id=%d", b.state.Shard.ShardId,
			step.RestoreId), nil
	case step.GetStart() != nil:
		return b.startRestore(step.RestoreId, current, step.GetStart())
	case current == nil:
		return newLostLoadFailure(b.state), nil
	}
	next := current.CloneVT()
	result := &wire.Result{}
	switch action := step.Action.(type) {
	case *wire.NamespaceRestoreStep_Load:
		var err error
		result, err = b.loadNamespaceEntries(action.Load, current.LoadedNamespaces, hashRange)
		if err != nil || result.Code != wire.CodeOK {
			return result, err
		}
		if next.LastLoads, result.Value, err = b.recordLoad(next.LastLoads); err != nil {
			return nil, err
		}
	case *wire.NamespaceRestoreStep_MarkLoaded:
		if !hasAppliedLoads(current.LastLoads, action.MarkLoaded.GetAcknowledgedLoads(), hashRange) {
			return newLostLoadFailure(b.state), nil
		}
		next.LoadedRanges = wire.MergeHashRanges(append(next.LoadedRanges, hashRange.CloneVT()))
	case *wire.NamespaceRestoreStep_Finish:
		if !isFullyLoaded(current.LoadedRanges, b.state) {
			return newLostLoadFailure(b.state), nil
		}
		next.IsFinished = true
		next.LoadedRanges = nil
		next.LastLoads = nil
	}
	b.setRestore(next)
	return result, nil
}

// startRestore creates the shard's progress, or adds namespaces to current.
func (b *Batch) startRestore(restoreID uint32, current *wire.ShardRestore, start *wire.RestoreStart) (*wire.Result, error) {
	state := b.state
	if current != nil {
		next := current.CloneVT()
		next.LoadedNamespaces = next.LoadedNamespaces.Union(start.LoadedNamespaces)
		b.setRestore(next)
		return &wire.Result{}, nil
	}
	switch locked := state.Restore; {
	case start.ExpectedLastVersion != nil && state.LastVersion > *start.ExpectedLastVersion:
		return wire.NewFailure(wire.CodeConditionFailed, "a client has written to shard_id=%d since it was found empty",
			state.Shard.ShardId), nil
	case locked.GetLocked() && locked.BackupId != start.DiscardedBackupId:
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d is locked for backup_id=%016x", state.Shard.ShardId,
			locked.BackupId), nil
	case locked.GetLocked():
		if err := b.discardEntries(); err != nil {
			return nil, err
		}
		state.Restore = nil
	}
	// A script may have read a namespace that is loaded again after trust-survivors.
	b.shard.restoreStepCount.Add(1)
	b.setRestore(&wire.ShardRestore{RestoreId: restoreID, LoadedNamespaces: start.LoadedNamespaces,
		ReplacedNamespaces: start.ReplacedNamespaces})
	state.LastVersion = max(state.LastVersion, start.MinLastVersion)
	state.RequestWatermarkMs = max(state.RequestWatermarkMs, start.MinRequestWatermarkMs)
	if start.Role != nil {
		b.startSeeding(start.Role)
	}
	return &wire.Result{}, nil
}

// loadNamespaceEntries is loadEntries for encoded entries, which must belong to namespaces.
func (b *Batch) loadNamespaceEntries(encoded []byte, namespaces *wire.NamespaceSet, hashRange *wire.HashRange) (*wire.Result, error) {
	entries := &wire.BackupEntries{}
	if entries.UnmarshalVTUnsafe(encoded) != nil {
		return wire.NewFailure(wire.CodeInvalidArgument, "the entries of the restore step are malformed"), nil
	}
	isWritable := func(id uint32) bool { return namespaces.Contains(id) && !b.state.Namespaces.Dropped.Contains(id) }
	if slices.ContainsFunc(entries.Rows, func(row *wire.BackupRow) bool { return !isWritable(row.NamespaceId) }) ||
		slices.ContainsFunc(entries.Records, func(record *wire.BackupRecord) bool { return !isWritable(record.NamespaceId) }) {
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d does not restore the namespace of an entry",
			b.state.Shard.ShardId), nil
	}
	// The source of a standby goes on issuing versions after the start step.
	for _, row := range entries.Rows {
		if b.state.FindRole(row.NamespaceId) != nil {
			b.state.LastVersion = max(b.state.LastVersion, row.Version)
		}
	}
	return b.loadEntries(entries, hashRange)
}
