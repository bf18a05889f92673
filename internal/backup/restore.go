package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// surveyBytes is the size of the reads that look for a first row.
const surveyBytes = 64 << 10

var (
	// ErrUnfinished accompanies an error of Restore after which shards may be locked.
	ErrUnfinished = errors.New("the restore has not finished")
	// ErrTokensMissing accompanies an error of Restore after which the cluster serves, and may lack the backup's tokens.
	ErrTokensMissing = errors.New("the data is restored, but the tokens may not be")
)

// RestoreOptions modifies Restore.
type RestoreOptions struct {
	// SkipPrecheck verifies each file only when it is loaded. That halves the reads, but a damaged file
	// then leaves the cluster locked. It suits a backup that has just been verified; see journal/backup.md.
	SkipPrecheck bool
	// KeepConfig only adds the backup's namespaces to the cluster's configuration.
	KeepConfig bool
	// RestoreTokens also accepts the backup's tenant tokens, so that services need no new ones. It is off
	// because a token that was revoked after the backup would work again; see journal/backup.md.
	RestoreTokens bool
	// DiscardUnfinished deletes what an unfinished restore of another backup has loaded.
	DiscardUnfinished bool
}

// RestoreResult is the outcome of a successful Restore.
type RestoreResult struct {
	// Revision is that of the resulting configuration.
	Revision uint64
	// IsTokensOnly means that another run had restored the backup, so this one has only added the tokens.
	IsTokensOnly bool
}

// restoration is one run of Restore.
type restoration struct {
	RestoreOptions
	cluster  *Cluster
	source   *Reader
	progress *Progress
	backupID uint64
	// shards has the state of every shard at the start of the run.
	shards []*wire.OpenRangeResponse
	// unlockedRanges belong to the shards that an earlier run has completed. They may have new writes.
	unlockedRanges []*wire.HashRange
	// namespaceIDs is the last result of mapNamespaces.
	namespaceIDs   map[uint32]uint32
	namespaceMutex sync.Mutex
	mayHoldLocks   bool
	isTokensOnly   bool
	// hasRows is set if an unlocked shard had a row at the start of the run.
	hasRows bool
	// clockOffset is how far the local clock is behind the cluster's, or 0.
	clockOffset time.Duration
}

