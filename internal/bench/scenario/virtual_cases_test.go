package scenario

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/testing/simnet"
)

// newSmallActionBurst returns 12 gateways under a steady rate, with actions of 12 stages that are quick to simulate.
func newSmallActionBurst(t *testing.T, rate float64) *virtualBurst {
	if testing.Short() {
		t.Skip("the simulation takes minutes with the race detector")
	}
	burst := newVirtualBurst(t, 1)
	spec, action := burst.spec, &burst.spec.Workload.Action
	spec.Cluster.Gateways, spec.Burst.Capacity, spec.Burst.Load = 12, rate/spec.Burst.BaselineLoad, spec.Burst.BaselineLoad
	action.Gets, action.Scans, action.Writes, action.WriteStages, action.TailFraction = 24, 0, 1, 1, 0
	spec.Workload.GetMix.Shared, spec.Workload.Shared.Keys = 0, 1
	return burst
}

func expectFigure(t *testing.T, name string, actual, low, high float64) {
	t.Helper()
	if t.Logf("%s=%.4g", name, actual); !(actual >= low && actual <= high) {
		t.Errorf("%s=%.4g, expected %v to %v", name, actual, low, high)
	}
}

// The gateways are the bottleneck, and one of them is slowed. They saturate at about 200 actions/s, and the
// stated capacity is 150. The last window starts 30 s after that ends.
func TestBurstRecoversUnlessPoolsAreLIFO(t *testing.T) {
	t.Parallel()
	newBurst := func(t *testing.T) *virtualBurst {
		t.Parallel()
		burst := newSmallActionBurst(t, 90)
		spec := burst.spec
		burst.gatewayCosts = simnet.Costs{Call: 1200 * time.Microsecond}
		spec.Clients = 12
		spec.Burst.Load, spec.Burst.Duration, spec.Duration, spec.Burst.Recovery.Hold = 5, 4*time.Second, 35*time.Second, 30*time.Second
		spec.Burst.Slowdown = SlowdownSpec{GatewayFraction: 0.08, Period: 2 * time.Second, Pause: 1900 * time.Millisecond, Linger: 6 * time.Second}
		return burst
	}
	t.Run("SDK", func(t *testing.T) {
		result := newBurst(t).run(t)
		expectFigure(t, "recovery_seconds", result.recoverySeconds, 0, 2)
		expectFigure(t, "max_concurrency_ratio", slices.Max(result.measured.listRatiosAfterBursts()), 1, 1.3)
		expectFigure(t, "burst_goodput_ratio", result.goodputRatio, 0.9, 2)
	})
	t.Run("LIFO control", func(t *testing.T) {
		burst := newBurst(t)
		burst.spec.Burst.ClientKind, burst.isUnprotected = "lifo", true
		result := burst.run(t)
		ratios := result.measured.listRatiosAfterBursts()
		expectFigure(t, "final_concurrency_ratio", ratios[len(ratios)-1], 2, 12)
	})
}

// No refusal can hide behind a retry. Each of the 12 stages waits for the store once.
func TestSlowerUnsaturatedStoreCausesNoRefusal(t *testing.T) {
	t.Parallel()
	burst := newSmallActionBurst(t, 100)
	burst.storageCosts.Call, burst.storeDelay, burst.spec.MaxAttempts = 200*time.Microsecond, 5*time.Millisecond, 1
	burst.spec.Burst.Duration, burst.spec.Duration = 10*time.Second, time.Second
	result := burst.run(t)
	expectFigure(t, "success_ratio", result.quiet.SuccessRatio(), 1, 1)
	// The median proves the delay, because a difference of two p99s of this few actions is noisy.
	before := load.MergeSummaries(result.series[:result.measured.countIntervals(burst.spec.Burst.BaselineDuration)])
	expectFigure(t, "added median in ms", result.quiet.ActionPercentileMs(50)-before.ActionPercentileMs(50), 45, 80)
	expectFigure(t, "added p99 in ms", result.admittedP99Ms-result.baselineP99Ms, math.Inf(-1), 80)
}

