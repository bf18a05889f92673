package scenario

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/workload"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func drawSpec(t *testing.T, seed uint64) *Spec {
	t.Helper()
	spec := loadValidSpec(t, "overload-random")
	if err := spec.DrawRandom(seed); err != nil {
		t.Fatal(err)
	}
	return spec
}

func listFaults(burst *BurstSpec) (faults []string) {
	for name, isSet := range map[string]bool{
		"kill": burst.KillStorageNode, "gateway pause": burst.Slowdown.GatewayFraction > 0, "storage pause": burst.Disturbance.Pause > 0,
		"delay": burst.Disturbance.Delay > 0, "loss": burst.Disturbance.LossRatio > 0, "block": burst.Disturbance.BlockGateways,
	} {
		if isSet {
			faults = append(faults, name)
		}
	}
	return faults
}

func TestEverySeedIsValidAndAllKindsAreDrawn(t *testing.T) {
	t.Parallel()
	valuesByParameter := map[string]map[string]bool{}
	expectedCounts := map[string]int{}
	record := func(parameter string, expectedCount int, values ...any) {
		if valuesByParameter[parameter] == nil {
			valuesByParameter[parameter] = map[string]bool{}
		}
		valuesByParameter[parameter][fmt.Sprintln(values...)] = true
		expectedCounts[parameter] = expectedCount
	}
	for seed := range uint64(200) {
		spec := drawSpec(t, seed)
		burst, source := spec.Burst, &spec.Burst.Source
		for _, cpuCount := range []int{1, 32, 256} {
			if err := spec.scaleToMachine(cpuCount).Validate(); err != nil {
				t.Fatalf("seed=%d, cpuCount=%d: %v", seed, cpuCount, err)
			}
		}
		faults := listFaults(burst)
		if len(faults) != 1 || burst.BaselineLoad < 0.4 || burst.BaselineLoad > 0.85 || !source.OwnProcess {
			t.Fatalf("seed=%d: faults=%v, baseline_load=%v, own_process=%t", seed, faults, burst.BaselineLoad, source.OwnProcess)
		}
		for kind, shape := range map[string]*workload.Spec{burst.ClientKind: &spec.Workload.Spec, source.ClientKind: source.Workload.Inline} {
			if err := checkPeerWorkload(shape); kind == redisClientKind && err != nil {
				t.Fatalf("seed=%d: %v", seed, err)
			}
			record("wide, many stages", 4, shape.Action.Gets > 50, shape.Action.Stages > 4)
			record("large values", 2, shape.Shared.Size.Bytes > 50_000)
		}
		record("client kinds", 9, burst.ClientKind, source.ClientKind)
		record("fault", 6, faults)
		record("short deadlines", 4, spec.ActionTimeout < 300*time.Millisecond, source.ActionTimeout < 300*time.Millisecond)
		record("retries, backoff", 3, source.Retry.Count > 0, source.Retry.Backoff > 0)
		record("pool", 4, source.Settings.HTTP.MaxIdleConnections)
		record("own tenant, isolation target", 3, source.OwnTenant, burst.Targets["baseline_traffic_success_ratio"].Min != nil)
		record("secure", 2, spec.Cluster.Secure)
	}
	for parameter, values := range valuesByParameter {
		if len(values) != expectedCounts[parameter] {
			t.Errorf("%s has the values %v, expected %d", parameter, values, expectedCounts[parameter])
		}
	}
}

func TestDrawnScenarioIsReproducibleAndSurvivesYAML(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		content, err := yaml.Marshal(drawSpec(t, seed))
		if err != nil {
			t.Fatal(err)
		}
		decoded := loadValidSpec(t, writeFile(t, t.TempDir(), "drawn.yaml", string(content)))
		if err := decoded.DrawRandom(seed + 1); err != nil || !reflect.DeepEqual(decoded, drawSpec(t, seed)) {
			t.Fatalf("seed=%d: error=%v, or the decoded scenario differs from:\n%s", seed, err, content)
		}
	}
}

