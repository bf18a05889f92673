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
	"github.com/kiwave/kvgate/internal/bench/httptarget"
	"github.com/kiwave/kvgate/internal/bench/lifotarget"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/testing/simnet"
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
	// storeDelay is added to everything that storage nodes send to gateways, from the start of the burst on.
	storeDelay time.Duration
	// networkDelay is added to every link, in each direction.
	networkDelay time.Duration
	// isUnprotected disables shedding and the limits.
	isUnprotected bool
	// knownCapacity, unless 0, replaces the result of the capacity search.
	knownCapacity float64

	processors map[string]*simnet.Processor
}

// virtualFigures are the results of a virtualBurst.
type virtualFigures struct {
	capacity, recoverySeconds, goodputRatio, brokenRatio float64
	baselineP99Ms, admittedP99Ms, refusalP99Ms           float64
	// quiet is the baseline traffic during the burst, and added the rest.
	quiet, added *load.Summary
	series       []*load.Summary
	measured     *burstMeasurement
}

// A server's CPU stalls this often and this long on average, as for a garbage collection.
const virtualStallPeriod, virtualStallTime = 2 * time.Second, 3 * time.Millisecond

const virtualNetworkLatency = 50 * time.Microsecond

// newVirtualBurst returns the burst scenario, shortened, on 3 storage nodes and 6 gateways.
func newVirtualBurst(t *testing.T, seed uint64) *virtualBurst {
	spec, err := LoadSpec("burst")
	if err != nil {
		t.Fatal(err)
	}
	spec.Cluster.Gateways, spec.Clients, spec.Rate, spec.Warmup, spec.Duration, spec.ReadBack = 6, 24, 200, time.Second, 8*time.Second, false
	spec.Search.StepDuration, spec.Search.Cooldown = 4*time.Second, 0
	spec.Burst.BaselineDuration, spec.Burst.Duration = 6*time.Second, 8*time.Second
	spec.Burst.Recovery.Hold, spec.Burst.Recovery.MinWindowActions = 4*time.Second, 500
	spec.Burst.Slowdown.GatewayFraction = 0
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
	v.processors = map[string]*simnet.Processor{}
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
		v.processors[name] = processor
		return processor
	}
	return sim.Start(t, sim.Options{
		Seed: v.seed, StorageCount: v.spec.Cluster.Storage, GatewayCount: v.spec.Cluster.Gateways, ShardCount: 4 * v.spec.Cluster.Storage,
		NetworkLatency: virtualNetworkLatency + v.networkDelay, NetworkJitter: virtualNetworkLatency + v.networkDelay/4,
		SyncLatency: 400 * time.Microsecond, OmitsSyncedCopies: true, LogOutput: io.Discard,
		ConfigureStorage: func(name string, config *node.StorageConfig) {
			config.Network = addProcessor(name, config.Network, v.storageCosts)
			config.Admission.Disabled, config.Limits.Disabled = v.isUnprotected, v.isUnprotected
			config.CacheBytes, config.LogSegmentBytes, config.LogRetainBytes, config.MaxEntryBytes, config.CallSampleStride = 64<<20, 1<<20, 8<<20, 0, 0
			// The reserve bounds the memtable, and a small memtable spends a quarter of the test's CPU time on compactions.
			config.DiskReserveBytes = sim.DiskBytes / 8
		},
		ConfigureGateway: func(name string, config *node.GatewayConfig) {
			config.Network = addProcessor(name, config.Network, v.gatewayCosts)
			config.Admission.Disabled, config.Limits.Disabled = v.isUnprotected, v.isUnprotected
			if v.spec.Burst.ClientKind == "http" {
				config.HTTPAddress = name + ":8080"
			}
		},
	})
}