// Restore loads source into cluster, which must have no rows, or continues an unfinished restore of
// source.
func Restore(ctx context.Context, cluster *Cluster, source *Reader, options RestoreOptions, progress *Progress) (RestoreResult, error) {
	r := &restoration{RestoreOptions: options, cluster: cluster, source: source, progress: progress, backupID: uint64(source.manifest.BackupID)}
	revision, err := r.runPhases(ctx)
	if err != nil && r.mayHoldLocks {
		err = fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return RestoreResult{revision, r.isTokensOnly}, err
}

func (r *restoration) runPhases(ctx context.Context) (revision uint64, err error) {
	if err := r.cluster.checkWritable(); err != nil {
		return 0, err
	}
	r.progress.StartPhase("check the cluster")
	foundRow, err := r.surveyShards(ctx)
	if err != nil {
		return 0, err
	}
	if foundRow != nil {
		return 0, r.refuseNonEmptyCluster(ctx, foundRow)
	}
	if err := r.checkEntryVersions(); err != nil {
		return 0, err
	}
	if len(r.unlockedRanges) == len(r.shards) {
		if !r.hasRows && r.source.Summary().RowCount > 0 {
			return 0, fmt.Errorf("%w: backup_id=%016x has already been restored into this cluster, and its rows have been deleted or have expired; restore into a new cluster",
				ErrConflict, r.backupID)
		}
		return r.finishRestoredCluster(ctx)
	}
	// An unlocked shard proves that an earlier run has applied the configuration, which may have changed since.
	r.KeepConfig = r.KeepConfig || len(r.unlockedRanges) > 0
	revision, err = r.loadBackup(ctx)
	if errors.Is(err, ErrConflict) && r.verifyUnlocked(ctx) == nil {
		// An overlapping run has finished the restore.
		return r.finishRestoredCluster(ctx)
	} else if err != nil {
		return 0, err
	}
	r.progress.StartPhase("unlock")
	if err := r.applyToShards(ctx, func(*wire.ShardState) *wire.RestoreStep {
		return &wire.RestoreStep{Action: &wire.RestoreStep_Unlock{Unlock: true}}
	}); err != nil {
		return 0, err
	}
	if err := r.verifyUnlocked(ctx); err != nil {
		return 0, err
	}
	if r.mayHoldLocks = false; r.RestoreTokens {
		return r.restoreTokens(ctx)
	}
	return revision, nil
}

// finishRestoredCluster refuses a cluster in which another run has unlocked every shard, unless the tokens are left to do.
func (r *restoration) finishRestoredCluster(ctx context.Context) (revision uint64, err error) {
	if r.mayHoldLocks = false; r.RestoreTokens {
		if isMissing, err := r.hasMissingToken(ctx); err != nil {
			return 0, err
		} else if r.isTokensOnly = isMissing; isMissing {
			return r.restoreTokens(ctx)
		}
	}
	return 0, fmt.Errorf("%w: backup_id=%016x has already been restored into this cluster", ErrConflict, r.backupID)
}

// getTime returns the later of the local time and the cluster's.
func (r *restoration) getTime() time.Time { return time.Now().Add(r.clockOffset) }

// verifyUnlocked finds a shard whose unlock trust-survivors discarded while the restore waited for another.
func (r *restoration) verifyUnlocked(ctx context.Context) error {
	return r.verifyLockState(ctx, false, "has lost entries that the restore had loaded")
}

// verifyLockState returns a conflict with description unless every shard has this backup and the lock state isLocked.
func (r *restoration) verifyLockState(ctx context.Context, isLocked bool, description string) error {
	visit := func(_ context.Context, shard *snapshot) error {
		if restore := shard.State.Restore; restore.GetBackupId() != r.backupID || restore.Locked != isLocked {
			return fmt.Errorf("%w: shard_id=%d %s", ErrConflict, shard.State.Shard.GetShardId(), description)
		}
		return nil
	}
	return r.cluster.traverseRanges(ctx, []*wire.HashRange{newFullRange()}, traversal{rowsOnly: true, acceptsLocked: true, visit: visit})
}

// surveyShards returns a row that clients can see, or nil. It changes nothing, so a restore that is aimed at
// a cluster in use does not interrupt it.
func (r *restoration) surveyShards(ctx context.Context) (foundRow *wire.BackupRow, err error) {
	var mutex sync.Mutex
	firstRows := map[*wire.OpenRangeResponse]*wire.BackupRow{}
	visit := func(ctx context.Context, shard *snapshot) error {
		clockOffset := time.Until(time.UnixMilli(int64(shard.NowMs)))
		firstRow, err := r.findClientRow(ctx, shard)
		if err != nil {
			return err
		}
		r.progress.finishRange(shard.HashRange)
		mutex.Lock()
		defer mutex.Unlock()
		r.shards, firstRows[shard.OpenRangeResponse] = append(r.shards, shard.OpenRangeResponse), firstRow
		r.clockOffset, r.hasRows = max(r.clockOffset, clockOffset), r.hasRows || firstRow != nil
		return nil
	}
	if err := r.cluster.traverseRanges(ctx, []*wire.HashRange{newFullRange()}, traversal{rowsOnly: true, acceptsLocked: true, visit: visit}); err != nil {
		return nil, err
	}
	return r.inspectShards(firstRows), nil
}

func (r *restoration) findClientRow(ctx context.Context, shard *snapshot) (*wire.BackupRow, error) {
	switch restore := shard.State.Restore; {
	case restore.GetLocked() && (restore.BackupId == r.backupID || r.DiscardUnfinished):
		return nil, nil
	case restore.GetLocked():
		return nil, fmt.Errorf("%w: the restore of backup_id=%016x has not finished; finish it, or delete its data with --discard-unfinished",
			ErrConflict, restore.BackupId)
	}
	for !shard.isRead {
		rows, err := shard.readLiveRows(ctx, surveyBytes)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(rows, func(row *wire.BackupRow) bool { return !hasNoNamespace(row) }); index >= 0 {
			return rows[index], nil
		}
	}
	return nil, nil
}

// refuseNonEmptyCluster releases the locks of a run that was interrupted before it had locked every shard.
// A client has written to another shard since, so no run could ever finish that restore.
func (r *restoration) refuseNonEmptyCluster(ctx context.Context, foundRow *wire.BackupRow) error {
	refusal := fmt.Errorf("%w: the cluster is not empty: it has partition_key=%.100q, sort_key=%.100q", ErrConflict, foundRow.PartitionKey, foundRow.SortKey)
	r.mayHoldLocks = false // The refusal says which locks remain.
	// isLoading has an entry for each backup that holds a lock.
	isLoading := map[uint64]bool{}
	for _, shard := range r.shards {
		if restore := shard.State.Restore; restore.GetLocked() {
			isLoading[restore.BackupId] = isLoading[restore.BackupId] || restore.Loading
		}
	}
	for _, backupID := range slices.Sorted(maps.Keys(isLoading)) {
		if isLoading[backupID] {
			refusal = fmt.Errorf("%w; the restore of backup_id=%016x has loaded data and still locks shards", refusal, backupID)
			continue
		}
		r.progress.StartPhase("unlock")
		if err := r.cancelLocks(ctx, backupID); err != nil {
			return fmt.Errorf("release the locks of backup_id=%016x: %w", backupID, err)
		}
		refusal = fmt.Errorf("%w; the locks of the interrupted restore of backup_id=%016x are released", refusal, backupID)
	}
	return fmt.Errorf("%w; restore into a new cluster", refusal)
}

// inspectShards finds the shards that an earlier run has locked or completed, and returns a row of any other.
//
// A shard keeps the mark of a finished restore after clients have emptied it. A restore unlocks its first shard
// only once all are loading, so a shard in any other state shows that the marks are from before that restore.
// A shard without a state can also have lost it to trust-survivors, so beside one only an empty shard's mark is stale.
func (r *restoration) inspectShards(firstRows map[*wire.OpenRangeResponse]*wire.BackupRow) (foundRow *wire.BackupRow) {
	var hasLaterRestore, hasShardWithoutState bool
	for _, shard := range r.shards {
		restore := shard.State.Restore
		hasShardWithoutState = hasShardWithoutState || restore == nil
		hasLaterRestore = hasLaterRestore || restore != nil && (restore.BackupId != r.backupID || restore.Locked && !restore.Loading)
	}
	for _, shard := range r.shards {
		switch restore := shard.State.Restore; {
		case restore.GetBackupId() == r.backupID && restore.Locked:
			r.mayHoldLocks = true
		case restore.GetBackupId() == r.backupID && !hasLaterRestore && (firstRows[shard] != nil || !hasShardWithoutState):
			r.unlockedRanges = append(r.unlockedRanges, shard.HashRange)
		default:
			foundRow = cmp.Or(foundRow, firstRows[shard])
		}
	}
	return foundRow
}

func (r *restoration) loadBackup(ctx context.Context) (revision uint64, err error) {
	pending, loaded := r.findPendingParts()
	if !r.SkipPrecheck {
		if err := r.source.verifyParts(ctx, pending, r.cluster.options.Parallelism, r.progress); err != nil {
			return 0, err
		}
	}
	if err := r.lockShards(ctx); err != nil {
		return 0, err
	}
	if err := r.startLoading(ctx); err != nil {
		return 0, err
	}
	config, err := r.prepareConfig(ctx)
	if err != nil {
		return 0, fmt.Errorf("restore the namespaces and revocations: %w", err)
	}
	r.progress.StartPhase("restore")
	for _, hashRange := range loaded {
		r.progress.finishRange(hashRange)
	}
	// Neighboring parts go to the same shard, so hash order would use few nodes at a time.
	rand.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
	err = runConcurrently(ctx, len(pending), r.cluster.options.Parallelism, func(ctx context.Context, index int) error {
		return r.loadPart(ctx, pending[index])
	})
	if err != nil || r.KeepConfig {
		return config.Revision, err
	}
	if config, err = r.mergeConfig(ctx, true); err != nil {
		return 0, fmt.Errorf("restore the tenants and limits: %w", err)
	}
	return config.Revision, nil
}

// findPendingParts returns the parts that earlier runs have not loaded, and the ranges of the others.
func (r *restoration) findPendingParts() (pending []*part, loaded []*wire.HashRange) {
	marked := slices.Clone(r.unlockedRanges)
	for _, shard := range r.shards {
		if restore := shard.State.Restore; restore.GetBackupId() == r.backupID {
			// After a split both halves list all ranges of the parent, and each half has only its own entries.
			for _, hashRange := range restore.LoadedRanges {
				if first, last := max(hashRange.First, shard.HashRange.First), min(hashRange.Last, shard.HashRange.Last); first <= last {
					marked = append(marked, &wire.HashRange{First: first, Last: last})
				}
			}
		}
	}
	marked = wire.MergeHashRanges(marked)
	for _, listed := range r.source.manifest.Parts {
		hashRange := listed.getHashRange()
		for len(marked) > 0 && marked[0].Last < hashRange.First {
			marked = marked[1:]
		}
		if len(marked) > 0 && marked[0].Covers(hashRange) {
			loaded = append(loaded, hashRange)
		} else {
			pending = append(pending, listed)
		}
	}
	return pending, loaded
}

func (r *restoration) lockShards(ctx context.Context) error {
	r.progress.StartPhase("lock")
	r.mayHoldLocks = true
	var lastVersion, watermarkMs uint64
	for _, listed := range r.source.manifest.Parts {
		lastVersion, watermarkMs = max(lastVersion, listed.LastVersion), max(watermarkMs, listed.RequestWatermarkMs)
	}
	lastVersion = computeVersionFloor(lastVersion, r.source.manifest.StartedAt, r.getTime())
	err := r.applyToShards(ctx, func(state *wire.ShardState) *wire.RestoreStep {
		lock := &wire.RestoreLock{ExpectedLastVersion: state.LastVersion, MinLastVersion: lastVersion, MinRequestWatermarkMs: watermarkMs}
		if state.Restore.GetLocked() {
			// An overlapping run can have unlocked the shard since, and deletes by clients do not raise its counter.
			// Every lock has raised it above 0, so the step succeeds only while the shard is still locked.
			lock.ExpectedLastVersion = 0
			if r.DiscardUnfinished {
				lock.DiscardedBackupId = state.Restore.BackupId
			}
		}
		return &wire.RestoreStep{Action: &wire.RestoreStep_Lock{Lock: lock}}
	})
	if !errors.Is(err, ErrConflict) {
		return err
	}
	// A client has written since the survey, so the cluster is in use and must serve again.
	return errors.Join(err, r.cancelLocks(ctx, r.backupID))
}

// startLoading deletes the request records and fences that the cluster had. They would answer for writes that the
// backup lacks. It must follow the last lock, because a lock can be cancelled only until then.
func (r *restoration) startLoading(ctx context.Context) error {
	r.progress.StartPhase("clear")
	return r.applyToShards(ctx, func(*wire.ShardState) *wire.RestoreStep {
		return &wire.RestoreStep{Action: &wire.RestoreStep_Load{Load: &wire.BackupEntries{}}}
	})
}

// cancelLocks releases the locks of backupID under which nothing was loaded.
func (r *restoration) cancelLocks(ctx context.Context, backupID uint64) error {
	err := r.applyToShards(ctx, func(*wire.ShardState) *wire.RestoreStep {
		return &wire.RestoreStep{BackupId: backupID, Action: &wire.RestoreStep_Cancel{Cancel: true}}
	})
	r.mayHoldLocks = err != nil
	return err
}

// computeVersionFloor returns a version above all that clients can hold: those of the backup, those that
// its cluster issued afterwards, and those of an earlier restore. It assumes that a shard averages less
// than one write per microsecond. Its clock term is in nanoseconds, so that the margin which trust-survivors
// adds to the counter of a restored cluster is less than the time that the recovery takes.
func computeVersionFloor(lastVersion uint64, backupStartedAt, now time.Time) uint64 {
	return max(lastVersion+uint64(max(now.Sub(backupStartedAt).Microseconds(), 0)), uint64(max(now.UnixMicro(), 0))*uint64(time.Microsecond))
}

// applyToShards attempts the step on every shard, also after a failure, so that no step is still in flight
// when it returns a conflict.
func (r *restoration) applyToShards(ctx context.Context, newStep func(*wire.ShardState) *wire.RestoreStep) error {
	conflicts := make([]error, len(r.shards))
	err := runConcurrently(ctx, len(r.shards), r.cluster.options.Parallelism*stepsPerPart, func(ctx context.Context, index int) error {
		shard := r.shards[index]
		err := r.applyToRange(ctx, shard.HashRange, newStep(shard.State))
		if r.progress.finishRange(shard.HashRange); errors.Is(err, ErrConflict) {
			conflicts[index], err = err, nil
		}
		return err
	})
	return cmp.Or(append([]error{err}, conflicts...)...)
}

// checkEntryVersions refuses shards that would load the entries of a later format by the rules of an earlier one.
func (r *restoration) checkEntryVersions() error {
	for _, shard := range r.shards {
		if formatVersion := r.source.manifest.formatVersion; formatVersion > minFormatVersion && int(shard.State.EntryVersion) < formatVersion {
			return fmt.Errorf("%w: a backup of format_version=%d needs entry_version=%d, which shard_id=%d does not have; upgrade every storage node first",
				ErrConflict, formatVersion, formatVersion, shard.State.Shard.ShardId)
		}
	}
	return nil
}
