package scenario

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/sim"
	"github.com/kiwave/kvgate/internal/simnet"
)

// virtualBurst is a burst scenario that runs the real SDK, gateways and storage nodes in virtual time, each
// server on a modelled CPU. It shares the workloads, the checker and the figures with the real scenarios.
type virtualBurst struct {
	seed                       uint64
	spec                       *Spec
	storageCosts, gatewayCosts simnet.Costs
	// slowMachine, unless empty, is the node whose CPU is slowFactor times slower throughout.
	slowMachine string
	slowFactor  time.Duration
}

// virtualFigures are the results of a virtualBurst.
type virtualFigures struct {
	capacity, recoverySeconds, goodputRatio, brokenRatio float64
	baselineP99Ms, admittedP99Ms, refusalP99Ms           float64
	// quiet is the baseline traffic during the burst, and added the rest.
	quiet, added *load.Summary
	series       []*load.Summary
}

// A server's CPU stalls this often and this long on average, as for a garbage collection.
const virtualStallPeriod, virtualStallTime = 2 * time.Second, 3 * time.Millisecond

// newVirtualBurst returns the burst scenario, shortened, on 3 storage nodes and 6 gateways.
func newVirtualBurst(t *testing.T, seed uint64) *virtualBurst {
	spec, err := LoadSpec("burst")
	if err != nil {
		t.Fatal(err)
	}
	spec.Cluster.Gateways, spec.Clients, spec.Rate, spec.Warmup, spec.Duration, spec.ReadBack = 6, 24, 200, time.Second, 8*time.Second, false
	spec.Search.StepDuration, spec.Search.Cooldown = 2*time.Second, 0
	spec.Burst.BaselineDuration, spec.Burst.Duration = 6*time.Second, 8*time.Second
	spec.Burst.Recovery.Hold, spec.Burst.Recovery.MinWindowActions = 4*time.Second, 500
	keys := &spec.Workload.Spec
	keys.Users, keys.ActiveSessions, keys.Shared.Keys = 200, 100, 500
	keys.Settings.Keys, keys.Sessions.Keys, keys.Messages.Keys = 16, 4, 4
	keys.Sessions.Size.TailFraction, keys.Messages.Size.TailFraction = 0, 0
	return &virtualBurst{
		seed: seed, spec: spec,
		storageCosts: simnet.Costs{Call: 30 * time.Microsecond, Kilobyte: 20 * time.Microsecond},
		gatewayCosts: simnet.Costs{Call: 20 * time.Microsecond, Kilobyte: 8 * time.Microsecond},
	}
}

func (v *virtualBurst) startCluster(t *testing.T) *sim.Cluster {
	random := rand.New(rand.NewPCG(v.seed, 1))
	addProcessor := func(name string, host simnet.Stack, costs simnet.Costs) *simnet.Processor {
		if name == v.slowMachine {
			costs.Call, costs.Kilobyte = costs.Call*v.slowFactor, costs.Kilobyte*v.slowFactor
		}
		processor, stalls := simnet.NewProcessor(host, costs, random.Uint64()), rand.New(rand.NewPCG(random.Uint64(), 0))
		go func() {
			for sleepUntilTime(t.Context(), time.Now().Add(time.Duration(stalls.ExpFloat64()*float64(virtualStallPeriod)))) {
				processor.Stall(time.Duration(stalls.Float64() * float64(2*virtualStallTime)))
			}
		}()
		return processor
	}
	return sim.Start(t, sim.Options{
		Seed: v.seed, StorageCount: v.spec.Cluster.Storage, GatewayCount: v.spec.Cluster.Gateways, ShardCount: 4 * v.spec.Cluster.Storage,
		NetworkLatency: 50 * time.Microsecond, SyncLatency: 400 * time.Microsecond, LogOutput: io.Discard,
		ConfigureStorage: func(name string, config *node.StorageConfig) {
			config.Network = addProcessor(name, config.Network, v.storageCosts)
			config.CacheBytes, config.LogSegmentBytes, config.LogRetainBytes, config.MaxEntryBytes, config.CallSampleStride = 64<<20, 1<<20, 8<<20, 0, 0
		},
		ConfigureGateway: func(name string, config *node.GatewayConfig) {
			config.Network = addProcessor(name, config.Network, v.gatewayCosts)
		},
	})
}