func (v *virtualBurst) dialClients(t *testing.T, cluster *sim.Cluster, kind, tenantPrefix string, clientCount, tenantCount int) (clients target.Fleet) {
	network, addresses, addressesByHTTP := cluster.Network.Host(tenantPrefix), []string{}, map[string]string{}
	for _, name := range cluster.GatewayNames() {
		addresses = append(addresses, sim.GetAddress(name))
		addressesByHTTP[cluster.Gateway(name).HTTPAddress()] = sim.GetAddress(name)
	}
	var err error
	switch kind {
	case "lifo":
		clients, err = lifotarget.Dial(t.Context(), lifotarget.Config{
			Spec: v.spec.Burst.LIFO, Gateways: addresses, Network: network, TenantPrefix: tenantPrefix, ClientCount: clientCount, TenantCount: tenantCount,
		})
	case "http":
		clients, err = httptarget.New(t.Context(), httptarget.Config{
			Spec: v.spec.Burst.HTTP, Gateways: addressesByHTTP, Network: network, TenantPrefix: tenantPrefix, ClientCount: clientCount, TenantCount: tenantCount,
		})
	default:
		clients, err = sdktarget.Dial(t.Context(), sdktarget.Config{
			Client:      client.Config{Seeds: addresses[:1], Tenant: tenantPrefix, Network: network, MaxAttempts: v.spec.MaxAttempts},
			ClientCount: clientCount, TenantCount: tenantCount, Submission: v.spec.Submission,
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = clients.Close() })
	return clients
}

// run fails the test on a wrong answer.
func (v *virtualBurst) run(t *testing.T) (figures virtualFigures) {
	synctest.Test(t, func(t *testing.T) {
		// Reads that wait for a modelled CPU outlive their connections.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		cluster, spec := v.startCluster(t), v.spec
		bed := &testbed{
			environment:    &environment{Options: Options{Seed: v.seed, Progress: io.Discard}, spec: spec},
			store:          v.dialClients(t, cluster, sdkClientKind, baselineTenantPrefix, spec.Clients, spec.Tenants),
			listServerPIDs: func() ([]int, error) { return nil, nil },
		}
		_, err := bed.runExperiment(t.Context(), func(ctx context.Context, bed *testbed) (_ report.Report, err error) {
			if kind := spec.Burst.ClientKind; kind != sdkClientKind {
				bed.store = v.dialClients(t, cluster, kind, baselineTenantPrefix, spec.Clients, spec.Tenants)
			}
			added := &testbed{environment: bed.environment, store: bed.store, workload: bed.workload, scheduleCount: 1 << 15}
			if source := spec.Burst.Source; source.OwnTenant {
				added.store = v.dialClients(t, cluster, spec.Burst.ClientKind, burstingTenantPrefix, source.Clients, 1)
			}
			figures, err = v.measureBurst(ctx, cluster, &burstRun{testbed: bed, burst: spec.Burst, added: added})
			return nil, err
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return figures
}

func (v *virtualBurst) measureBurst(ctx context.Context, cluster *sim.Cluster, r *burstRun) (figures virtualFigures, err error) {
	if figures.capacity = v.knownCapacity; figures.capacity == 0 {
		if figures.capacity, err = r.findCapacity(ctx); err != nil {
			return figures, err
		}
	}
	baselineRate := r.burst.BaselineLoad * figures.capacity
	if r.burst.Capacity == 0 {
		// A low rate needs longer periods for the same precision, and they cost as little.
		windowTime := time.Duration(float64(r.burst.Recovery.MinWindowActions) / baselineRate * float64(time.Second)).Round(time.Second)
		r.burst.BaselineDuration, r.spec.Duration = max(r.burst.BaselineDuration, 4*windowTime), max(r.spec.Duration, 3*windowTime)
		r.burst.Duration = min(max(r.burst.Duration, 6*windowTime), 20*time.Second)
	}
	if err := r.warmUp(ctx, baselineRate); err != nil {
		return figures, err
	}
	var baseline, added []*load.Summary
	var samples []fleetSample
	var streams errgroup.Group
	v.scheduleDisturbances(cluster)
	streams.Go(func() error {
		for range (r.burst.getEnd()+r.spec.Duration)/r.spec.Interval + 1 {
			samples = append(samples, sampleVirtualFleet(cluster, r.store.(target.Fleet)))
			time.Sleep(r.spec.Interval)
		}
		return nil
	})
	streams.Go(func() (err error) {
		baseline, err = r.offerLoad(ctx, offering{schedule: load.Schedule{{Rate: baselineRate, Duration: r.burst.getEnd() + r.spec.Duration}}})
		return err
	})
	streams.Go(func() (err error) {
		added, err = r.added.offerLoad(ctx, offering{schedule: r.burst.buildAddedSchedule(r.burst.getAddedRate(figures.capacity))})
		return err
	})
	if err := streams.Wait(); err != nil {
		return figures, err
	}
	measured := &timeline{spec: r.burst, interval: r.spec.Interval, series: mergeStreams(baseline, added), samples: samples}
	during := load.MergeSummaries(measured.selectSpans(measured.series, r.burst.listBursts()))
	figures.series = measured.series
	figures.quiet = load.MergeSummaries(measured.selectSpans(baseline, r.burst.listBursts()))
	figures.added = load.MergeSummaries(measured.selectSpans(added, r.burst.listBursts()))
	figures.baselineP99Ms = load.MergeSummaries(baseline[:measured.countIntervals(r.burst.getBaselineEnd())]).ActionPercentileMs(99)
	figures.measured = &burstMeasurement{timeline: measured, baseline: baseline, added: added, report: &report.Burst{BaselineP99Ms: report.Figure(figures.baselineP99Ms)}}
	figures.recoverySeconds = measured.computeRecoverySeconds(figures.baselineP99Ms)
	figures.goodputRatio, figures.brokenRatio = during.PerSecond(during.SucceededCount)/figures.capacity, during.BrokenRatio()
	figures.admittedP99Ms, figures.refusalP99Ms = during.Latency.PercentileMs(99), during.RefusalLatency.PercentileMs(99)
	return figures, nil
}

// scheduleDisturbances must be called at the start of the baseline.
func (v *virtualBurst) scheduleDisturbances(cluster *sim.Cluster) {
	burst := v.spec.Burst
	for _, name := range cluster.GatewayNames()[:burst.Slowdown.countSlowed(v.spec.Cluster.Gateways)] {
		for offset := burst.BaselineDuration; offset < burst.getEnd(); offset += burst.Slowdown.Period {
			time.AfterFunc(offset, func() { v.processors[name].Stall(burst.Slowdown.Pause) })
		}
	}
	if v.storeDelay > 0 {
		time.AfterFunc(burst.BaselineDuration, func() {
			for _, storage := range cluster.StorageNames() {
				for _, gateway := range cluster.GatewayNames() {
					cluster.Network.SetLinkLatency(storage, gateway, virtualNetworkLatency+v.storeDelay, virtualNetworkLatency)
				}
			}
		})
	}
}

func sampleVirtualFleet(cluster *sim.Cluster, fleet target.Fleet) fleetSample {
	sample, loads := fleetSample{takenAt: time.Now()}, map[string]target.GatewayLoad{}
	fleet.AddGatewayLoads(loads)
	for _, name := range cluster.GatewayNames() {
		sample.loads = append(sample.loads, loads[sim.GetAddress(name)])
	}
	return sample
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
