package distributed

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/testing/history"
)

const (
	maxWrongAnswerSamples = 20
	maxListedIndexes      = 20
)

// Merged is the sum of a run's results.
type Merged struct {
	// Incomplete is nil if every generator finished. Otherwise the load was lower than scheduled.
	Incomplete error
	CPUCount   int
	// MaxReadyIn is the longest time that a generator took to connect and preload.
	MaxReadyIn time.Duration

	Series []*load.Summary
	Phases []PhaseUsage
	// SharedWrites is parallel to Phases.
	SharedWrites []SharedWrites
	// Gateways has the addresses that any client connected to, in order.
	Gateways []string
	Windows  []Window

	WrongAnswers       int64
	WrongAnswerSamples []check.Violation
	// Shared is the check of shared keys and flags across generators. WrongAnswers includes its violations.
	Shared check.SharedVerdict
	// History has the operations of all generators, each widened by the error of its clock.
	History *history.History
	// HistoryCount is the number of generators in History.
	HistoryCount int
	Clocks       ClockAlignment
}

// Window is one concurrency window.
type Window struct {
	Start      time.Duration
	FrameCount uint64
	// CallSeconds is the integral of the outstanding calls at each of Merged.Gateways.
	CallSeconds []float64
}

// Merge sums results, which must not be empty. It overwrites the times of their SharedCalls.
func Merge(plan *Plan, results []*Result) (*Merged, error) {
	results = slices.SortedFunc(slices.Values(results), func(left, right *Result) int { return cmp.Compare(left.Index, right.Index) })
	if err := checkSameRun(results); err != nil {
		return nil, err
	}
	merged := newMerged(plan, results)
	for _, result := range results {
		if err := merged.addResult(result); err != nil {
			return nil, err
		}
		merged.addSharedWrites(&result.SharedCalls, plan.listPhaseBoundaries())
	}
	merged.History, merged.Clocks = mergeHistories(results)
	for _, result := range results {
		if result.History != nil {
			merged.HistoryCount++
		}
	}
	merged.checkSharedCalls(results)
	return merged, nil
}

// checkSameRun takes results in the order of their indexes.
func checkSameRun(results []*Result) error {
	run := results[0].Run
	if run.GeneratorCount > MaxGeneratorCount {
		return fmt.Errorf("count=%d exceeds the limit of %d generators", run.GeneratorCount, MaxGeneratorCount)
	}
	for position, result := range results {
		other := result.Run
		switch {
		case other.Parameters != run.Parameters:
			return fmt.Errorf("generators %d and %d ran different scenario parameters", results[0].Index, result.Index)
		case other.Seed != run.Seed || other.GeneratorCount != run.GeneratorCount || other.StartUnixMs != run.StartUnixMs:
			return fmt.Errorf("generator %d has seed=%d, count=%d and start=%s, expected %d, %d and %s", result.Index,
				other.Seed, other.GeneratorCount, other.GetStart().Format(time.RFC3339Nano), run.Seed, run.GeneratorCount, run.GetStart().Format(time.RFC3339Nano))
		case result.Index < 0 || result.Index >= run.GeneratorCount:
			return fmt.Errorf("index=%d must be from 0 to count-1=%d", result.Index, run.GeneratorCount-1)
		case position > 0 && result.Index == results[position-1].Index:
			return fmt.Errorf("two results have index=%d", result.Index)
		}
	}
	return nil
}

func newMerged(plan *Plan, results []*Result) *Merged {
	merged := &Merged{Incomplete: findIncomplete(results), Phases: make([]PhaseUsage, len(plan.Schedule))}
	merged.SharedWrites = make([]SharedWrites, len(plan.Schedule))
	for start, end := time.Duration(0), plan.Schedule.TotalDuration(); start < end; start += plan.Interval {
		merged.Series = append(merged.Series, &load.Summary{Start: start, Duration: min(plan.Interval, end-start)})
	}
	gateways := map[string][]uint64{}
	for _, result := range results {
		maps.Copy(gateways, result.WindowCallMs)
	}
	merged.Gateways = slices.Sorted(maps.Keys(gateways))
	boundaries := plan.listWindowBoundaries()
	for _, start := range boundaries[:len(boundaries)-1] {
		merged.Windows = append(merged.Windows, Window{Start: start, CallSeconds: make([]float64, len(gateways))})
	}
	return merged
}

func findIncomplete(results []*Result) error {
	var missing, failed []int
	var firstFailure string
	position := 0
	for index := range results[0].Run.GeneratorCount {
		if position == len(results) || results[position].Index != index {
			missing = append(missing, index)
			continue
		}
		if failure := results[position].Error; failure != "" {
			failed, firstFailure = append(failed, index), cmp.Or(firstFailure, failure)
		}
		position++
	}
	var errs []error
	if len(missing) > 0 {
		errs = append(errs, fmt.Errorf("%d generators have no result, among them %v", len(missing), missing[:min(len(missing), maxListedIndexes)]))
	}
	if len(failed) > 0 {
		errs = append(errs, fmt.Errorf("%d generators failed, among them %v; the first with: %s", len(failed), failed[:min(len(failed), maxListedIndexes)], firstFailure))
	}
	return errors.Join(errs...)
}

func (m *Merged) addWrongAnswers(count int64, samples []check.Violation) {
	m.WrongAnswers += count
	m.WrongAnswerSamples = append(m.WrongAnswerSamples, samples...)
	m.WrongAnswerSamples = m.WrongAnswerSamples[:min(len(m.WrongAnswerSamples), maxWrongAnswerSamples)]
}

func (m *Merged) addResult(result *Result) error {
	if len(result.Series) > len(m.Series) || len(result.Phases) > len(m.Phases) || len(result.WindowFrameCounts) > len(m.Windows) {
		return fmt.Errorf("generator %d has %d intervals, %d phases and %d windows, expected at most %d, %d and %d", result.Index,
			len(result.Series), len(result.Phases), len(result.WindowFrameCounts), len(m.Series), len(m.Phases), len(m.Windows))
	}
	m.CPUCount += result.CPUCount
	m.MaxReadyIn = max(m.MaxReadyIn, result.ReadyIn)
	m.addWrongAnswers(result.WrongAnswers, result.WrongAnswerSamples)
	for index := range result.Series {
		m.Series[index].AddCompact(&result.Series[index])
	}
	for index, usage := range result.Phases {
		m.Phases[index].addUsage(usage)
	}
	for index, frameCount := range result.WindowFrameCounts {
		m.Windows[index].FrameCount += frameCount
	}
	for gatewayIndex, address := range m.Gateways {
		windows := result.WindowCallMs[address]
		for index, callMs := range windows[:min(len(windows), len(m.Windows))] {
			m.Windows[index].CallSeconds[gatewayIndex] += float64(callMs) / 1000
		}
	}
	return nil
}
