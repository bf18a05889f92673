package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/bench/distributed"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

const maxReportedViolations = 20

// MergeOptions are the settings of MergeResults.
type MergeOptions struct {
	// Events are added to the scenario's, and replace those of the same name.
	Events []ObservedEvent
	// HistoryPath, if set, receives the merged history.
	HistoryPath string
}

// ObservedEvent is an event whose time is known only after the run.
type ObservedEvent struct {
	EventSpec
	// Time, unless it is zero, replaces At.
	Time time.Time
}

// MergeResults builds the report of a distributed run from its generators' files, and checks the
// history. As with Run, a report may accompany an error.
func MergeResults(paths []string, options MergeOptions) (report.Report, error) {
	result, err := mergeResults(paths, options)
	if result == nil {
		return nil, err
	}
	return result, err
}

func mergeResults(paths []string, options MergeOptions) (_ *report.Distributed, err error) {
	results := make([]*distributed.Result, len(paths))
	for index, path := range paths {
		if results[index], err = distributed.ReadResult(path); err != nil {
			return nil, err
		}
	}
	run := &mergedRun{Run: results[0].Run, spec: &Spec{}}
	if _, err := yamlfile.Decode([]byte(run.Parameters), run.spec); err != nil {
		return nil, fmt.Errorf("the scenario in %s: %w", paths[0], err)
	}
	if err := run.applyOptions(options); err != nil {
		return nil, err
	}
	if run.Merged, err = distributed.Merge(run.spec.buildPlan(), results); err != nil {
		return nil, err
	}
	result := run.buildReport()
	result.Parameters, err = convertToMap(run.spec)
	errs := []error{err, run.Incomplete, run.checkHistory(result)}
	if run.WrongAnswers > 0 {
		errs = append(errs, fmt.Errorf("%d wrong answers, among them %v", run.WrongAnswers, run.WrongAnswerSamples[:min(len(run.WrongAnswerSamples), 1)]))
	}
	if options.HistoryPath != "" {
		errs = append(errs, run.History.WriteFile(options.HistoryPath))
	}
	return result, errors.Join(errs...)
}

// mergedRun is a distributed run under analysis.
type mergedRun struct {
	distributed.Run
	*distributed.Merged
	spec *Spec
}

func (r *mergedRun) applyOptions(options MergeOptions) error {
	spec := r.spec.Distributed
	if spec == nil {
		return fmt.Errorf("the results have kind=%s, expected distributed", r.spec.Kind)
	}
	for _, event := range options.Events {
		if !event.Time.IsZero() {
			event.At = event.Time.Sub(r.GetStart())
		}
		spec.Events = append(slices.DeleteFunc(spec.Events, func(planned EventSpec) bool { return planned.Name == event.Name }), event.EventSpec)
	}
	slices.SortStableFunc(spec.Events, func(left, right EventSpec) int { return cmp.Compare(left.At, right.At) })
	if err := yamlfile.CheckRanges(r.spec); err != nil {
		return err
	}
	return r.spec.validateDistributed()
}

// findUndecidedCause returns why the history cannot be checked, or "".
func (r *mergedRun) findUndecidedCause(sharedPartitionCount int) string {
	switch {
	case r.HistoryCount == 0:
		return "the history is empty"
	case r.HistoryCount < r.GeneratorCount:
		// Reads of the missing generators' writes would appear as violations.
		return fmt.Sprintf("only %d of %d generators have a history", r.HistoryCount, r.GeneratorCount)
	case r.Clocks.Failure != nil:
		return r.Clocks.Failure.Error()
	case sharedPartitionCount == 0 && r.GeneratorCount > 1:
		return "no partition has writes of several generators"
	default:
		return ""
	}
}

func (r *mergedRun) checkHistory(result *report.Distributed) error {
	result.SharedPartitions = r.History.CountSharedPartitions()
	var checked history.Report
	if cause := r.findUndecidedCause(result.SharedPartitions); cause != "" {
		checked.Violations = []history.Violation{{Promise: history.PromiseUndecided, Description: cause}}
	} else {
		checked = history.Check(r.History)
	}
	result.MaxClockErrorMs, result.MaxClockSkewMs = report.Figure(r.Clocks.MaxError.Seconds()*1000), report.Figure(r.Clocks.MaxSkew.Seconds()*1000)
	result.CheckedOperations, result.Violations = checked.CheckedOperations, len(checked.Violations)
	for _, violation := range checked.Violations[:min(result.Violations, maxReportedViolations)] {
		result.ViolationSamples = append(result.ViolationSamples, violation.String())
	}
	if result.Violations > 0 {
		return fmt.Errorf("%d violations in the history; the first is %s", result.Violations, checked.Violations[0])
	}
	return nil
}

