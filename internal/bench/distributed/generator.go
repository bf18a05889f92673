package distributed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/workload"
	"github.com/kiwave/kvgate/internal/testing/history"
)

// sweepConcurrency is low because all generators preload at once.
const sweepConcurrency = 4

// Generator is one process of a run.
type Generator struct {
	Run   Run
	Plan  Plan
	Index int
	// Client is the configuration of every SDK instance.
	Client client.Config
	// Observer reads the metrics of all servers. The generator uses its share of them.
	Observer Observer
	Clocks   ClockReferences
	Progress io.Writer

	result   *Result
	store    *sdktarget.Target
	workload *workload.Workload
	// startedAt is when the first phase begins.
	startedAt time.Time
}

// Generate preloads, waits for the start, offers the schedule and reads the data back. The result is
// never nil, and records the error too.
func (g *Generator) Generate(ctx context.Context) (*Result, error) {
	g.result = &Result{Run: g.Run, Index: g.Index, CPUCount: runtime.GOMAXPROCS(0)}
	err := g.prepareStore(ctx)
	if err == nil {
		err = g.offerSchedule(ctx)
	}
	if err == nil && g.Plan.ReadBack {
		err = g.workload.ReadBack(ctx, g.store, workload.SweepOptions{Concurrency: sweepConcurrency})
	}
	if g.store != nil {
		err = errors.Join(err, g.store.Close())
	}
	if err != nil {
		g.result.Error = err.Error()
	}
	if g.workload != nil {
		g.result.WrongAnswers, g.result.WrongAnswerSamples = g.workload.Violations()
		g.result.SharedCalls = *g.workload.TakeSharedCalls(g.startedAt)
	}
	if g.result.WrongAnswers > 0 {
		err = errors.Join(fmt.Errorf("%d wrong answers; the first is %s", g.result.WrongAnswers, g.result.WrongAnswerSamples[0]), err)
	}
	return g.result, err
}

// getKeyPrefix depends on the start, so that runs with one seed can share a cluster.
func (g *Generator) getKeyPrefix() string { return strconv.FormatInt(g.Run.StartUnixMs, 36) }

// prepareStore fails unless it ends before the start: other generators then read this one's share of
// the shared keys.
func (g *Generator) prepareStore(ctx context.Context) (err error) {
	startedAt, count := time.Now(), g.Run.GeneratorCount
	// The sum keeps a monotonic reading, so a step of the wall clock moves no sample.
	g.startedAt = startedAt.Add(g.Run.GetStart().Sub(startedAt))
	tenants := g.Plan.listClientTenants(g.Index, count)
	part := workload.Part{Index: g.Index, Count: count, MaxSharedReadCount: maxSharedReadCount / count, ClientCount: len(tenants)}
	if g.workload, err = workload.NewPart(g.Plan.Workload, g.getKeyPrefix(), g.Run.Seed, part); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, g.Run.GetStart())
	defer cancel()
	if err := g.Observer.checkAccess(ctx, g.listObservedAddresses()); err != nil {
		fmt.Fprintf(g.Progress, "generator %d: warning: no observed server answers: %v\n", g.Index, err)
	}
	g.store, err = sdktarget.Dial(ctx, sdktarget.Config{
		Client: g.Client, ClientCount: len(tenants), Tenants: tenants, TenantCount: g.Plan.TenantCount, Submission: g.Plan.Submission,
	})
	var keyCount atomic.Int64
	if err == nil {
		err = g.workload.Preload(ctx, g.store, workload.SweepOptions{Concurrency: sweepConcurrency, CallCount: &keyCount})
	}
	g.result.ReadyIn = time.Since(startedAt)
	if err != nil {
		return fmt.Errorf("not connected and preloaded by start=%s, with %d of about %d keys in %.1f s: %w",
			g.Run.GetStart().Format(time.RFC3339), keyCount.Load(), g.Plan.Workload.CountKeys()/count, g.result.ReadyIn.Seconds(), err)
	}
	fmt.Fprintf(g.Progress, "generator %d: preloaded in %.1f s, starting in %.1f s\n", g.Index, g.result.ReadyIn.Seconds(), time.Until(g.Run.GetStart()).Seconds())
	return nil
}

func (g *Generator) offerSchedule(ctx context.Context) error {
	startedAt := g.startedAt
	clockCtx, stopClocks := context.WithCancel(ctx)
	var clockTask sync.WaitGroup
	defer clockTask.Wait()
	defer stopClocks()
	clockTask.Go(func() { g.result.Clocks = g.Clocks.sampleClocks(clockCtx, startedAt) })
	if err := fault.Sleep(ctx, time.Until(startedAt)); err != nil {
		return err
	}
	recorder := history.NewRecorder(history.Options{
		Seed: g.Run.Seed, Prefix: "history-" + g.getKeyPrefix(), KeyCount: g.Plan.History.Keys, ThinkTime: g.Plan.History.ThinkTime,
		Sharing: &history.Sharing{Index: g.Index, Count: g.Run.GeneratorCount, GroupSize: g.Plan.History.GroupSize, Origin: startedAt},
	})
	historyClient := g.store.Clients()[0]
	historyCtx, stopHistory := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { recorder.RunClient(historyCtx, historyClient, g.Index) })
	tasks.Go(func() { g.sampleWindows(ctx, startedAt) })
	tasks.Go(func() { g.samplePhases(ctx, startedAt) })
	stopUpdates := g.workload.StartUpdates(ctx, g.store)
	_, err := load.Run(ctx, load.Config{
		Workload: g.workload, Target: g.store, Schedule: g.Plan.divideSchedule(g.Run.GeneratorCount), Seed: g.Run.Seed ^ uint64(g.Index+1)<<48,
		Interval: g.Plan.Interval, ActionTimeout: g.Plan.ActionTimeout, MaxOutstanding: g.Plan.MaxOutstanding,
		OnInterval: g.recordInterval,
	})
	stopUpdates()
	stopHistory()
	tasks.Wait()
	if err == nil {
		err = recorder.Settle(ctx, historyClient)
	}
	g.result.History = recorder.History()
	return err
}

// recordInterval leaves interval empty, which frees its histograms.
func (g *Generator) recordInterval(interval *load.Summary) bool {
	fmt.Fprintf(g.Progress, "generator %d: %gs offered %d, succeeded %d, p99 %.1f ms\n", g.Index,
		(interval.Start + interval.Duration).Seconds(), interval.OfferedCount, interval.SucceededCount, interval.ActionPercentileMs(99))
	g.result.Series = append(g.result.Series, interval.Compact())
	*interval = load.Summary{}
	return true
}
