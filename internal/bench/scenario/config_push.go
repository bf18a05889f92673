package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	revisionTimeout = 10 * time.Second
	// unreachableLimit makes the gateways enforce limits without refusing any of the benchmark's calls.
	unreachableLimit = 1 << 30
)

// ConfigPushSpec holds the parameters of the config-push scenario.
type ConfigPushSpec struct {
	Tenants int `yaml:"tenants" range:"0,4096"`
}

// configPushReport compares the intervals that contain a revision with those between them.
type configPushReport struct {
	report.Common
	RevisionCount int           `json:"revision_count"`
	PushP99Ms     report.Figure `json:"push_action_p99_ms"`
	QuietP99Ms    report.Figure `json:"quiet_action_p99_ms"`
	P99Ratio      report.Figure `json:"push_p99_ratio"`
	// The propagation time runs from the request until every gateway has confirmed the revision.
	PropagationP50Ms report.Figure `json:"propagation_p50_ms"`
	PropagationMaxMs report.Figure `json:"propagation_max_ms"`
}

func (r *configPushReport) ListRows() []report.Row {
	return append([]report.Row{
		{Label: "revisions", Value: strconv.Itoa(r.RevisionCount)},
		{Label: "action p99, push / quiet", Value: fmt.Sprintf("%s / %s ms = %s", r.PushP99Ms, r.QuietP99Ms, r.P99Ratio)},
		{Label: "propagation p50, max", Value: fmt.Sprintf("%s, %s ms", r.PropagationP50Ms, r.PropagationMaxMs)},
	}, r.Common.ListRows()...)
}

// configPusher changes the configuration as 'kvgate config apply' does.
type configPusher struct {
	pool        *transport.Pool
	manifest    *localcluster.Manifest
	original    *wire.ClusterConfig
	propagation load.Histogram
}

func newConfigPusher(ctx context.Context, manifest *localcluster.Manifest) (*configPusher, error) {
	pool, err := manifest.OpenAdminPool()
	if err != nil {
		return nil, err
	}
	original, err := adminclient.FetchClusterConfig(ctx, pool, manifest.Addresses(localcluster.RoleStorage), uint64(manifest.ClusterID))
	if err != nil {
		pool.Close()
		return nil, err
	}
	return &configPusher{pool: pool, manifest: manifest, original: original}, nil
}

// close applies the original configuration, also after ctx has ended, because the cluster may outlive the run.
func (p *configPusher) close(ctx context.Context) error {
	defer p.pool.Close()
	return p.applyConfig(context.WithoutCancel(ctx), p.original)
}

// runConfigPush applies a revision in every second interval of a steady load. The two kinds of
// interval alternate, so that a drift of the machine's speed affects both alike.
func runConfigPush(ctx context.Context, bed *testbed) (_ report.Report, err error) {
	spec := bed.spec
	revisionCount := int(spec.Duration / spec.Interval / 2)
	if revisionCount == 0 {
		return nil, fmt.Errorf("duration=%s must be at least twice interval=%s", spec.Duration, spec.Interval)
	}
	manifest, err := localcluster.ReadManifest(bed.cluster.manifestPath)
	if err != nil {
		return nil, err
	}
	pusher, err := newConfigPusher(ctx, manifest)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, pusher.close(ctx)) }()
	if err := errors.Join(pusher.applyConfig(ctx, pusher.buildRevision(spec, 0)), bed.warmUp(ctx, spec.Rate)); err != nil {
		return nil, err
	}

	bed.printProgress("offering %s actions/s for %s, with %d revisions of %d tenants", report.Figure(spec.Rate), spec.Duration, revisionCount, spec.ConfigPush.Tenants)
	var measured *period
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		measured, err = bed.measureLoad(taskContext, offering{schedule: load.Schedule{{Rate: spec.Rate, Duration: spec.Duration}}})
		return err
	})
	tasks.Go(func() error { return pusher.pushRevisions(taskContext, spec, revisionCount) })
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return pusher.buildReport(measured, revisionCount), nil
}

// pushRevisions starts each a quarter into its interval, which then also has the actions under way.
func (p *configPusher) pushRevisions(ctx context.Context, spec *Spec, revisionCount int) error {
	startedAt := time.Now()
	for index := range revisionCount {
		revision := p.buildRevision(spec, index+1)
		if !sleepUntilTime(ctx, startedAt.Add(time.Duration(2*index+1)*spec.Interval+spec.Interval/4)) {
			return ctx.Err()
		}
		requestedAt := time.Now()
		if err := p.applyConfig(ctx, revision); err != nil {
			return err
		}
		p.propagation.RecordDuration(time.Since(requestedAt))
	}
	return nil
}

// buildRevision changes every setting of every tenant, those that send the load included.
func (p *configPusher) buildRevision(spec *Spec, sequence int) *wire.ClusterConfig {
	config := p.original.CloneVT()
	for index := range spec.ConfigPush.Tenants {
		name := baselineTenantPrefix + strconv.Itoa(index)
		if !slices.ContainsFunc(p.original.Tenants, func(tenant *wire.Tenant) bool { return tenant.Name == name }) {
			limit := uint32(unreachableLimit + sequence)
			config.Tenants = append(config.Tenants, &wire.Tenant{Name: name, Weight: uint32(1 + (index+sequence)%8), MaxCallsPerSecond: limit, MaxOutstandingCalls: limit})
		}
	}
	return config
}

func (p *configPusher) applyConfig(ctx context.Context, config *wire.ClusterConfig) error {
	ctx, cancel := context.WithTimeout(ctx, revisionTimeout)
	defer cancel()
	revision, err := adminclient.ApplyConfig(ctx, p.pool, p.manifest.Addresses(localcluster.RoleStorage), uint64(p.manifest.ClusterID), config, 0)
	if err != nil {
		return fmt.Errorf("apply a configuration: %w", err)
	}
	if pending := adminclient.WaitForRevision(ctx, p.pool, p.manifest.Addresses(localcluster.RoleGateway), revision); len(pending) > 0 {
		return fmt.Errorf("gateways %v did not confirm revision=%d", pending, revision)
	}
	return nil
}

func (p *configPusher) buildReport(measured *period, revisionCount int) *configPushReport {
	var quiet, push []*load.Summary
	for pair := range slices.Chunk(measured.series[:2*revisionCount], 2) {
		quiet, push = append(quiet, pair[0]), append(push, pair[1])
	}
	result := &configPushReport{
		Common: measured.buildReport(), RevisionCount: revisionCount,
		PushP99Ms:        report.Figure(load.MergeSummaries(push).ActionPercentileMs(99)),
		QuietP99Ms:       report.Figure(load.MergeSummaries(quiet).ActionPercentileMs(99)),
		PropagationP50Ms: report.Figure(p.propagation.PercentileMs(50)),
		PropagationMaxMs: report.Figure(p.propagation.PercentileMs(100)),
	}
	result.P99Ratio = result.PushP99Ms / result.QuietP99Ms
	return result
}
