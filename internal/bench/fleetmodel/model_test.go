package fleetmodel

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/bench/report"
)

// newSmallSpec returns 12 gateways, of which a fault affects one. They saturate at 500 actions/s.
func newSmallSpec() Spec {
	return Spec{
		Gateways: 12, Clients: 20, CallCost: 80 * time.Microsecond, Capacity: 400, BurstFactor: 5,
		Baseline: 4 * time.Second, Fault: 4 * time.Second, Recovery: 7 * time.Second,
	}
}

func runVariants(t *testing.T, spec Spec, situationName string, variantNames ...string) []*Result {
	t.Helper()
	spec.Experiments = []Experiment{{[]string{situationName}, variantNames}}
	result, err := Run(t.Context(), spec, 1, func(*Result) {})
	if err != nil {
		t.Fatal(err)
	}
	return result.Runs
}

func expectBetween(t *testing.T, name string, actual report.Figure, low, high float64) {
	t.Helper()
	if !(float64(actual) >= low && float64(actual) <= high) {
		t.Errorf("%s=%g, expected %g to %g", name, float64(actual), low, high)
	}
}

// The last window starts 30 s after the burst.
func TestBurstRecoversUnlessPoolsAreLIFO(t *testing.T) {
	t.Parallel()
	spec := newSmallSpec()
	spec.Clients, spec.CallCost, spec.Capacity, spec.Baseline, spec.Recovery = 50, 40*time.Microsecond, 735, 5*time.Second, 35*time.Second
	runs := runVariants(t, spec, "burst", DefaultVariant, "lifo-control")
	expectBetween(t, "recovery_seconds", runs[0].RecoverySeconds, 0, 2)
	expectBetween(t, "max_concurrency_ratio", runs[0].MaxConcurrencyRatio, 1, 1.3)
	expectBetween(t, "burst_goodput_ratio", runs[0].Goodput, 0.9, 2)
	expectBetween(t, "final_concurrency_ratio of the control", runs[1].FinalConcurrencyRatio, 2, 12)
}

func TestFiveMinutesOfOverloadDoNotRaiseAdmittedLatency(t *testing.T) {
	t.Parallel()
	spec := newSmallSpec()
	spec.Gateways, spec.CallCost, spec.Capacity, spec.BurstFactor, spec.Fault = 10, 60*time.Microsecond, 0, 3, 5*time.Minute
	run := runVariants(t, spec, "burst", DefaultVariant)[0]
	averageMinute := func(minute int) (p99Ms report.Figure) {
		for _, interval := range run.Timeline[int(run.Bursts[0].StartSeconds)+60*minute:][:60] {
			p99Ms += interval.AdmittedP99Ms / 60
		}
		return p99Ms
	}
	// The upper bounds prove the overload: a third of the actions is refused. Goodput exceeds 1 because capacity is
	// the rate at a p99 of 100 ms.
	expectBetween(t, "fault_success_ratio", run.FaultSuccessRatio, 0.3, 2.0/3)
	expectBetween(t, "burst_goodput_ratio", run.Goodput, 0.9, 2)
	// The lower bound rejects a last minute that admits nothing.
	expectBetween(t, "admitted p99 of the last minute over the first", averageMinute(4)/averageMinute(0), 0.5, 1.1)
}

func TestSlowerUnsaturatedStoreCausesNoRefusal(t *testing.T) {
	t.Parallel()
	spec := newSmallSpec()
	spec.CallCost, spec.BaselineRate, spec.Fault = 40*time.Microsecond, 500, 10*time.Second
	run := runVariants(t, spec, "slow-store", "no-retries")[0]
	expectBetween(t, "fault_success_ratio", run.FaultSuccessRatio, 1, 1)
	expectBetween(t, "added p99 in ms", run.FaultP99Ms-run.BaselineP99Ms, 45, 80)
}

func TestRunsAreDeterministicAndSeeIdenticalTraffic(t *testing.T) {
	t.Parallel()
	spec := newSmallSpec()
	spec.BaselineRate = 30
	for situationName := range situations {
		runs := runVariants(t, spec, situationName, DefaultVariant, DefaultVariant)
		first, _ := json.Marshal(runs[0])
		if second, err := json.Marshal(runs[1]); err != nil || string(first) != string(second) {
			t.Errorf("situation=%s: two runs with one seed differ, error=%v", situationName, err)
		}
	}
	runs := runVariants(t, spec, "stalls", slices.Collect(maps.Keys(variants))...)
	for _, run := range runs {
		expectBetween(t, run.Variant+" fault_success_ratio", run.FaultSuccessRatio, 0.99, 1)
		if !slices.EqualFunc(run.Timeline, runs[0].Timeline, func(a, b report.BurstInterval) bool { return a.OfferedPerSecond == b.OfferedPerSecond }) {
			t.Errorf("variants %s and %s were offered different traffic", run.Variant, runs[0].Variant)
		}
	}
}

func TestRecoveryTimeFollowsItsDefinition(t *testing.T) {
	const faultEnd, end = 10 * time.Second, 60 * time.Second
	for name, test := range map[string]struct {
		// slowSeconds are the seconds in which every action is slow.
		slowSeconds []int
		expected    float64
	}{
		"never slow":           {nil, 0},
		"slow for 2 s":         {[]int{9, 10, 11}, 2},
		"relapse":              {[]int{10, 30}, 21},
		"relapse after 30 s":   {[]int{10, 45}, 1},
		"slow until run's end": {[]int{10, 35, 59}, math.Inf(1)},
	} {
		var recorded recording
		for at := time.Duration(0); at < end; at += 500 * time.Microsecond {
			if index := recorded.recordArrival(at); !slices.Contains(test.slowSeconds, int(at.Seconds())) {
				recorded.recordSuccess(index, at+time.Millisecond)
			}
		}
		expectBetween(t, name, report.Figure(recorded.findRecoveryTime(faultEnd, end, 2)), test.expected, test.expected)
	}
}

func TestCapacitySearchStaysBelowSaturation(t *testing.T) {
	spec := newSmallSpec()
	capacity, err := searchCapacity(t.Context(), spec, 1)
	if err != nil {
		t.Fatal(err)
	}
	expectBetween(t, "capacity", report.Figure(capacity), 150, 450)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := searchCapacity(ctx, spec, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected %v", err, context.Canceled)
	}
}

func TestUnknownVariantIsRejected(t *testing.T) {
	spec := newSmallSpec()
	spec.Experiments = []Experiment{{[]string{"burst"}, []string{"random"}}}
	if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), `variants=["random"]`) {
		t.Errorf("error=%v, expected it to name the variant", err)
	}
}

func TestPausedZoneRegainsItsShare(t *testing.T) {
	t.Parallel()
	spec := newSmallSpec()
	spec.Gateways, spec.Clients, spec.Capacity = 60, 200, 1500
	run := runVariants(t, spec, "zone-paused", DefaultVariant)[0]
	expectBetween(t, "final_affected_concurrency_ratio", run.FinalAffectedRatio, 0.85, 1.15)
}
