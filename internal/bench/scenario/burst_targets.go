package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
)

const (
	controlFigure = "goodput_over_control"
	statusFigure  = "status_names_node"
	// stabilityWindowCount is the number of equal windows into which goodput_stability_ratio divides the bursts.
	stabilityWindowCount = 20
)

// burstMeasurement is the input of the figures.
type burstMeasurement struct {
	*timeline
	report *report.Burst
	// baseline and added are the two streams whose sum is timeline.series.
	baseline, added []*load.Summary
	// callCount and hedgeCount are the SDK's totals over the bursts.
	callCount, hedgeCount uint64
	controlGoodput        float64
	isNodeInStatus        bool
}

// figures maps the keys of burst.targets to their definitions. Unless a figure is a field of the report, it
// describes the actions that arrived from burst.target_delay after the start of a burst until its end, or until
// burst.fault_delay.
var figures = map[string]func(*burstMeasurement) float64{
	"recovery_seconds":      func(m *burstMeasurement) float64 { return float64(m.report.RecoverySeconds) },
	"max_concurrency_ratio": func(m *burstMeasurement) float64 { return float64(m.report.MaxConcurrencyRatio) },
	"elections":             func(m *burstMeasurement) float64 { return float64(m.report.Elections) },
	"peak_gateway_rss_mib":  func(m *burstMeasurement) float64 { return float64(m.report.PeakGatewayRSSMiB) },

	"worst_window_p99_ratio": func(m *burstMeasurement) float64 { return m.computeWorstWindowRatio() },
	"fault_baseline_traffic_success_ratio": func(m *burstMeasurement) float64 {
		return load.MergeSummaries(m.selectSpans(m.baseline, m.spec.listFaultSpans())).SuccessRatio()
	},

	"goodput_ratio": func(m *burstMeasurement) float64 {
		return m.computeLoad(m.spec.listTargetSpans(), computeGoodput) / min(m.spec.Load, 1)
	},
	controlFigure: func(m *burstMeasurement) float64 { return m.computeGoodput() / m.controlGoodput },
	"goodput_stability_ratio": func(m *burstMeasurement) float64 {
		goodputs := m.listWindowGoodputs()
		return slices.Min(goodputs) / m.computeGoodput()
	},
	"sustained_actions_per_second": func(m *burstMeasurement) float64 {
		during := m.selectSpans(m.series, m.spec.listTargetSpans())
		return computeGoodput(during[len(during)/2:])
	},
	"broken_action_ratio":  func(m *burstMeasurement) float64 { return m.mergeTargeted(m.series).BrokenRatio() },
	"midway_failure_ratio": func(m *burstMeasurement) float64 { return m.mergeTargeted(m.series).MidwayFailureRatio() },
	"timeout_ratio": func(m *burstMeasurement) float64 {
		total := m.mergeTargeted(m.series)
		return float64(total.FailedCount+total.LateRefusalCount+total.DroppedCount) / float64(total.OfferedCount)
	},
	"unknown_write_ratio": func(m *burstMeasurement) float64 {
		total := m.mergeTargeted(m.series)
		return float64(total.UnknownWriteCount) / float64(total.OfferedCount)
	},
	"hinted_refusal_ratio": func(m *burstMeasurement) float64 {
		total := m.mergeTargeted(m.series)
		return float64(total.HintedRefusalCount) / float64(total.RefusedCount)
	},
	"sdk_refusal_p99_ms":           func(m *burstMeasurement) float64 { return computeRefusalP99Ms(m.mergeStreams(true)) },
	"hint_ignoring_refusal_p99_ms": func(m *burstMeasurement) float64 { return computeRefusalP99Ms(m.mergeStreams(false)) },
	"hint_ignoring_refusals_per_second": func(m *burstMeasurement) float64 {
		return float64(m.mergeStreams(false).RefusedCount) / m.mergeTargeted(m.series).Duration.Seconds()
	},
	"baseline_traffic_success_ratio": func(m *burstMeasurement) float64 { return m.mergeTargeted(m.baseline).SuccessRatio() },
	"baseline_traffic_p99_ratio": func(m *burstMeasurement) float64 {
		if math.IsInf(float64(m.report.BaselineP99Ms), 0) {
			return math.NaN()
		}
		return m.mergeTargeted(m.baseline).ActionPercentileMs(99) / float64(m.report.BaselineP99Ms)
	},
	"burst_concurrency_ratio": func(m *burstMeasurement) float64 {
		var ratios []float64
		for _, burst := range m.spec.listTargetSpans() {
			ratios = append(ratios, m.listConcurrencyRatios(m.countIntervals(burst.start), m.countIntervals(burst.end))...)
		}
		return float64(findMaximum(ratios))
	},
	"hedge_ratio": func(m *burstMeasurement) float64 { return float64(m.hedgeCount) / float64(m.callCount) },
	statusFigure: func(m *burstMeasurement) float64 {
		if m.isNodeInStatus {
			return 1
		}
		return 0
	},
}

