package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/testing/simnet"
)

var (
	firstWorkloadSeed = flag.Uint64("workloads.first-seed", 1, "the seed of the first random workload")
	workloadCount     = flag.Int("workloads.count", 1, "the number of random workloads")
	usesHTTP          = flag.Bool("workloads.http", false, "send the workloads of batches over HTTP with action headers, which takes several times as long")
	knownCapacity     = flag.Float64("workloads.capacity", 0, "the capacity that an earlier run of the seed found; 0 searches for it. The second burst always has its own search")
	networkDelay      = flag.Duration("workloads.network-delay", 0, "the delay that every link adds in each direction")
	logsSeries        = flag.Bool("workloads.series", false, "print every interval of a random workload")
)

// drawVirtualBurst draws the workload, the clients, the burst and the machines from seed.
func drawVirtualBurst(t *testing.T, seed uint64) (burst *virtualBurst, description string) {
	burst, random := newVirtualBurst(t, seed), rand.New(rand.NewPCG(seed, 2))
	spec, shape := burst.spec, &burst.spec.Workload.Spec

	action, callCount, writeShare := &shape.Action, drawLogUniform(random, 20, 400), drawLogUniform(random, 0.02, 0.5)
	action.Gets, action.Writes, action.Scans = callCount*(1-writeShare), callCount*writeShare, drawOneOf(random, 0.0, 3)
	action.Stages = drawOneOf(random, 1, 3, 6, 12, 20)
	action.WriteStages, action.StartsWithWrite = 1+random.IntN(min(action.Stages, 4)), random.IntN(2) == 0
	clientKind := drawOneOf(random, "batches", "batches", "concurrent calls", "goroutines")
	switch clientKind {
	case "goroutines":
		action.Goroutines = int(callCount)/action.Stages + 1
	case "concurrent calls":
		spec.Submission = sdktarget.SubmitCalls
	}

	shape.GetMix.Shared, shape.Shared.ZipfExponent = drawOneOf(random, 0.0, 10, 100), drawOneOf(random, 0, 0.99, 1.5)
	shape.GetMix.Flags, shape.Flags.Keys = drawOneOf(random, 0.0, 0, 25, 50), 20
	valueBytes := int(drawLogUniform(random, 50, 2000))
	shape.Settings.Size.Bytes, shape.Shared.Size.Bytes, shape.Flags.Size.Bytes = valueBytes, valueBytes, valueBytes

	spec.Tenants = drawOneOf(random, 1, 4, 12, 48)
	spec.Clients, shape.Tenants.Count, shape.Tenants.ZipfExponent = max(spec.Tenants, 24), spec.Tenants, drawOneOf(random, 0, 0.99)
	shape.Tenants.TenantsPerAction = min(spec.Tenants, 3)
	shape.Tenants.MultiTenantFraction = drawOneOf(random, 0, 0.1, 1)
	spec.Burst.Load = drawOneOf(random, 2.0, 5, 10)
	if spec.Tenants > 1 && random.IntN(3) == 0 {
		spec.Burst.Source.OwnTenant, spec.Burst.Source.Clients = true, 6
	}

	// The cost of a frame varies ninefold, and either tier can be the bottleneck.
	frameFactor, bottleneck := drawOneOf(random, 1.0/3, 1, 3), drawOneOf(random, "storage", "storage", "storage", "gateways")
	if bottleneck == "gateways" {
		burst.gatewayCosts = simnet.Costs{Call: 5 * burst.gatewayCosts.Call, Kilobyte: 5 * burst.gatewayCosts.Kilobyte}
	}
	burst.storageCosts.Call = time.Duration(frameFactor * float64(burst.storageCosts.Call))
	burst.gatewayCosts.Call = time.Duration(frameFactor * float64(burst.gatewayCosts.Call))
	burst.slowMachine, burst.slowFactor = drawOneOf(random, "", "", "g1", "s1"), 2
	if clientKind == "batches" && *usesHTTP {
		clientKind, spec.Burst.ClientKind = "HTTP with action headers", "http"
	}
	return burst, fmt.Sprintf("%.0f calls, %.0f%% writes, %d stages, first_write=%t, %s, %d B, shared=%.0f flags=%.0f, %d tenants, multi=%.1f, load=%.0f own_tenant=%t, frames x%.1f, %s, slow=%q",
		callCount, 100*writeShare, action.Stages, action.StartsWithWrite, clientKind, valueBytes, shape.GetMix.Shared, shape.GetMix.Flags, spec.Tenants,
		shape.Tenants.MultiTenantFraction, spec.Burst.Load, spec.Burst.Source.OwnTenant, frameFactor, bottleneck, burst.slowMachine)
}

