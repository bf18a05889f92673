package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// periodsPerSoak limits the settling and quiet periods, so that a short run still has about ten cycles.
const periodsPerSoak = 40

// soakRun is one run of the soak scenario. It keeps no histogram of a finished cycle, so its memory grows
// by only a report.Interval per interval.
type soakRun struct {
	burstRun
	processes fault.Processes
	injector  *fault.Injector
	pusher    *configPusher
	sampler   *resourceSampler
	startedAt time.Time

	result     soakReport
	quietTotal *load.Summary
	quietUsage report.Usage
}

// runSoak repeats cycles for the scenario's duration. After a failure it keeps the cluster's directory.
func runSoak(ctx context.Context, bed *testbed) (_ report.Report, err error) {
	r := &soakRun{burstRun: burstRun{testbed: bed, burst: bed.spec.Soak.buildBurst()}, quietTotal: &load.Summary{}}
	if r.processes, err = bed.cluster.getProcesses(); err != nil {
		return nil, err
	}
	r.manifest = r.processes.Manifest()
	if r.sampler, err = newResourceSampler(r.processes); err != nil {
		return nil, err
	}
	defer r.sampler.close()
	if r.pusher, err = newConfigPusher(ctx, r.manifest); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.pusher.close(ctx)) }()
	if err := errors.Join(r.dialFleets(ctx), r.warmUp(ctx, r.spec.Rate)); err != nil {
		return nil, err
	}
	if err = r.runWithInjector(ctx); len(r.result.Cycles) == 0 {
		return nil, err
	}
	r.result.Measurement = report.NewMeasurement(r.quietTotal, r.quietUsage, r.spec.MaxGeneratorLag)
	// An interrupted run also gets a verdict, if it has enough cycles.
	err = errors.Join(err, r.result.judgeTrends(&r.spec.Soak.Limits), findChecksumMismatch(r.manifest))
	if err != nil && ctx.Err() == nil && bed.cluster.directory != "" {
		err, bed.cluster.directory = fmt.Errorf("%w\nThe cluster's logs and data are in %s", err, bed.cluster.directory), ""
	}
	return &r.result, err
}

func (r *soakRun) runWithInjector(ctx context.Context) (err error) {
	nodes, err := fault.NewCluster(r.processes, "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	network := fault.NewNetwork(nodes.Network())
	defer network.Close()
	probeClient, err := dialTenant(ctx, r.spec, r.manifest, "kvbench-probe")
	if err != nil {
		return err
	}
	defer probeClient.Close()
	options := r.buildInjectorOptions(probeClient, network, "", func(string) {})
	// A restart hides a leak, so one node of each role runs from the start to the end.
	options.NeverRestartedNames = []string{nodes.ListNames(localcluster.RoleStorage)[0], nodes.ListNames(localcluster.RoleGateway)[0]}
	if r.injector, err = fault.StartInjector(ctx, nodes, options); err != nil {
		return err
	}
	r.printProgress("offering %s actions/s for %s; %v are never restarted", report.Figure(r.spec.Rate), r.spec.Duration, options.NeverRestartedNames)
	for r.startedAt = time.Now(); err == nil && (time.Since(r.startedAt) < r.spec.Duration || len(r.result.Cycles) < minSoakCycleCount); {
		err = r.runCycle(ctx)
	}
	return errors.Join(err, r.injector.Stop(context.WithoutCancel(ctx)))
}

func (r *soakRun) runCycle(ctx context.Context) error {
	cycle, maxPeriod := soakCycle{}, max(r.spec.Duration/periodsPerSoak, r.spec.Interval)
	var isSettled atomic.Bool
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		defer isSettled.Store(true)
		if cycle.Burst, err = r.runBurstWithPush(taskContext); err != nil {
			return err
		}
		if cycle.Fault, err = r.injector.RunNextFault(taskContext); err != nil {
			return err
		}
		return fault.Sleep(taskContext, min(r.spec.Soak.Settle, maxPeriod))
	})
	tasks.Go(func() error {
		disturbed, err := r.offerBaseline(taskContext, maxIntervalCount*r.spec.Interval, func(*load.Summary) bool { return !isSettled.Load() }, &report.Usage{})
		cycle.Disturbed = report.NewInterval(disturbed)
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	quiet, err := r.offerBaseline(ctx, min(r.spec.Soak.Quiet, maxPeriod), nil, &r.quietUsage)
	if err != nil {
		return err
	}
	r.quietTotal, cycle.Quiet = load.MergeSummaries([]*load.Summary{r.quietTotal, quiet}), report.NewInterval(quiet)
	if cycle.Processes, err = r.sampler.sampleProcesses(ctx); err != nil {
		return err
	}
	r.result.Cycles = append(r.result.Cycles, cycle)
	r.printProgress("%5.0fs cycle %3d  %s", time.Since(r.startedAt).Seconds(), len(r.result.Cycles), cycle)
	if wrongCount, _ := r.workload.Violations(); wrongCount > 0 {
		return fmt.Errorf("the run ended after cycle %d", len(r.result.Cycles))
	}
	return nil
}

// offerBaseline adds the period's intervals to the report's series, and returns their sum.
func (r *soakRun) offerBaseline(ctx context.Context, duration time.Duration, shouldContinue func(*load.Summary) bool, usage *report.Usage) (*load.Summary, error) {
	offset := time.Since(r.startedAt)
	series, err := r.offerLoadAcrossRestarts(ctx, offering{schedule: load.Schedule{{Rate: r.spec.Rate, Duration: duration}}, shouldContinue: shouldContinue}, usage)
	for _, interval := range series {
		interval.Start += offset
		r.result.Series = append(r.result.Series, report.NewInterval(interval))
	}
	return load.MergeSummaries(series), err
}

// runBurstWithPush returns the figures of the added traffic.
func (r *soakRun) runBurstWithPush(ctx context.Context) (added report.Interval, err error) {
	tasks, taskContext := errgroup.WithContext(ctx)
	startedAt := time.Now()
	tasks.Go(func() error {
		series, err := r.added.offerLoad(taskContext, offering{schedule: r.burst.buildAddedSchedule(r.spec.Rate)})
		total := load.MergeSummaries(series)
		total.Start = startedAt.Sub(r.startedAt)
		added = report.NewInterval(total)
		return err
	})
	tasks.Go(func() error {
		if err := fault.Sleep(taskContext, r.burst.Duration/2); err != nil {
			return err
		}
		return r.pusher.applyConfig(taskContext, r.pusher.buildRevision(r.spec, len(r.result.Cycles)))
	})
	r.startDisturbances(taskContext, tasks, r.processes, startedAt)
	err = tasks.Wait()
	return added, err
}