func (v *virtualBurst) dialClients(t *testing.T, cluster *sim.Cluster, tenantPrefix string, clientCount, tenantCount int) *sdktarget.Target {
	clients, err := sdktarget.Dial(t.Context(), sdktarget.Config{
		Client:      client.Config{Seeds: []string{sim.GetAddress("g0")}, Tenant: tenantPrefix, Network: cluster.Network.Host(tenantPrefix)},
		ClientCount: clientCount, TenantCount: tenantCount, Submission: v.spec.Submission,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = clients.Close() })
	return clients
}

// run fails the test on a wrong answer.
func (v *virtualBurst) run(t *testing.T) (figures virtualFigures) {
	synctest.Test(t, func(t *testing.T) {
		cluster, spec := v.startCluster(t), v.spec
		bed := &testbed{
			environment:    &environment{Options: Options{Seed: v.seed, Progress: io.Discard}, spec: spec},
			store:          v.dialClients(t, cluster, baselineTenantPrefix, spec.Clients, spec.Tenants),
			listServerPIDs: func() ([]int, error) { return nil, nil },
		}
		_, err := bed.runExperiment(t.Context(), func(ctx context.Context, bed *testbed) (_ report.Report, err error) {
			added := &testbed{environment: bed.environment, store: bed.store, workload: bed.workload, scheduleCount: 1 << 15}
			if source := spec.Burst.Source; source.OwnTenant {
				added.store = v.dialClients(t, cluster, burstingTenantPrefix, source.Clients, 1)
			}
			figures, err = measureVirtualBurst(ctx, &burstRun{testbed: bed, burst: spec.Burst, added: added})
			return nil, err
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return figures
}

func measureVirtualBurst(ctx context.Context, r *burstRun) (figures virtualFigures, err error) {
	if figures.capacity, err = r.findCapacity(ctx); err != nil {
		return figures, err
	}
	baselineRate := r.burst.BaselineLoad * figures.capacity
	if err := r.warmUp(ctx, baselineRate); err != nil {
		return figures, err
	}
	var baseline, added []*load.Summary
	var streams errgroup.Group
	streams.Go(func() (err error) {
		baseline, err = r.offerLoad(ctx, offering{schedule: load.Schedule{{Rate: baselineRate, Duration: r.burst.getEnd() + r.spec.Duration}}})
		return err
	})
	streams.Go(func() (err error) {
		added, err = r.added.offerLoad(ctx, offering{schedule: r.burst.buildAddedSchedule(figures.capacity)})
		return err
	})
	if err := streams.Wait(); err != nil {
		return figures, err
	}
	measured := &timeline{spec: r.burst, interval: r.spec.Interval, series: mergeStreams(baseline, added)}
	during := measured.mergeBursts()
	figures.series = measured.series
	figures.quiet, figures.added = load.MergeSummaries(measured.selectBursts(baseline, 0)), load.MergeSummaries(measured.selectBursts(added, 0))
	figures.baselineP99Ms = load.MergeSummaries(baseline[:measured.countIntervals(r.burst.BaselineDuration)]).ActionPercentileMs(99)
	figures.recoverySeconds = measured.computeRecoverySeconds(figures.baselineP99Ms)
	figures.goodputRatio, figures.brokenRatio = during.PerSecond(during.SucceededCount)/figures.capacity, during.BrokenRatio()
	figures.admittedP99Ms, figures.refusalP99Ms = during.Latency.PercentileMs(99), during.RefusalLatency.PercentileMs(99)
	return figures, nil
}

func (f *virtualFigures) String() string {
	return fmt.Sprintf("capacity=%.0f recovery=%.2f goodput=%.2f broken=%.4f refusal_p99=%.1f baseline_p99=%.0f admitted_p99=%.0f quiet_success=%.4f quiet_p99=%.0f",
		f.capacity, f.recoverySeconds, f.goodputRatio, f.brokenRatio, f.refusalP99Ms, f.baselineP99Ms, f.admittedP99Ms,
		f.quiet.SuccessRatio(), f.quiet.Latency.PercentileMs(99))
}

// logSeries prints every interval.
func (f *virtualFigures) logSeries(t *testing.T) {
	for _, interval := range f.series {
		t.Logf("%6.2f s: offered %5.0f/s, succeeded %5.0f/s with p99 %4.0f ms, failed %d, midway %d", interval.Start.Seconds(),
			interval.PerSecond(interval.OfferedCount), interval.PerSecond(interval.SucceededCount), interval.Latency.PercentileMs(99),
			interval.FailedCount, interval.MidwayCount)
	}
}
