package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

var (
	// ErrUnfinished accompanies an error of Restore after which its namespaces may be reserved.
	ErrUnfinished = errors.New("the restore has not finished")
	// ErrTokensMissing accompanies an error of Restore after which the cluster serves, and may lack the backup's tokens.
	ErrTokensMissing = errors.New("the data is restored, but the tokens may not be")
	// ErrInvalidOptions means that the options do not fit the backup or the cluster. Nothing was changed.
	ErrInvalidOptions = errors.New("invalid options")
)

// RestoreOptions modifies Restore.
type RestoreOptions struct {
	// Namespace selects one namespace of the backup. Without it, a backup of a whole cluster restores a whole cluster.
	Namespace string
	// IntoNamespace replaces the name of the selected namespace, or of the backup's only one.
	IntoNamespace string
	Worker        Worker
	// SkipPrecheck verifies each file only when it is loaded. That halves the reads, but a damaged file
	// then leaves the restore unfinished. It suits a backup that has just been verified; see journal/backup.md.
	SkipPrecheck bool
	// KeepConfig keeps the tenants and limits of the cluster in the restore of a whole one.
	KeepConfig bool
	// RestoreTokens also accepts the backup's tenant tokens, so that services need no new ones. It is off
	// because a token that was revoked after the backup would work again; see journal/backup.md.
	RestoreTokens bool
	// DiscardUnfinished discards the unfinished restores that have reserved one of the names.
	DiscardUnfinished bool
}

// RestoreResult is the outcome of a successful Restore.
type RestoreResult struct {
	// Revision is that of the resulting configuration.
	Revision uint64
	// Namespace is the new name, unless a whole cluster was restored.
	Namespace string
	// IsComplete is false if the parts of other workers are missing.
	IsComplete bool
	// IsTokensOnly means that another run had restored the backup, so this one has only added the tokens.
	IsTokensOnly bool
}

// restoration is one run of Restore.
type restoration struct {
	RestoreOptions
	cluster  *Cluster
	source   *Reader
	progress *Progress
	// requested has the namespaces to restore, without their IDs in the cluster.
	requested *wire.NamespaceRestore
	// survey is the most recent one.
	survey *shardSurvey
	// isUnfinished is set while the restore may be reserved and not published.
	isUnfinished bool
	// wasPublished is set if the restore was published before this run, which then loads what trust-survivors has lost.
	wasPublished bool

	reservedMutex sync.Mutex
	// reserved is the cluster's record of the restore, or nil before the reservation. While parts are loaded, reservedMutex guards it.
	reserved *wire.NamespaceRestore
}

