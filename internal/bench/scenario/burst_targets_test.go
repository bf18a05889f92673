package scenario

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/netproxy"
	"github.com/kiwave/kvgate/internal/bench/report"
)

// newTestMeasurement has a burst from 20 s to 40 s, of which the figures omit the first 2 s. The SDK's baseline has
// 1,000 successes per second. Each second HTTP clients add 500 failures and 500 successes, which end at 39 s.
func newTestMeasurement(t *testing.T) *burstMeasurement {
	measured := &burstMeasurement{
		report: &report.Burst{Capacity: 2000, SourceCapacity: 2000, BaselineP99Ms: 10}, callCount: 1000, hedgeCount: 50, controlGoodput: 3000,
		timeline: newTestTimeline(t, func(second int) (time.Duration, float64) {
			if second < 22 || second >= 40 {
				return time.Second, 100
			}
			return 30 * time.Millisecond, 3
		}),
	}
	measured.spec.TargetDelay, measured.spec.Source.ClientKind = 2*time.Second, "http"
	measured.baseline = slices.Clone(measured.series)
	for second := range 40 {
		added := &load.Summary{
			Duration: time.Second, OfferedCount: 1000, SucceededCount: 500, RefusedCount: 400, FailedCount: 100,
			MidwayCount: 250, BrokenCount: 175, UnknownWriteCount: 40, HintedRefusalCount: 300, LateRefusalCount: 20,
		}
		if second == 39 {
			added.SucceededCount = 0
		}
		added.RefusalLatency.RecordDuration(70 * time.Millisecond)
		measured.added = append(measured.added, added)
		measured.series[second] = load.MergeSummaries([]*load.Summary{measured.baseline[second], added})
		measured.series[second].Duration = time.Second
	}
	return measured
}

func TestFiguresDescribeTheBurstAfterTheDelay(t *testing.T) {
	const goodput = 1500 - 500.0/18
	measured := newTestMeasurement(t)
	for name, expected := range map[string]float64{
		"goodput_ratio":                     goodput / 2000,
		"goodput_over_control":              goodput / 3000,
		"goodput_stability_ratio":           1000 / goodput,
		"sustained_actions_per_second":      1500 - 500.0/9,
		"broken_action_ratio":               175 / (goodput + 250),
		"midway_failure_ratio":              0.5,
		"timeout_ratio":                     0.06,
		"unknown_write_ratio":               0.02,
		"hinted_refusal_ratio":              0.75,
		"sdk_refusal_p99_ms":                0,
		"hint_ignoring_refusal_p99_ms":      70,
		"hint_ignoring_refusals_per_second": 400,
		"baseline_traffic_success_ratio":    1,
		"baseline_traffic_p99_ratio":        3,
		"burst_concurrency_ratio":           2,
		"hedge_ratio":                       0.05,
	} {
		if actual := figures[name](measured); !(math.Abs(actual-expected) <= 0.01*expected) {
			t.Errorf("%s=%v, expected %v", name, actual, expected)
		}
	}
}

func TestVerdictNeedsEveryTargetAndAValidRun(t *testing.T) {
	for _, test := range []struct {
		target            TargetSpec
		baselineP99Ms     float64
		isValid, expected bool
	}{
		{TargetSpec{Min: new(2.0), Max: new(4.0)}, 10, true, true},
		{TargetSpec{Max: new(4.0)}, 10, false, false},
		{TargetSpec{Max: new(2.0)}, 10, true, false},
		{TargetSpec{Min: new(4.0)}, 10, true, false},
		{TargetSpec{Max: new(4.0)}, math.Inf(1), true, false},
		{TargetSpec{}, math.Inf(1), true, true},
	} {
		measured := newTestMeasurement(t)
		measured.spec.Targets = map[string]TargetSpec{"baseline_traffic_p99_ratio": test.target, "hedge_ratio": {Max: new(1.0)}}
		result := measured.report
		result.Valid, result.BaselineP99Ms = test.isValid, report.Figure(test.baselineP99Ms)
		result.SetTargets(measured.evaluateTargets())
		rows := result.ListRows()
		if *result.Passed != test.expected || (rows[len(rows)-1].Value == "pass") != test.expected {
			t.Errorf("valid=%t, targets=%+v: passed=%t, expected %t", test.isValid, result.Targets, *result.Passed, test.expected)
		}
	}
}

func TestOverloadScenariosInheritTheMandatoryTargets(t *testing.T) {
	for _, name := range Catalog.ListNames() {
		if strings.HasPrefix(name, "overload-") && name != "overload-30m" {
			if targets := loadValidSpec(t, name).Burst.Targets; len(targets) <= 3 || targets["recovery_seconds"].Max == nil {
				t.Errorf("%s has targets=%v, expected those of overload and some of its own", name, targets)
			}
		}
	}
}

func TestStatusDistinguishesOnlyAnUnhealthyNode(t *testing.T) {
	for ending, expected := range map[string]bool{
		`"live":true}]}`:  false,
		`"live":false}]}`: true,
		`"live":true,"condition":"unreachable"}]}`:                   true,
		`"live":true}],"problems":[{"cause":"storage-1 is slow"}]}`:  true,
		`"live":true}],"problems":[{"cause":"storage-10 is slow"}]}`: false,
	} {
		status := `{"nodes":[{"name":"storage-0","zone":"a","leader_count":3,"live":true},{"name":"storage-1","zone":"b","leader_count":0,` + ending
		if actual := distinguishesNode([]byte(status), "storage-1", "storage-0"); actual != expected {
			t.Errorf("status=%s: distinguished=%t, expected %t", status, actual, expected)
		}
	}
}

func TestBlockedGatewaysLeaveThePeersConnected(t *testing.T) {
	rule := (&DisturbanceSpec{BlockGateways: true, Delay: time.Second}).buildNetworkRule(map[string]bool{"storage-1": true})
	for link, expected := range map[[2]string]netproxy.Impairment{
		{"gateway-0", "storage-1"}: {IsBlocked: true},
		{"storage-1", "gateway-0"}: {IsBlocked: true, Delay: time.Second},
		{"storage-1", "storage-0"}: {Delay: time.Second},
		{"storage-0", "storage-1"}: {},
		{"gateway-0", "storage-0"}: {},
	} {
		if actual := rule(link[0], link[1]); actual != expected {
			t.Errorf("link=%v: impairment=%+v, expected %+v", link, actual, expected)
		}
	}
}