func (r *mergedRun) buildReport() *report.Distributed {
	total := load.MergeSummaries(r.Series)
	result := &report.Distributed{
		GeneratorCount: r.GeneratorCount, GatewayCount: len(r.Gateways), Start: r.GetStart().UTC(), PreloadSeconds: report.Figure(r.MaxReadyIn.Seconds()),
		UnsuccessfulActions: total.OfferedCount - total.SucceededCount, Phases: r.describePhases(),
		SharedReads: r.Shared.ReadCount, CheckedSharedReads: r.Shared.CheckedReadCount,
	}
	result.Scenario, result.Workload, result.Seed, result.CPUCount = r.Name, "the workload in its parameters", r.Seed, r.CPUCount
	result.WrongAnswers, result.WrongAnswerSamples = r.WrongAnswers, r.WrongAnswerSamples
	result.Measurement = result.Phases[0].Measurement
	for _, phase := range result.Phases {
		if phase.Failure == "" && phase.Name != warmUpPhase && phase.Rate > result.Capacity {
			result.Capacity, result.Measurement = phase.Rate, phase.Measurement
		}
	}
	result.BaselineP99Ms = report.Figure(math.NaN())
	if index := slices.IndexFunc(result.Phases, func(phase report.Phase) bool { return phase.Name == baselinePhase }); index >= 0 {
		result.Measurement, result.BaselineP99Ms = result.Phases[index].Measurement, result.Phases[index].ActionP99Ms
	}
	for index, event := range r.spec.Distributed.Events {
		result.Events = append(result.Events, r.describeEvent(index, float64(result.BaselineP99Ms)))
		result.Bursts = append(result.Bursts, report.Span{
			StartSeconds: report.Figure(event.At.Seconds()), EndSeconds: report.Figure((event.At + max(event.Duration, r.spec.Interval)).Seconds()),
		})
	}
	for _, summary := range r.Series {
		result.Series, result.Timeline = append(result.Series, report.NewInterval(summary)), append(result.Timeline, r.describeInterval(summary))
	}
	if r.Incomplete != nil {
		result.Valid, result.InvalidReason, result.Capacity = false, r.Incomplete.Error(), report.Figure(math.NaN())
	}
	return result
}

func (r *mergedRun) describePhases() (phases []report.Phase) {
	var start time.Duration
	for index, spec := range r.spec.Distributed.Phases {
		end, usage := start+spec.Duration, r.Phases[index]
		total := load.MergeSummaries(r.Series[start/r.spec.Interval : end/r.spec.Interval])
		// A sum over only some of the servers would understate the cost.
		serverCores := math.NaN()
		if gateways, storage := usage.Servers[distributed.RoleGateway], usage.Servers[distributed.RoleStorage]; gateways != nil && storage != nil &&
			usage.Servers[distributed.RoleUnobserved] == nil {
			serverCores = gateways.Cores + storage.Cores
		}
		phase := report.Phase{
			Name: spec.Name, Rate: report.Figure(spec.Load * r.spec.Rate), Servers: usage.Servers,
			Measurement: report.NewMeasurement(total, report.Usage{
				ServerCPUSeconds: serverCores * spec.Duration.Seconds(), ClientCPUSeconds: usage.ClientCPUSeconds, FrameCount: usage.FrameCount,
			}, r.spec.MaxGeneratorLag),
			MaxConcurrencyRatio: r.findMaxConcurrencyRatio(start, end),
		}
		phase.SetServerFigures()
		writes := &r.SharedWrites[index]
		phase.SharedWrites = report.SharedWrites{
			PerSecond: report.Figure(total.PerSecond(writes.AcknowledgedCount)), Unsuccessful: writes.UnsuccessfulCount,
			P50Ms: report.Figure(writes.Latency.PercentileMs(50)), P99Ms: report.Figure(writes.Latency.PercentileMs(99)),
		}
		phase.Failure = cmp.Or(phase.InvalidReason, r.spec.Search.findFailure(total, 0))
		phases, start = append(phases, phase), end
	}
	return phases
}