func TestSourceThatMeasuresItselfIsInvalid(t *testing.T) {
	for _, test := range []struct {
		rate     float64
		lag      time.Duration
		expected string
	}{
		{440, time.Millisecond, "<nil>"},
		{100, time.Millisecond, "<nil>"},
		{50, time.Millisecond, "only 1.10 times the capacity"},
		{440, time.Second, "burst.source: the generator fell behind"},
	} {
		spec := loadValidSpec(t, "burst")
		spec.Burst.Source.SearchRate = 1
		run := &burstRun{testbed: &testbed{environment: &environment{spec: spec}}, burst: spec.Burst, sourceLoad: sourceLoad{100, test.rate}}
		summary := &load.Summary{}
		summary.Lag.RecordDuration(test.lag)
		if err := run.checkSource([]*load.Summary{summary}); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("rate=%v, lag=%s: error=%v, expected %q", test.rate, test.lag, err, test.expected)
		}
	}
}

func TestBaselineAboveTheConfirmedCapacityIsInvalid(t *testing.T) {
	spec := drawSpec(t, 1)
	run := &burstRun{testbed: &testbed{environment: &environment{spec: spec}}, burst: spec.Burst}
	if atLimit, above := run.checkBaseline(100), run.checkBaseline(101); atLimit != nil || above == nil {
		t.Errorf("p99 of 100 ms: error=%v; 101 ms: error=%v; expected only the second", atLimit, above)
	}
}

func TestOnlyTheSourceSidecarGetsItsTenant(t *testing.T) {
	spec := loadValidSpec(t, "overload-redis")
	spec.Cluster.Sidecars = 2
	spec.Burst.Source.OwnTenant = true
	for name, expected := range map[string]string{"sidecar-0": "", "gateway-1": "", "sidecar-1": "--tenant bursting-0"} {
		if actual := strings.Join(spec.listSourceSidecarArguments(localcluster.NodeInfo{Name: name}), " "); actual != expected {
			t.Errorf("%s has the arguments %q, expected %q", name, actual, expected)
		}
	}
}

func TestFiguresEndBeforeTheFaultAndWeighTheSource(t *testing.T) {
	measured := newTestMeasurement(t)
	measured.spec.FaultDelay = 10 * time.Second
	measured.report.SourceCapacity = 250
	// The fault starts at 30 s, and the actions from 29 s on can overlap it.
	measured.baseline[29].SucceededCount = 0
	measured.baseline[30].SucceededCount = 0
	for name, expected := range map[string]float64{
		"goodput_ratio": 1000.0/2000 + 500.0/250, "baseline_traffic_success_ratio": 1, "fault_baseline_traffic_success_ratio": 0.9,
	} {
		if actual := figures[name](measured); actual != expected {
			t.Errorf("%s=%v, expected %v", name, actual, expected)
		}
	}
}

func TestLateP99AndWorstWindow(t *testing.T) {
	for slowSecond, expectedLateMs := range map[int]float64{69: 10, 70: 40, 99: 40} {
		measured := newTestTimeline(t, func(second int) (time.Duration, float64) {
			if second == slowSecond {
				return 40 * time.Millisecond, 1
			}
			return 10 * time.Millisecond, 1
		})
		lateMs, ratio := measured.computeLateP99Ms(), measured.computeWorstWindowRatio()
		if math.Round(lateMs) != expectedLateMs || math.Round(ratio) != 4 {
			t.Errorf("slowSecond=%d: late p99=%v ms and worst window=%v, expected %v and 4", slowSecond, lateMs, ratio, expectedLateMs)
		}
		measured.series = measured.series[:99]
		if lateMs := measured.computeLateP99Ms(); !math.IsNaN(lateMs) {
			t.Errorf("late p99=%v ms for a run that ends 59 s after the burst, expected NaN", lateMs)
		}
	}
}