func restoreFullPeriods(t *testing.T, spec *Spec) {
	full, err := LoadSpec("burst")
	if err != nil {
		t.Fatal(err)
	}
	spec.Burst.BaselineDuration, spec.Burst.Recovery, spec.Duration = full.Burst.BaselineDuration, full.Burst.Recovery, full.Duration
}

// TestRandomWorkloadsRecover requires the mandatory bounds of every workload, and the targets of 95 in 100.
func TestRandomWorkloadsRecover(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("a workload takes minutes with the race detector")
	}
	missCount := 0
	for seed := *firstWorkloadSeed; seed < *firstWorkloadSeed+uint64(*workloadCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			burst, description := drawVirtualBurst(t, seed)
			burst.knownCapacity, burst.networkDelay = *knownCapacity, *networkDelay
			figures := burst.run(t)
			t.Logf("RESULT %d %s | %s", seed, &figures, description)
			if *logsSeries {
				figures.logSeries(t)
			}
			if !(figures.recoverySeconds <= 30) || figures.brokenRatio > 0.01 {
				t.Errorf("%s, expected recovery within 30 s and at most 1%% broken actions", &figures)
			}
			if !(figures.recoverySeconds <= 2) || figures.goodputRatio < 0.9 {
				missCount++
			}
		})
	}
	if missCount > *workloadCount/20 {
		t.Errorf("%d of %d workloads missed a recovery within 2 s or a goodput of 0.9, expected at most 1 in 20", missCount, *workloadCount)
	}
}

// The shortened run of TestRandomWorkloadsRecover ends before a late peak of p99.
func TestRandomWorkloadsMeetRecoveryBoundsWithFullPeriods(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("a workload takes minutes with the race detector")
	}
	for seed := *firstWorkloadSeed; seed < *firstWorkloadSeed+uint64(*workloadCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			burst, _ := drawVirtualBurst(t, seed)
			restoreFullPeriods(t, burst.spec)
			// Short conversations would make every scan grow throughout this run, and with it the load.
			burst.spec.Workload.Messages.Keys, burst.networkDelay = burst.spec.Workload.Action.ScanLimit, *networkDelay
			full := burst.run(t)
			concurrencyRatio := float64(findMaximum(full.measured.listRatiosAfterBursts()))
			t.Logf("FULL %d %s concurrency=%.2f", seed, &full, concurrencyRatio)
			if *logsSeries {
				full.logSeries(t)
			}
			expectFigure(t, "recovery_seconds", full.recoverySeconds, 0, 30)
			expectFigure(t, "max_concurrency_ratio", concurrencyRatio, 1, 2)
		})
	}
}

// In both workloads the gateways are the bottleneck, and all tenants burst to 10 times the capacity. Each burst
// begins while the estimates of the usual load still include the one before.
func TestRepeatedBurstsBreakFewActions(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("a workload takes minutes with the race detector")
	}
	for seed, capacity := range map[uint64]float64{3093: 268, 3199: 320} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			burst, _ := drawVirtualBurst(t, seed)
			spec := burst.spec
			spec.Burst.Capacity, spec.Burst.BaselineDuration, spec.Duration = capacity, 3*time.Second, time.Second
			spec.Burst.Count, spec.Burst.Duration, spec.Burst.Gap = 3, 2500*time.Millisecond, 3500*time.Millisecond
			result := burst.run(t)
			expectFigure(t, "broken_action_ratio", result.brokenRatio, 0, 0.01)
			expectFigure(t, "burst_goodput_ratio", result.goodputRatio, 0.9, 3)
		})
	}
}
