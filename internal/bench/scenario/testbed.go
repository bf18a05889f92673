package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

const (
	sweepBatchesPerCPU    = 2
	sweepProgressInterval = 2 * time.Second
	keyPrefixLength       = 8
)

// testbed is a store under test, with a preloaded workload.
type testbed struct {
	*environment
	store          target.Target
	listServerPIDs func() ([]int, error)
	// cluster is nil unless the store is kvgate.
	cluster *kvgateCluster

	// acceptPartition, if set, restricts the partition keys of the workload.
	acceptPartition func(string) bool
	workload        *workload.Workload
	// scheduleCount gives each schedule of a run its own random sequence.
	scheduleCount uint64
}

// experiment offers load to a testbed. It may return a report together with an error.
type experiment func(context.Context, *testbed) (report.Report, error)

// runExperiment preloads the store, runs run, reads the data back and adds the checker's verdict.
func (b *testbed) runExperiment(ctx context.Context, run experiment) (result report.Report, err error) {
	// The prefix is independent of the seed, so that runs with one seed can share a cluster.
	part := workload.Part{Count: 1, AcceptPartition: b.acceptPartition}
	if b.workload, err = workload.NewPart(b.spec.Workload.Spec, rand.Text()[:keyPrefixLength], b.Seed, part); err != nil {
		return nil, err
	}
	b.printProgress("preloading %d keys, about %d MiB", b.spec.Workload.CountKeys(), b.spec.Workload.EstimateDataBytes()>>20)
	if err = b.sweepKeys(ctx, "preload", b.workload.Preload); err == nil {
		stopUpdates := b.workload.StartUpdates(ctx, b.store)
		result, err = run(ctx, b)
		stopUpdates()
	}
	if err == nil && b.spec.ReadBack {
		err = b.sweepKeys(ctx, "read-back", b.workload.ReadBack)
	}
	count, samples := b.workload.Violations()
	if result != nil {
		result.GetCommon().WrongAnswers += count
		result.GetCommon().WrongAnswerSamples = append(result.GetCommon().WrongAnswerSamples, samples...)
	}
	if count > 0 {
		err = errors.Join(fmt.Errorf("%d wrong answers; the first is %s", count, samples[0]), err)
	}
	return result, err
}

func (b *testbed) sweepKeys(ctx context.Context, label string, sweep func(context.Context, target.Target, workload.SweepOptions) error) error {
	options := workload.SweepOptions{Concurrency: sweepBatchesPerCPU * runtime.GOMAXPROCS(0), CallCount: new(atomic.Int64)}
	startedAt := time.Now()
	done := make(chan error)
	go func() { done <- sweep(ctx, b.store, options) }()
	for {
		select {
		case <-time.After(sweepProgressInterval):
			b.printProgress("%-9s %d calls so far", label, options.CallCount.Load())
		case err := <-done:
			if err != nil {
				return fmt.Errorf("%s: %w", label, err)
			}
			b.printProgress("%-9s %d calls in %.1f s", label, options.CallCount.Load(), time.Since(startedAt).Seconds())
			return nil
		}
	}
}

// offering is one schedule and how to observe it.
type offering struct {
	// label prefixes the live progress. If it is empty, no progress is printed.
	label    string
	schedule load.Schedule
	// shouldContinue, if set, sees each interval in order and may end the schedule early.
	shouldContinue func(interval *load.Summary) bool
	retry          load.RetryPolicy
	// selectGroup is load.Config.SelectGroup.
	selectGroup func(workload.Action, time.Duration) *load.Group
}

// period is the result of an offering.
type period struct {
	report.Measurement
	series []*load.Summary
}

func (p *period) buildReport() report.Common {
	common := report.Common{Measurement: p.Measurement}
	for _, interval := range p.series {
		common.Series = append(common.Series, report.NewInterval(interval))
	}
	return common
}

// warmUp offers rate for the scenario's warm-up. Its answers are checked but not measured.
func (b *testbed) warmUp(ctx context.Context, rate float64) error {
	if b.spec.Warmup == 0 {
		return nil
	}
	_, err := b.offerLoad(ctx, offering{label: "warm-up", schedule: load.Schedule{{Rate: rate, Duration: b.spec.Warmup}}})
	return err
}

// measureLoad offers load and attributes CPU time and frames to it.
func (b *testbed) measureLoad(ctx context.Context, offer offering) (*period, error) {
	serverPIDs, err := b.listServerPIDs()
	if err != nil {
		return nil, err
	}
	stopProfile, err := startCPUProfile(b.CPUProfilePath)
	if err != nil {
		return nil, err
	}
	clientPIDs := []int{os.Getpid()}
	allPIDs := slices.Concat(serverPIDs, clientPIDs)
	cpuBefore, framesBefore := readCPUTimes(allPIDs), b.store.FrameCount()
	series, err := b.offerLoad(ctx, offer)
	cpuAfter := readCPUTimes(allPIDs)
	if err := errors.Join(err, stopProfile()); err != nil {
		return nil, err
	}
	usage := report.Usage{
		ServerCPUSeconds: cpuAfter.sumSince(cpuBefore, serverPIDs),
		ClientCPUSeconds: cpuAfter.sumSince(cpuBefore, clientPIDs),
		FrameCount:       b.store.FrameCount() - framesBefore,
	}
	return &period{report.NewMeasurement(load.MergeSummaries(series), usage, b.spec.MaxGeneratorLag), series}, nil
}

func (b *testbed) offerLoad(ctx context.Context, offer offering) ([]*load.Summary, error) {
	b.scheduleCount++
	return load.Run(ctx, load.Config{
		Workload: b.workload, Target: b.store, Schedule: offer.schedule, Seed: b.Seed ^ b.scheduleCount<<48,
		Interval: b.spec.Interval, ActionTimeout: b.spec.ActionTimeout, MaxOutstanding: b.spec.MaxOutstandingActions,
		SelectGroup: offer.selectGroup, Retry: offer.retry,
		OnInterval: func(interval *load.Summary) bool {
			if offer.label != "" {
				b.printInterval(offer.label, interval)
			}
			return offer.shouldContinue == nil || offer.shouldContinue(interval)
		},
	})
}

func (b *testbed) printInterval(label string, interval *load.Summary) {
	figures := report.NewInterval(interval)
	wrongCount, _ := b.workload.Violations()
	b.printProgress("%-9s %5s %6.0f actions/s %8.0f calls/s  p50 %6s ms  p99 %6s ms  unsuccessful %d  wrong %d",
		label, fmt.Sprintf("%gs", (interval.Start+interval.Duration).Seconds()), figures.ActionsPerSecond, figures.CallsPerSecond,
		figures.ActionP50Ms, figures.ActionP99Ms, figures.Offered-figures.Succeeded, wrongCount)
}