// describeEvent attributes to an event everything from its start until the next one's.
func (r *mergedRun) describeEvent(index int, baselineP99Ms float64) report.Event {
	events, interval := r.spec.Distributed.Events, r.spec.Interval
	event, end := events[index], len(r.Series)
	// An action that arrives shortly before an event is still in progress at it.
	getFirstInterval := func(event EventSpec) int { return int(max(event.At-1, 0) / interval) }
	if index+1 < len(events) {
		end = getFirstInterval(events[index+1])
	}
	affected := load.MergeSummaries(r.Series[getFirstInterval(event):end])
	// The timeline's one burst ends at the last interval boundary that is not after the event's end.
	endedAt := event.At + event.Duration
	after := timeline{
		spec:     &BurstSpec{BaselineDuration: endedAt.Truncate(interval), Count: 1, Recovery: r.spec.Distributed.Recovery},
		interval: interval, series: r.Series[:end],
	}
	windowP99s, _ := after.listWindowP99s(getFirstInterval(event), end)
	return report.Event{
		Name: event.Name, StartSeconds: report.Figure(event.At.Seconds()), EndSeconds: report.Figure(endedAt.Seconds()),
		OfferedActions: affected.OfferedCount, RefusedActions: affected.RefusedCount, FailedActions: affected.FailedCount + affected.DroppedCount,
		WorstWindowP99Ms:    findMaximum(windowP99s),
		RecoverySeconds:     report.Figure(max(after.computeRecoverySeconds(baselineP99Ms)-(endedAt%interval).Seconds(), 0)),
		MaxConcurrencyRatio: r.findMaxConcurrencyRatio(endedAt, time.Duration(end)*interval+interval),
	}
}

// findMaxConcurrencyRatio examines the windows from Recovery.ConcurrencyDelay after start until end.
func (r *mergedRun) findMaxConcurrencyRatio(start, end time.Duration) report.Figure {
	recovery := r.spec.Distributed.Recovery
	windows := timeline{spec: &BurstSpec{Recovery: recovery}, interval: recovery.MinConcurrencyWindow}
	windows.samples = []fleetSample{{loads: make([]target.GatewayLoad, len(r.Gateways))}}
	for _, window := range r.Windows {
		if window.Start < start+recovery.ConcurrencyDelay || window.Start+windows.interval > end || len(r.Gateways) == 0 {
			continue
		}
		previous := windows.samples[len(windows.samples)-1]
		sample := fleetSample{takenAt: previous.takenAt.Add(windows.interval), loads: slices.Clone(previous.loads)}
		// Only the sum of the frames is recorded, and only the sum is used.
		sample.loads[0].FrameCount += window.FrameCount
		for index, callSeconds := range window.CallSeconds {
			sample.loads[index].OutstandingCallSeconds += callSeconds
		}
		windows.samples = append(windows.samples, sample)
	}
	return findMaximum(windows.listConcurrencyRatios(0, len(windows.samples)-1))
}

// describeInterval gives the concurrency of the nearest window.
func (r *mergedRun) describeInterval(summary *load.Summary) report.DistributedInterval {
	described := report.DistributedInterval{
		StartSeconds:     report.Figure(summary.Start.Seconds()),
		OfferedPerSecond: report.Figure(summary.PerSecond(summary.OfferedCount)), GoodputPerSecond: report.Figure(summary.PerSecond(summary.SucceededCount)),
		ActionP99Ms: report.Figure(summary.ActionPercentileMs(99)), AdmittedP99Ms: report.Figure(summary.Latency.PercentileMs(99)),
	}
	if len(r.Windows) == 0 {
		return described
	}
	duration := r.spec.Distributed.Recovery.MinConcurrencyWindow
	index := min(int(max(summary.Start-r.Windows[0].Start, 0)/duration), len(r.Windows)-1)
	for _, callSeconds := range r.Windows[index].CallSeconds {
		described.Concurrency = append(described.Concurrency, report.Figure(math.Round(100*callSeconds/duration.Seconds())/100))
	}
	return described
}
