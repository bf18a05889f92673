// Package htmlreport draws JSON reports as one HTML page or one SVG picture.
//
// Invariants:
//   - The output is self-contained: it has no script and refers to no other resource.
//   - Every text from a report is escaped.
//   - All arms share their axes and their color scale, so they can be compared by eye.
package htmlreport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/kiwave/kvgate/internal/bench/report"
)

const maxReportBytes = 256 << 20

// Arm is one run to draw.
type Arm struct {
	title      string
	figures    map[string]report.Figure
	notes      []string
	summary    []report.Row
	bursts     []report.Span
	intervals  []interval
	endSeconds float64
}

// figure is a report.Figure as JSON holds it, where null is infinite or not measured.
type figure struct {
	value     report.Figure
	isPresent bool
}

func (f *figure) UnmarshalJSON(data []byte) error {
	f.value, f.isPresent = report.Figure(math.Inf(1)), true
	return json.Unmarshal(data, &f.value)
}

// interval holds the fields of a report's timeline, and those of the series that every report has.
type interval struct {
	StartSeconds     float64   `json:"start_seconds"`
	OfferedPerSecond float64   `json:"offered_actions_per_second"`
	GoodputPerSecond float64   `json:"goodput_actions_per_second"`
	ActionP99Ms      figure    `json:"action_p99_ms"`
	AdmittedP99Ms    figure    `json:"admitted_p99_ms"`
	Concurrency      []float64 `json:"gateway_concurrency"`

	DurationSeconds  float64 `json:"duration_seconds"`
	OfferedActions   float64 `json:"offered_actions"`
	ActionsPerSecond float64 `json:"actions_per_second"`
}

// document is a report.
type document struct {
	Scenario      string        `json:"scenario"`
	Seed          uint64        `json:"seed"`
	InvalidReason string        `json:"invalid_reason"`
	WrongAnswers  int64         `json:"wrong_answers"`
	Bursts        []report.Span `json:"bursts"`
	Timeline      []interval    `json:"timeline"`
	Series        []interval    `json:"series"`
	Summary       []report.Row  `json:"summary"`

	Recovery         figure `json:"recovery_seconds"`
	ConcurrencyRatio figure `json:"max_concurrency_ratio"`
	Goodput          figure `json:"burst_goodput_ratio"`
	BaselineP99Ms    figure `json:"baseline_p99_ms"`
	AdmittedP99Ms    figure `json:"burst_admitted_p99_ms"`
	ActionP99Ms      figure `json:"action_p99_ms"`
	ActionsPerSecond figure `json:"actions_per_second"`

	Offered   int64 `json:"offered_actions"`
	Succeeded int64 `json:"succeeded_actions"`
	Refused   int64 `json:"refused_actions"`
	Failed    int64 `json:"failed_actions"`
	Dropped   int64 `json:"dropped_actions"`
}

// The labels of Arm.figures.
const (
	labelRecovery    = "recovery (s)"
	labelRatio       = "max/mean concurrency"
	labelGoodput     = "burst goodput / capacity"
	labelBaselineP99 = "baseline p99 (ms)"
	labelAdmittedP99 = "admitted p99 in burst (ms)"
	labelActionP99   = "action p99 (ms)"
	labelActionRate  = "actions/s"
)

// ReadArm reads one JSON report.
func ReadArm(input io.Reader) (Arm, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxReportBytes+1))
	if err != nil {
		return Arm{}, err
	}
	if len(content) > maxReportBytes {
		return Arm{}, fmt.Errorf("the report exceeds the limit of %d bytes", maxReportBytes)
	}
	var root document
	if err := json.Unmarshal(content, &root); err != nil {
		return Arm{}, fmt.Errorf("not a kvbench JSON report: %w", err)
	}
	return newArm(&root)
}

func newArm(run *document) (Arm, error) {
	arm := Arm{title: cmp.Or(run.Scenario, "unnamed"), bursts: run.Bursts, intervals: run.Timeline, figures: map[string]report.Figure{}}
	if len(arm.intervals) == 0 {
		arm.intervals = run.Series
		for index := range arm.intervals {
			if entry := &arm.intervals[index]; entry.DurationSeconds > 0 {
				entry.OfferedPerSecond, entry.GoodputPerSecond = entry.OfferedActions/entry.DurationSeconds, entry.ActionsPerSecond
			}
		}
	}
	if err := checkIntervals(arm.intervals); err != nil {
		return Arm{}, err
	}
	last := len(arm.intervals) - 1
	lastStart := arm.intervals[last].StartSeconds
	arm.endSeconds = lastStart + cmp.Or(lastStart-arm.intervals[max(last-1, 0)].StartSeconds, max(arm.intervals[last].DurationSeconds, 0), 1)
	for label, candidate := range map[string]figure{
		labelRecovery: run.Recovery, labelRatio: run.ConcurrencyRatio, labelGoodput: run.Goodput, labelBaselineP99: run.BaselineP99Ms,
		labelAdmittedP99: run.AdmittedP99Ms, labelActionP99: run.ActionP99Ms, labelActionRate: run.ActionsPerSecond,
	} {
		// For the other figures, null means not measured.
		canBeInfinite := label == labelRecovery || label == labelActionP99 || label == labelBaselineP99
		if !canBeInfinite && math.IsInf(float64(candidate.value), 1) {
			candidate.value = report.Figure(math.NaN())
		}
		if candidate.isPresent {
			arm.figures[label] = candidate.value
		}
	}
	arm.summary, arm.notes = run.Summary, []string{fmt.Sprint("seed ", run.Seed)}
	arm.notes = append(arm.notes, fmt.Sprintf("actions: %d offered, %d succeeded, %d refused, %d failed, %d dropped",
		run.Offered, run.Succeeded, run.Refused, run.Failed, run.Dropped))
	// In a burst's report, action_p99_ms repeats baseline_p99_ms.
	if run.AdmittedP99Ms.isPresent {
		delete(arm.figures, labelActionP99)
	}
	if run.WrongAnswers > 0 {
		arm.notes = append(arm.notes, fmt.Sprint(run.WrongAnswers, " WRONG ANSWERS"))
	}
	if run.InvalidReason != "" {
		arm.title += " (invalid run)"
		arm.notes = append(arm.notes, run.InvalidReason)
	}
	return arm, nil
}

func checkIntervals(intervals []interval) error {
	if len(intervals) == 0 {
		return errors.New("the report has no timeline or series to draw")
	}
	for index, entry := range intervals {
		if entry.StartSeconds < 0 || (index > 0 && entry.StartSeconds <= intervals[index-1].StartSeconds) {
			return fmt.Errorf("interval %d has start_seconds=%g, expected ascending values from 0", index, entry.StartSeconds)
		}
		if expected := len(intervals[0].Concurrency); len(entry.Concurrency) != expected {
			return fmt.Errorf("interval %d has %d gateway_concurrency values, expected %d", index, len(entry.Concurrency), expected)
		}
	}
	return nil
}

// getIntervalEnd returns the start of the interval after index.
func (a *Arm) getIntervalEnd(index int) float64 {
	if index+1 < len(a.intervals) {
		return a.intervals[index+1].StartSeconds
	}
	return a.endSeconds
}
