package scenario

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/target"
)

// newTestTimeline returns 100 intervals of 1 s with the burst scenario's definitions, whose burst
// ends at 40 s. Each has 1,000 actions and four gateways, of which the first has hotFactor times the
// concurrency of the others.
func newTestTimeline(t *testing.T, describe func(second int) (latency time.Duration, hotFactor float64)) *timeline {
	t.Helper()
	spec, err := LoadSpec("burst")
	if err != nil {
		t.Fatal(err)
	}
	result := &timeline{spec: spec.Burst, interval: time.Second, samples: []fleetSample{{loads: make([]target.GatewayLoad, 4)}}}
	for second := range 100 {
		latency, hotFactor := describe(second)
		summary := &load.Summary{Duration: time.Second, OfferedCount: 1000, SucceededCount: 1000}
		for range summary.OfferedCount {
			summary.Latency.RecordDuration(latency)
		}
		previous := result.samples[second]
		sample := fleetSample{takenAt: previous.takenAt.Add(time.Second)}
		for index, factor := range []float64{hotFactor, 1, 1, 1} {
			sample.loads = append(sample.loads, previous.loads[index].Add(target.GatewayLoad{FrameCount: 100, OutstandingCallSeconds: factor}))
		}
		result.series, result.samples = append(result.series, summary), append(result.samples, sample)
	}
	return result
}

func TestRecoveryNeedsEveryWindowOfTheHold(t *testing.T) {
	for _, test := range []struct {
		slowSeconds []int
		expected    float64
	}{
		{[]int{39}, 0},
		{[]int{40, 41, 42}, 3},
		{[]int{40, 69}, 30},
		{[]int{40, 71}, 1},
		{[]int{60, 85}, math.Inf(1)},
	} {
		measured := newTestTimeline(t, func(second int) (time.Duration, float64) {
			if slices.Contains(test.slowSeconds, second) {
				return 16 * time.Millisecond, 1
			}
			return 14 * time.Millisecond, 1
		})
		if seconds := measured.computeRecoverySeconds(10); seconds != test.expected {
			t.Errorf("slow seconds %v: recovery=%v, expected %v", test.slowSeconds, seconds, test.expected)
		}
	}
}

func TestConcurrencyRatioAveragesOverItsWindow(t *testing.T) {
	measured := newTestTimeline(t, func(second int) (time.Duration, float64) {
		return time.Millisecond, map[bool]float64{true: 11, false: 1}[second == 41 || second == 50]
	})
	// One 5 s window holds second 50: the first gateway's mean is 3, and the fleet's 1.5.
	if ratio := findMaximum(measured.listConcurrencyRatios(42, 100)); ratio != 2 {
		t.Fatalf("ratio=%v, expected 2", ratio)
	}
}

func TestShortRunHasConcurrencyRatio(t *testing.T) {
	for _, intervalCount := range []int{41, 44} {
		measured := newTestTimeline(t, func(int) (time.Duration, float64) { return time.Millisecond, 3 })
		measured.series = measured.series[:intervalCount]
		if ratios := measured.listRatiosAfterBursts(); !slices.Equal(ratios, []float64{2}) {
			t.Errorf("intervalCount=%d: ratios=%v, expected [2]", intervalCount, ratios)
		}
	}
}

func TestAddedScheduleCompletesTheBurstLoad(t *testing.T) {
	spec := BurstSpec{BaselineLoad: 0.5, Load: 5, BaselineDuration: 3 * time.Second, Duration: 2 * time.Second, Gap: time.Second, Count: 2}
	expected := load.Schedule{{Duration: 3 * time.Second}, {Rate: 450, Duration: 2 * time.Second}, {Duration: time.Second}, {Rate: 450, Duration: 2 * time.Second}}
	if schedule := spec.buildAddedSchedule(spec.getAddedRate(100)); !slices.Equal(schedule, expected) {
		t.Fatalf("schedule=%v, expected %v", schedule, expected)
	}
}