// Restore loads namespaces of source into cluster under reserved IDs, and publishes their names last. It continues an
// unfinished restore with the same options. It replaces an existing namespace only in a cluster that has no rows.
func Restore(ctx context.Context, cluster *Cluster, source *Reader, options RestoreOptions, progress *Progress) (RestoreResult, error) {
	r := &restoration{RestoreOptions: options, cluster: cluster, source: source, progress: progress}
	var err error
	if r.requested, err = r.buildRequest(); err != nil {
		return RestoreResult{}, err
	}
	result, err := r.runPhases(ctx)
	if err != nil && r.isUnfinished {
		err = fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	if !r.requested.IsWholeCluster {
		result.Namespace = r.requested.Namespaces[0].Namespace.Name
	}
	return result, err
}

func (r *restoration) runPhases(ctx context.Context) (RestoreResult, error) {
	config, err := r.checkCluster(ctx)
	if err != nil {
		return RestoreResult{}, err
	}
	if r.wasPublished && r.survey.isFinished(r.reserved.Id) {
		return r.reportEarlierRestore(ctx)
	}
	if err := r.source.prepareParts(ctx, r.listPendingParts(r.Worker), r.cluster.options.Parallelism, r.progress); err != nil {
		return RestoreResult{}, err
	}
	if !r.SkipPrecheck {
		if err := r.source.verifyParts(ctx, r.listPendingParts(r.Worker), r.cluster.options.Parallelism, r.progress); err != nil {
			return RestoreResult{}, err
		}
	}
	if err := r.startRestore(ctx, config); err != nil {
		return RestoreResult{}, err
	}
	// A shard refuses loads once another process has finished it, which the next survey tells from a loss.
	loadErr := r.loadParts(ctx)
	if loadErr != nil && !errors.Is(loadErr, ErrConflict) {
		return RestoreResult{}, loadErr
	}
	if err := r.updateSurvey(ctx, nil); err != nil {
		return RestoreResult{}, err
	}
	switch pending := r.listPendingParts(r.Worker); {
	case len(pending) > 0 && loadErr != nil:
		return RestoreResult{}, loadErr
	case len(pending) > 0:
		return RestoreResult{}, fmt.Errorf("%w: the shard of hash=%s has lost entries that the restore had loaded", ErrConflict,
			pending[0].First)
	case len(r.listPendingParts(Worker{})) > 0:
		return RestoreResult{}, nil
	}
	return r.finishRestore(ctx)
}

// checkCluster finds the progress of earlier runs, and refuses a cluster that the restore must not change.
func (r *restoration) checkCluster(ctx context.Context) (*wire.ClusterConfig, error) {
	if err := r.cluster.checkWritable(); err != nil {
		return nil, err
	}
	config, err := r.cluster.FetchConfig(ctx)
	if err != nil {
		return nil, err
	}
	r.reserved = config.FindEqualRestore(r.requested)
	r.wasPublished = r.reserved.GetIsPublished()
	r.isUnfinished = r.reserved != nil && !r.wasPublished
	var mustBeEmpty *wire.NamespaceSet
	switch r.requested.ReplacedNamespaces = r.findExistingNamespaces(config); {
	case r.wasPublished:
		// trust-survivors can have taken the restore from a shard.
		mustBeEmpty = wire.CollectNamespaceIDs(r.reserved.ListNamespaces())
	case r.requested.IsWholeCluster || r.requested.ReplacedNamespaces != nil:
		mustBeEmpty = wire.CollectNamespaceIDs(config.Namespaces)
	}
	if err := r.updateSurvey(ctx, mustBeEmpty); err != nil {
		return nil, err
	}
	if r.survey.foundRow != nil {
		return nil, r.refuseNonEmptyCluster(ctx, config)
	}
	if others := r.listConflictingRestores(config); len(others) > 0 && !r.DiscardUnfinished {
		return nil, newUnfinishedRestoreError(others[0].BackupId)
	}
	return config, r.checkShards()
}

func newUnfinishedRestoreError(backupID uint64) error {
	return fmt.Errorf("%w: the restore of backup_id=%016x has not finished; finish it, or delete its data with --discard-unfinished",
		ErrConflict, backupID)
}

func (r *restoration) checkShards() error {
	_, watermarkMs := r.source.getHighestCounters()
	for _, shard := range r.survey.shards {
		switch state := shard.State; {
		case !wire.RuleNamespaceLifeCycle.IsActive(state.EntryVersion):
			return fmt.Errorf("%w: shard_id=%d has entry_version=%d; upgrade every storage node first, or use the executable "+
				"of their release",
				ErrConflict, state.Shard.ShardId, state.EntryVersion)
		case state.Restore.GetLocked() && state.Restore.BackupId != r.requested.BackupId && !r.DiscardUnfinished:
			return newUnfinishedRestoreError(state.Restore.BackupId)
		}
	}
	// The watermark belongs to the whole shard, so raising it would expire the request IDs of other namespaces early.
	watermark := time.UnixMilli(int64(watermarkMs))
	if !r.requested.IsWholeCluster && r.survey.getTime().Sub(watermark) < wire.RequestIDRetention {
		return fmt.Errorf("%w: the backup's clock had passed %s, which is in this cluster's future; check both clocks",
			ErrConflict, watermark.Add(wire.RequestIDRetention).UTC().Format(time.RFC3339))
	}
	return nil
}

// refuseNonEmptyCluster discards the restores that were interrupted before they had started on every shard. A client has
// written to another shard since, so no run could ever finish them.
func (r *restoration) refuseNonEmptyCluster(ctx context.Context, config *wire.ClusterConfig) error {
	row := r.survey.foundRow
	refusal := fmt.Errorf("%w: the cluster is not empty: it has partition_key=%.100q, sort_key=%.100q", ErrConflict, row.PartitionKey,
		row.SortKey)
	if !r.requested.IsWholeCluster {
		refusal = fmt.Errorf("%w: namespace=%q already exists", ErrConflict, r.requested.Namespaces[0].Namespace.Name)
	}
	r.isUnfinished = false // The refusal says what remains.
	var unfinished []*wire.NamespaceRestore
	if r.DiscardUnfinished {
		unfinished = r.listConflictingRestores(config)
	}
	if r.reserved != nil && !r.reserved.IsPublished {
		unfinished = append(unfinished, r.reserved)
	}
	for _, restore := range unfinished {
		if r.survey.hasLoads(restore.Id) {
			refusal = fmt.Errorf("%w; the restore of backup_id=%016x has loaded data, which 'kvgate namespace drop' deletes", refusal,
				restore.BackupId)
			continue
		}
		if err := r.cluster.discardRestore(ctx, restore); err != nil {
			return err
		}
		refusal = fmt.Errorf("%w; the interrupted restore of backup_id=%016x is discarded", refusal, restore.BackupId)
	}
	if r.source.live != nil {
		return fmt.Errorf("%w, and is no standby of the source; delete it with 'kvgate namespace drop' first", refusal)
	}
	return fmt.Errorf("%w; restore into a new cluster, or under a new name with --into-namespace", refusal)
}

// startRestore reserves the namespaces, and makes every shard accept their entries.
func (r *restoration) startRestore(ctx context.Context, config *wire.ClusterConfig) (err error) {
	r.progress.StartPhase("reserve")
	for _, other := range r.listConflictingRestores(config) {
		if err := r.cluster.discardRestore(ctx, other); err != nil {
			return err
		}
	}
	err = r.reserveNamespaces(ctx)
	if r.isUnfinished = !errors.Is(err, ErrConflict); err != nil {
		return err
	}
	err = r.startShards(ctx, slices.DeleteFunc(slices.Clone(r.survey.shards), func(shard *wire.OpenRangeResponse) bool {
		started := shard.State.Namespaces.FindRestore(r.reserved.Id)
		return started.GetLoadedNamespaces().Covers(wire.CollectNamespaceIDs(r.reserved.ListNamespaces()))
	}))
	if errors.Is(err, ErrConflict) && !r.reserved.IsPublished {
		// A client has written since the survey, so the cluster is in use and must serve again.
		discardErr := r.cluster.discardRestore(ctx, r.reserved)
		r.isUnfinished = discardErr != nil
		return errors.Join(err, discardErr)
	}
	if err != nil || !r.requested.IsWholeCluster {
		return err
	}
	if _, err := r.changeAccess(ctx, &wire.AccessPolicy{RevokedCertificates: r.source.config.Access.GetRevokedCertificates()}); err != nil {
		return fmt.Errorf("restore the revocations: %w", err)
	}
	return nil
}

func (r *restoration) startShards(ctx context.Context, shards []*wire.OpenRangeResponse) error {
	lastVersion, watermarkMs := r.source.getHighestCounters()
	lastVersion = computeVersionFloor(lastVersion, r.source.manifest.StartedAt, r.survey.getTime())
	loaded := wire.CollectNamespaceIDs(r.reserved.ListNamespaces())
	return r.applyToShards(ctx, shards, func(state *wire.ShardState) *wire.NamespaceRestoreStep {
		start := &wire.RestoreStart{
			LoadedNamespaces: loaded, ReplacedNamespaces: r.reserved.ReplacedNamespaces, MinLastVersion: lastVersion,
			MinRequestWatermarkMs: watermarkMs, DiscardedBackupId: state.Restore.GetBackupId(),
		}
		if live := r.source.live; live != nil {
			start.Role = live.buildRole(r.reserved.Namespaces[0].Namespace.Id, state.Shard.HashRange)
		}
		if r.reserved.ReplacedNamespaces != nil || r.reserved.IsPublished {
			start.ExpectedLastVersion = &state.LastVersion
		}
		return &wire.NamespaceRestoreStep{RestoreId: r.reserved.Id, Action: &wire.NamespaceRestoreStep_Start{Start: start}}
	})
}

// computeVersionFloor returns a version above all that clients can hold: those of the backup, those that
// its cluster issued afterwards, and those of an earlier restore. It assumes that a shard averages less
// than one write per microsecond. Its clock term is in nanoseconds, so that the margin which trust-survivors
// adds to the counter of a restored cluster is less than the time that the recovery takes.
func computeVersionFloor(lastVersion uint64, backupStartedAt, now time.Time) uint64 {
	return max(lastVersion+uint64(max(now.Sub(backupStartedAt).Microseconds(), 0)), uint64(max(now.UnixMicro(), 0))*uint64(time.Microsecond))
}

func (r *restoration) listPendingParts(worker Worker) []*part {
	return r.survey.selectPendingParts(r.reserved.GetId(), r.source.selectParts(worker))
}

func (r *restoration) loadParts(ctx context.Context) error {
	pending := r.listPendingParts(r.Worker)
	r.progress.startParts("restore", r.source.selectParts(r.Worker), pending)
	// Neighboring parts go to the same shard, so hash order would use few nodes at a time.
	rand.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
	restoreID := r.reserved.Id
	return runConcurrently(ctx, len(pending), r.cluster.options.Parallelism, func(ctx context.Context, index int) error {
		return r.loadPart(ctx, restoreID, pending[index])
	})
}

// finishRestore follows the last load of any process.
func (r *restoration) finishRestore(ctx context.Context) (RestoreResult, error) {
	r.progress.StartPhase("publish")
	finish := &wire.NamespaceRestoreStep{RestoreId: r.reserved.Id, Action: &wire.NamespaceRestoreStep_Finish{Finish: true}}
	if err := r.applyToShards(ctx, r.survey.shards, func(*wire.ShardState) *wire.NamespaceRestoreStep { return finish }); err != nil {
		return RestoreResult{}, err
	}
	// trust-survivors can have discarded one shard's step while the restore waited for another.
	if err := r.updateSurvey(ctx, nil); err != nil {
		return RestoreResult{}, err
	}
	if shard := r.survey.findUnfinishedShard(r.reserved.Id); shard != nil {
		return RestoreResult{}, fmt.Errorf("%w: shard_id=%d has lost entries that the restore had loaded", ErrConflict, shard.Shard.ShardId)
	}
	config, err := r.restoreSettings(ctx)
	if err != nil {
		return RestoreResult{}, fmt.Errorf("restore the tenants and limits: %w", err)
	}
	if config.FindRestore(r.reserved.Id).GetIsPublished() && !r.wasPublished {
		return r.reportEarlierRestore(ctx)
	}
	publication := &wire.NamespaceChange{Action: &wire.NamespaceChange_PublishRestoreId{PublishRestoreId: r.reserved.Id}}
	if config, err = r.cluster.changeNamespaces(ctx, publication); err != nil {
		return RestoreResult{}, err
	}
	if r.isUnfinished = false; r.RestoreTokens {
		config, err = r.restoreTokens(ctx)
	}
	return RestoreResult{Revision: config.GetRevision(), IsComplete: true}, err
}

// reportEarlierRestore ends a run after another has published the restore. That is a success for a worker, and if the
// tokens are left to add. Otherwise the caller could take the namespaces for unchanged copies of the backup.
func (r *restoration) reportEarlierRestore(ctx context.Context) (RestoreResult, error) {
	r.isUnfinished = false
	config, err := r.cluster.FetchConfig(ctx)
	if err != nil {
		return RestoreResult{}, err
	}
	addsTokens := r.RestoreTokens && r.hasMissingToken(config)
	if !r.Worker.isSet() {
		if !addsTokens {
			return RestoreResult{}, fmt.Errorf("%w: backup_id=%s has already been restored into this cluster; to repeat that, "+
				"drop the namespaces first",
				ErrConflict, r.source.manifest.BackupID)
		}
		survey, err := r.cluster.surveyShards(ctx, 0, wire.CollectNamespaceIDs(config.Namespaces), r.progress)
		if err != nil {
			return RestoreResult{}, err
		}
		if survey.foundRow == nil && r.source.Summary().RowCount > 0 {
			return RestoreResult{}, fmt.Errorf("%w: backup_id=%s has already been restored into this cluster, and its rows "+
				"have been deleted or have expired; to repeat the restore, drop the namespaces first", ErrConflict, r.source.manifest.BackupID)
		}
	}
	if addsTokens {
		config, err = r.restoreTokens(ctx)
	}
	return RestoreResult{Revision: config.GetRevision(), IsComplete: true, IsTokensOnly: !r.Worker.isSet()}, err
}

func (r *restoration) updateSurvey(ctx context.Context, mustBeEmpty *wire.NamespaceSet) (err error) {
	r.survey, err = r.cluster.surveyShards(ctx, r.reserved.GetId(), mustBeEmpty, r.progress)
	return err
}