func (s *Spec) validateTargets() error {
	var errs []error
	burst := s.Burst
	for _, name := range slices.Sorted(maps.Keys(burst.Targets)) {
		if figures[name] == nil {
			errs = append(errs, fmt.Errorf("burst.targets has the figure %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(figures)), ", ")))
		}
	}
	if burst.TargetDelay >= burst.Duration {
		errs = append(errs, fmt.Errorf("burst.target_delay=%s must be less than burst.duration=%s", burst.TargetDelay, burst.Duration))
	}
	if burst.FaultDelay > 0 && (burst.FaultDelay >= burst.Duration || omitOverlap(burst.FaultDelay) <= burst.TargetDelay) {
		errs = append(errs, fmt.Errorf("burst.fault_delay=%s must be less than burst.duration=%s, and over 1s more than burst.target_delay=%s",
			burst.FaultDelay, burst.Duration, burst.TargetDelay))
	}
	return errors.Join(errs...)
}

func (m *burstMeasurement) evaluateTargets() (targets []report.Target) {
	for _, name := range slices.Sorted(maps.Keys(m.spec.Targets)) {
		bounds := m.spec.Targets[name]
		targets = append(targets, report.NewTarget(name, figures[name](m), bounds.Min, bounds.Max))
	}
	return targets
}

func (m *burstMeasurement) mergeTargeted(series []*load.Summary) *load.Summary {
	return load.MergeSummaries(m.selectSpans(series, m.spec.listTargetSpans()))
}

// mergeStreams merges the streams of the SDK, which honours retry hints, or those of all other client kinds.
func (m *burstMeasurement) mergeStreams(isSDK bool) *load.Summary {
	var streams []*load.Summary
	if (m.spec.ClientKind == sdkClientKind) == isSDK {
		streams = append(streams, m.mergeTargeted(m.baseline))
	}
	if (m.spec.getAddedClientKind() == sdkClientKind) == isSDK {
		streams = append(streams, m.mergeTargeted(m.added))
	}
	return load.MergeSummaries(streams)
}

func (m *burstMeasurement) computeGoodput() float64 {
	return computeGoodput(m.selectSpans(m.series, m.spec.listTargetSpans()))
}

// computeLoad sums a rate of each stream over that stream's capacity, because their actions can differ in cost.
func (m *burstMeasurement) computeLoad(spans []span, computeRate func([]*load.Summary) float64) float64 {
	return computeRate(m.selectSpans(m.baseline, spans))/float64(m.report.Capacity) +
		computeRate(m.selectSpans(m.added, spans))/float64(m.report.SourceCapacity)
}

func computeOfferedRate(series []*load.Summary) float64 {
	total := load.MergeSummaries(series)
	return total.PerSecond(total.OfferedCount)
}

func (m *burstMeasurement) listWindowGoodputs() (goodputs []float64) {
	during := m.selectSpans(m.series, m.spec.listTargetSpans())
	windowCount := min(stabilityWindowCount, len(during))
	for index := range windowCount {
		goodputs = append(goodputs, computeGoodput(during[len(during)*index/windowCount:len(during)*(index+1)/windowCount]))
	}
	return goodputs
}

func computeGoodput(series []*load.Summary) float64 {
	total := load.MergeSummaries(series)
	return total.PerSecond(total.SucceededCount)
}

// computeRefusalP99Ms is 0 without refusals.
func computeRefusalP99Ms(summary *load.Summary) float64 {
	if summary.RefusedCount == 0 {
		return 0
	}
	return summary.RefusalLatency.PercentileMs(99)
}
