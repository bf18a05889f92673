package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// rolePollInterval is the pause before a worker reads the roles again.
	rolePollInterval = time.Second
	// seedingPollTimeout is how long a worker waits for the others before it checks its own share again.
	seedingPollTimeout   = time.Minute
	outageReportInterval = time.Minute
)

// errUnrelatedRoles means that neither site is a standby of the other, and that no switchover is in progress.
var errUnrelatedRoles = fmt.Errorf("%w: neither namespace is a standby of the other any more, because one was promoted with "+
	"--accept-data-loss; drop the one that is to be the standby, and replicate into its cluster", ErrConflict)

// ReplicateOptions modifies Replicate.
type ReplicateOptions struct {
	Namespace string
	Worker    Worker
	// Report receives the events that an operator should know of. It must be safe for concurrent use.
	Report func(message string)
}

// A replication is one run of Replicate.
type replication struct {
	ReplicateOptions
	source, target *Cluster
	progress       *Progress
	outageReports  rate.Sometimes
}

// Replicate makes target a standby of a namespace in source, and keeps the worker's share of it up to date until ctx ends. It outlasts
// outages of both clusters. After a switchover it copies in the other direction.
func Replicate(ctx context.Context, source, target *Cluster, options ReplicateOptions, progress *Progress) error {
	if err := checkDistinctClusters(source, target); err != nil {
		return err
	}
	options.Worker = Worker{Number: max(options.Worker.Number, 1), Count: max(options.Worker.Count, 1)}
	r := &replication{ReplicateOptions: options, source: source, target: target, progress: progress}
	r.outageReports.Interval = outageReportInterval
	for wasUnrelated := false; ; {
		err := r.runNextPhase(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrUnavailable):
			r.reportOutage(err)
		// A whole switchover can pass between the surveys of the two sites.
		case errors.Is(err, errUnrelatedRoles) && !wasUnrelated:
		case err != nil && !errors.Is(err, errNotStandby):
			return err
		}
		if wasUnrelated = errors.Is(err, errUnrelatedRoles); err != nil {
			contexttime.Sleep(ctx, rolePollInterval)
		}
	}
}

func (r *replication) reportOutage(err error) {
	r.outageReports.Do(func() { r.Report(fmt.Sprintf("The standby falls behind, and the worker keeps trying: %v", err)) })
}

// runNextPhase does what the roles of the sites call for, until those change.
func (r *replication) runNextPhase(ctx context.Context) error {
	source, err := findSite(ctx, r.source, r.Namespace)
	if err != nil {
		return err
	}
	target, err := openSite(ctx, r.target, r.Namespace)
	switch {
	case errors.Is(err, ErrNamespaceNotFound):
		return r.seedStandby(ctx, source)
	case err != nil:
		return err
	case target.hasRole(source.isPeerIn) && target.hasLostSeeding():
		return r.seedStandby(ctx, source)
	case target.isStandbyOf(source):
		return r.copyChanges(ctx, source, target)
	}
	if err := source.updateSurvey(ctx); err != nil {
		return err
	}
	switch {
	case source.isStandbyOf(target):
		return r.copyChanges(ctx, target, source)
	case !target.hasRole(source.isPeerIn):
		return r.seedStandby(ctx, source)
	case source.hasMode(wire.RoleFrozen) && !target.hasRole((*wire.ShardRole).GetIsForced),
		target.hasMode(wire.RoleFrozen) && !source.hasRole((*wire.ShardRole).GetIsForced):
		r.progress.StartPhase("wait for 'kvgate promote' to finish the switchover")
		return errNotStandby
	}
	return errUnrelatedRoles
}

// seedStandby loads the worker's share, and waits for the other workers.
func (r *replication) seedStandby(ctx context.Context, source *site) error {
	r.Report(fmt.Sprintf("Seeding the standby. The change feed of %s is enabled, which needs disk space for a day of its writes.", source))
	reader, err := source.openLiveSource(ctx, r.Worker.Count)
	if err != nil {
		return err
	}
	defer reader.Close()
	result, err := Restore(ctx, r.target, reader, RestoreOptions{Worker: r.Worker, SkipPrecheck: true}, r.progress)
	if err != nil || result.IsComplete {
		return err
	}
	r.progress.StartPhase("wait for the other workers")
	for deadline := time.Now().Add(seedingPollTimeout); time.Now().Before(deadline) && contexttime.Sleep(ctx, rolePollInterval); {
		if config, err := r.target.FetchConfig(ctx); err != nil || config.FindUnpublishedRestore(r.Namespace) == nil {
			return err
		}
	}
	return nil
}

func (r *replication) copyChanges(ctx context.Context, source, target *site) error {
	r.progress.startRange("catch up", r.Worker.getHashRange())
	copier := &changeCopier{source: source, target: target, progress: r.progress}
	copier.onCaughtUp = func() {
		r.progress.StartPhase("")
		r.Report(fmt.Sprintf("Worker %s has caught up: %s follows cluster_id=%016x.", r.Worker, target, source.cluster.ID()))
	}
	copier.handleOutage = func(ctx context.Context, outage error) error {
		// A shard refuses a dropped namespace as unavailable.
		if config, _ := source.cluster.FetchConfig(ctx); config.GetDroppedNamespaces().Contains(source.namespace.Id) {
			return source.newDroppedError()
		}
		r.reportOutage(outage)
		return nil
	}
	err := copier.copyRanges(ctx, []*wire.HashRange{r.Worker.getHashRange()})
	if errors.Is(err, errNotStandby) {
		// A worker must not seed a standby again that an operator has just dropped.
		if config, _ := target.cluster.FetchConfig(ctx); config.GetDroppedNamespaces().Contains(target.namespace.Id) {
			return target.newDroppedError()
		}
	}
	return explainFeedError(err, source)
}

// explainFeedError makes a conflict of an error that ends the source's feed.
func explainFeedError(err error, source *site) error {
	rejection, _ := errors.AsType[RejectionError](err)
	switch rejection.Result.GetCode() {
	case wire.CodeCursorExpired, wire.CodeCursorInvalid, wire.CodeFeedDisabled:
		return fmt.Errorf("%w: the change feed of %s cannot continue the standby (%s); promote the standby with --accept-data-loss, "+
			"or drop it and replicate again", ErrConflict, source, rejection.Result.Code.Name())
	default:
		return err
	}
}