func TestCPUsAreDividedWithinTheAllowedSet(t *testing.T) {
	spec := ClusterSpec{Storage: 3, Gateways: 48, CPUs: CPUSpec{Storage: 0.1875, Gateways: 0.25}}
	for count := 2; count <= 64; count++ {
		var allowed []int
		for index := range count {
			allowed = append(allowed, 100+2*index)
		}
		plan := divideCPUs(allowed, spec)
		if len(plan.byNode) != 51 || len(plan.generator) == 0 {
			t.Fatalf("%d CPUs: %d nodes are pinned and the generator has %v", count, len(plan.byNode), plan.generator)
		}
		for name, cpus := range plan.byNode {
			if len(cpus) == 0 || slices.ContainsFunc(cpus, func(cpu int) bool {
				return !slices.Contains(allowed, cpu) || slices.Contains(plan.generator, cpu)
			}) {
				t.Fatalf("%d CPUs: %s has %v and the generator %v", count, name, cpus, plan.generator)
			}
		}
	}
}

func TestGatewaysPerCPUReplacesTheFraction(t *testing.T) {
	spec := ClusterSpec{Storage: 3, Gateways: 5, CPUs: CPUSpec{Storage: 0.25, Gateways: 0.1, GatewaysPerCPU: []int{3, 1, 1}}}
	for _, testCase := range []struct{ allowed, expected []int }{
		{[]int{0, 1, 2, 3, 4, 5, 6, 7}, []int{2, 2, 2, 3, 4}},
		{[]int{0, 1, 2, 3}, []int{1, 1, 1, 2, 1}},
	} {
		plan := divideCPUs(testCase.allowed, spec)
		var actual []int
		for index := range spec.Gateways {
			actual = append(actual, plan.byNode["gateway-"+strconv.Itoa(index)]...)
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("allowed=%v: the gateways have the CPUs %v, expected %v", testCase.allowed, actual, testCase.expected)
		}
	}
}

func TestInvalidBurstNamesTheParameter(t *testing.T) {
	for expected, modify := range map[string]func(*Spec){
		"gateways_per_cpu=[3 1]":   func(s *Spec) { s.Cluster.CPUs.GatewaysPerCPU = []int{3, 1} },
		"gateways_per_cpu=[48 0]":  func(s *Spec) { s.Cluster.CPUs.GatewaysPerCPU = []int{48, 0} },
		"burst.count=0":            func(s *Spec) { s.Burst.Count = 0 },
		"burst.load=0.5":           func(s *Spec) { s.Burst.Load = 0.5 },
		`burst.client_kind="fifo"`: func(s *Spec) { s.Burst.ClientKind = "fifo" },
		"burst.slowdown.pause=1s":  func(s *Spec) { s.Burst.Slowdown.Pause = time.Second },
		"interval=250ms":           func(s *Spec) { s.Burst.Duration = 1100 * time.Millisecond },
		`figure "goodput"`:         func(s *Spec) { s.Burst.Targets = map[string]TargetSpec{"goodput": {}} },
		"burst.target_delay=20s":   func(s *Spec) { s.Burst.TargetDelay = 20 * time.Second },
		"storage_nodes=0":          func(s *Spec) { s.Burst.Disturbance.Delay = time.Second },
		"needs cluster.sidecars":   func(s *Spec) { s.Burst.ClientKind = "redis" },
		"burst.source.duration=1m": func(s *Spec) { s.Burst.Source.Duration = time.Minute },
		"own_process=true":         func(s *Spec) { s.Burst.Source.OwnProcess = true },
		"needs the key burst":      func(s *Spec) { s.Burst = nil },
	} {
		spec, err := LoadSpec("burst")
		if err != nil {
			t.Fatal(err)
		}
		modify(spec)
		if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected one with %q", err, expected)
		}
	}
}
