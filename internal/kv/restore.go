package kv

import (
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const restoreRetryAfter = time.Second

// checkRestoreLock returns nil unless the shard holds part of a backup, which no client may see.
func checkRestoreLock(state *wire.ShardState) *wire.Result {
	if !state.Restore.GetLocked() {
		return nil
	}
	return newRestoreRefusal(state.Restore)
}

func newRestoreRefusal(restore *wire.RestoreState) *wire.Result {
	return wire.NewRefusal(wire.CodeUnavailable, restoreRetryAfter, fmt.Sprintf("the restore of backup_id=%016x has not finished", restore.GetBackupId()))
}

// refuseIfRestoreStarted withdraws a read whose iterator may be more recent than a lock that its state
// does not show yet.
func refuseIfRestoreStarted(step readStep) {
	if current := step.call.Shard.State().Restore; current != step.state.Restore {
		step.call.resetResult()
		setResult(step.call.Result, newRestoreRefusal(current))
	}
}

// applyRestoreStep replaces state.Restore and never modifies it, because published states share it.
func (b *Batch) applyRestoreStep(operation *wire.Operation) (*wire.Result, error) {
	hashRange, current := operation.GetOptions().GetHashRange(), b.state.Restore
	if !b.state.Shard.HashRange.Covers(hashRange) {
		return wire.NewFailure(wire.CodeNotLeader, "shard_id=%d does not contain the hash range of the restore step", b.state.Shard.ShardId), nil
	}
	step := &wire.RestoreStep{}
	if step.UnmarshalVTUnsafe(operation.Value) != nil || step.BackupId == 0 || hashRange.Contains(wire.MetadataHash) {
		return wire.NewFailure(wire.CodeInvalidArgument, "the restore step is malformed"), nil
	}
	if step.GetNamespaceStep() != nil && wire.RuleNamespaceLifeCycle.IsActive(b.state.EntryVersion) {
		return b.applyNamespaceStep(step.GetNamespaceStep(), hashRange)
	}
	if step.GetStandbyStep() != nil && wire.RuleStandby.IsActive(b.state.EntryVersion) {
		return b.applyStandbyStep(step.GetStandbyStep(), hashRange)
	}
	// The rest serves the replay of logs from before wire.RuleNamespaceLifeCycle.
	b.shard.restoreStepCount.Add(1)
	b.state.Watches = nil
	isOwnBackup := current.GetBackupId() == step.BackupId
	switch {
	case step.GetLock() != nil:
		return b.lockForRestore(step.BackupId, step.GetLock())
	case step.GetUnlock() && isOwnBackup:
		if b.checksHistory(step) && current.Locked && !isFullyLoaded(current.LoadedRanges, b.state) {
			return newLostLoadFailure(b.state), nil
		}
		b.state.Restore = &wire.RestoreState{BackupId: step.BackupId}
	case step.GetCancel():
		if isOwnBackup && current.Locked && !current.Loading {
			if b.state.Restore = nil; wire.RuleCancelledRestoreState.IsActive(b.state.EntryVersion) {
				// The empty state tells a later restore that the marks of finished ones on other shards are stale.
				b.state.Restore = &wire.RestoreState{}
			}
		}
	case !isOwnBackup || !current.Locked:
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d is not locked for backup_id=%016x", b.state.Shard.ShardId, step.BackupId), nil
	case step.GetMarkLoaded():
		if b.checksHistory(step) && !hasAppliedLoads(current.LastLoads, step.AcknowledgedLoads, hashRange) {
			return newLostLoadFailure(b.state), nil
		}
		loaded := wire.MergeHashRanges(append(slices.Clone(current.LoadedRanges), hashRange))
		b.state.Restore = &wire.RestoreState{BackupId: step.BackupId, Locked: true, Loading: true, LoadedRanges: loaded, LastLoads: current.LastLoads}
	default:
		// An empty load starts the loading. The shard had no live row, but it can have the records of deleted ones.
		if !current.Loading && step.GetLoad().SizeVT() == 0 && wire.RuleRestoreClearsRecords.IsActive(b.state.EntryVersion) {
			if err := b.discardEntries(); err != nil {
				return nil, err
			}
		}
		b.state.Restore = &wire.RestoreState{BackupId: step.BackupId, Locked: true, Loading: true, LoadedRanges: current.LoadedRanges, LastLoads: current.LastLoads}
		result, err := b.loadEntries(step.GetLoad(), hashRange)
		if err == nil && result.Code == wire.CodeOK && b.checksHistory(step) {
			b.state.Restore.LastLoads, result.Value, err = b.recordLoad(current.LastLoads)
		}
		return result, err
	}
	return &wire.Result{}, nil
}

// lockForRestore raises the version counter, so a delayed copy of the step cannot lock the shard again
// after the restore.
func (b *Batch) lockForRestore(backupID uint64, lock *wire.RestoreLock) (*wire.Result, error) {
	state := b.state
	switch current := state.Restore; {
	case current.GetLocked() && current.BackupId == backupID:
		return &wire.Result{}, nil
	case current.GetLocked() && current.BackupId == lock.DiscardedBackupId:
		if err := b.discardEntries(); err != nil {
			return nil, err
		}
	case current.GetLocked():
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d is locked for backup_id=%016x", state.Shard.ShardId, current.BackupId), nil
	case state.LastVersion > lock.ExpectedLastVersion:
		return wire.NewFailure(wire.CodeConditionFailed, "a client has written to shard_id=%d since it was found empty", state.Shard.ShardId), nil
	}
	state.Restore = &wire.RestoreState{BackupId: backupID, Locked: true}
	state.LastVersion = max(state.LastVersion+1, lock.MinLastVersion)
	state.RequestWatermarkMs = max(state.RequestWatermarkMs, lock.MinRequestWatermarkMs)
	return &wire.Result{}, nil
}

// loadEntries stores the entries that have not expired, with their original versions.
func (b *Batch) loadEntries(entries *wire.BackupEntries, hashRange *wire.HashRange) (*wire.Result, error) {
	if failure := b.checkEntries(entries, hashRange); failure != nil {
		return failure, nil
	}
	if b.view.pendingRows == nil {
		b.view.pendingRows = newOverlay(nil)
	}
	for _, entry := range entries.GetRows() {
		loaded := layout.Row{Version: entry.Version, ExpiresAtMs: entry.ExpiresAtMs, Value: entry.Value}
		loaded.IsHashExpiry = entry.IsHashExpiry && entry.ExpiresAtMs != 0 && wire.RuleHashExpiryMark.IsActive(b.state.EntryVersion)
		if loaded.IsLive(b.state.GetFinalTimeMs(entry.NamespaceId)) {
			b.view.pendingRows.setRow(locateBackupRow(entry).encodeRowKey(entry.SortKey), loaded)
		}
	}
	for _, entry := range entries.GetRecords() {
		if err := b.loadRecord(entry); err != nil {
			return nil, err
		}
	}
	return &wire.Result{}, nil
}

func (b *Batch) checkEntries(entries *wire.BackupEntries, hashRange *wire.HashRange) *wire.Result {
	isValidPartition := func(target partition) bool {
		return target.namespaceID != wire.MetadataNamespaceID && len(target.key) <= wire.MaxKeyBytes && hashRange.Contains(target.hash)
	}
	for _, entry := range entries.GetRows() {
		sortKey := entry.SortKey
		isAuxiliary := wire.RuleHashHeader.IsActive(b.state.EntryVersion) && wire.IsListNamespace(entry.NamespaceId) &&
			isAuxiliaryKey(locateBackupRow(entry).encodeRowKey(sortKey))
		if wire.RuleLists.IsActive(b.state.EntryVersion) && wire.IsListNamespace(entry.NamespaceId) {
			// The position of an element does not count toward the limit.
			if decoded := rediscmd.DecodeListRowKey(entry.PartitionKey, sortKey); decoded.IsElement {
				sortKey = decoded.HeaderSortKey
			}
		}
		if !isValidPartition(locateBackupRow(entry)) || len(sortKey) > wire.MaxKeyBytes || len(entry.Value) > wire.MaxValueBytes ||
			entry.Version == 0 || entry.Version > b.state.LastVersion || isAuxiliary {
			return wire.NewFailure(wire.CodeInvalidArgument, "the row with partition_key=%.100q, sort_key=%.100q and version=%d is invalid",
				entry.PartitionKey, entry.SortKey, entry.Version)
		}
	}
	for _, entry := range entries.GetRecords() {
		if !b.isValidBackupRecord(entry, hashRange) {
			return wire.NewFailure(wire.CodeInvalidArgument,
				"the record with partition_key=%.100q, request_id=%.100q and name=%.32x is invalid at entry_version=%d",
				entry.PartitionKey, entry.RequestId, entry.Keyed.GetName(), b.state.EntryVersion)
		}
	}
	return nil
}

func locateBackupRow(row *wire.BackupRow) partition {
	return partition{hash: row.RoutingHash(), namespaceID: row.NamespaceId, key: row.PartitionKey}
}