// The network adds 11 ms to each of the 12 stages. The storage nodes are the bottleneck, and saturate at about 500 actions/s.
func TestBurstOverSlowNetworkIsAdmittedSteadily(t *testing.T) {
	t.Parallel()
	burst := newSmallActionBurst(t, 300)
	burst.networkDelay, burst.storageCosts.Kilobyte = 2500*time.Microsecond, 300*time.Microsecond
	burst.spec.Burst.Load, burst.spec.Duration = 5, time.Second
	// A larger preload would saturate these nodes for seconds, and move the leaderships to one of them.
	burst.spec.Workload.Users, burst.spec.Workload.ActiveSessions, burst.spec.Workload.Settings.Keys = 100, 100, 4
	burst.spec.Workload.Sessions.Keys, burst.spec.Workload.Messages.Keys = 1, 1
	result := burst.run(t)
	expectFigure(t, "burst_goodput_ratio", result.goodputRatio, 0.9, 1.5)
	expectFigure(t, "broken_action_ratio", result.brokenRatio, 0, 0)
	burst.spec.Burst.TargetDelay = 2 * time.Second
	during := result.measured.selectSpans(result.series, burst.spec.Burst.listTargetSpans())
	for second := range slices.Chunk(during, result.measured.countIntervals(time.Second)) {
		expectFigure(t, "goodput of one second over the mean", float64(load.MergeSummaries(second).SucceededCount)/result.capacity/result.goodputRatio, 0.7, 1.3)
	}
}

// The fleet is larger than any client's subset.
func TestPausedZoneRegainsItsShare(t *testing.T) {
	t.Parallel()
	t.Run("idle fleet", func(t *testing.T) { checkPausedZoneShare(t, newSmallActionBurst(t, 150)) })
	// A frame costs a gateway about 2 ms.
	t.Run("busy fleet", func(t *testing.T) {
		burst := newSmallActionBurst(t, 150)
		burst.gatewayCosts.Call, burst.storeDelay = 500*time.Microsecond, 2*time.Millisecond
		checkPausedZoneShare(t, burst)
	})
}

func checkPausedZoneShare(t *testing.T, burst *virtualBurst) {
	t.Parallel()
	const gatewayCount, pausedCount = 60, 20
	spec := burst.spec
	spec.Cluster.Gateways, spec.Clients = gatewayCount, 200
	spec.Burst.BaselineDuration, spec.Burst.Duration, spec.Duration = time.Second, 4*time.Second, 7*time.Second
	spec.Burst.Slowdown = SlowdownSpec{GatewayFraction: 0.33, Period: time.Hour, Pause: spec.Burst.Duration}
	measured := burst.run(t).measured
	var pausedSum, sum float64
	for index, concurrency := range measured.listConcurrency(measured.countIntervals(spec.Burst.getEnd()+2*time.Second), len(measured.series)) {
		if sum += concurrency; index < pausedCount {
			pausedSum += concurrency
		}
	}
	expectFigure(t, "concurrency of the paused gateways over the mean", pausedSum/pausedCount/(sum/gatewayCount), 0.85, 1.15)
}

// Each client starts an action every 10 s, so it has no report when it does.
func TestIdleClientsAvoidThrottledGateway(t *testing.T) {
	t.Parallel()
	burst := newSmallActionBurst(t, 100)
	spec := burst.spec
	spec.Clients, spec.Workload.Users, spec.Workload.ActiveSessions = 1000, 1000, 1000
	spec.Burst.BaselineDuration, spec.Burst.Duration, spec.Burst.TargetDelay, spec.Duration = 5*time.Second, 12*time.Second, 2*time.Second, time.Second
	spec.Burst.Slowdown = SlowdownSpec{GatewayFraction: 0.08, Period: 100 * time.Millisecond, Pause: 90 * time.Millisecond}
	result := burst.run(t)
	expectFigure(t, "burst_concurrency_ratio", figures["burst_concurrency_ratio"](result.measured), 1, 1.3)
	expectFigure(t, "success_ratio", figures["baseline_traffic_success_ratio"](result.measured), 0.999, 1)
	expectFigure(t, "p99 over the baseline's", figures["baseline_traffic_p99_ratio"](result.measured), 0, 2)
}
