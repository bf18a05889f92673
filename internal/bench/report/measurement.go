package report

import (
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
)

// Interval holds the figures of the actions that arrived within a period.
type Interval struct {
	StartSeconds      Figure `json:"start_seconds"`
	DurationSeconds   Figure `json:"duration_seconds"`
	Offered           int64  `json:"offered_actions"`
	Succeeded         int64  `json:"succeeded_actions"`
	Refused           int64  `json:"refused_actions"`
	Failed            int64  `json:"failed_actions"`
	Dropped           int64  `json:"dropped_actions"`
	Broken            int64  `json:"broken_actions"`
	Midway            int64  `json:"midway_failed_actions"`
	ActionsPerSecond  Figure `json:"actions_per_second"`
	CallsPerSecond    Figure `json:"calls_per_second"`
	ActionP50Ms       Figure `json:"action_p50_ms"`
	ActionP99Ms       Figure `json:"action_p99_ms"`
	RefusalP99Ms      Figure `json:"refusal_p99_ms"`
	GeneratorLagP99Ms Figure `json:"generator_lag_p99_ms"`
}

// NewInterval extracts the figures of summary.
func NewInterval(summary *load.Summary) Interval {
	return Interval{
		StartSeconds:      Figure(summary.Start.Seconds()),
		DurationSeconds:   Figure(summary.Duration.Seconds()),
		Offered:           summary.OfferedCount,
		Succeeded:         summary.SucceededCount,
		Refused:           summary.RefusedCount,
		Failed:            summary.FailedCount,
		Dropped:           summary.DroppedCount,
		Broken:            summary.BrokenCount,
		Midway:            summary.MidwayCount,
		ActionsPerSecond:  Figure(summary.PerSecond(summary.SucceededCount)),
		CallsPerSecond:    Figure(summary.PerSecond(summary.CallCount)),
		ActionP50Ms:       Figure(summary.ActionPercentileMs(50)),
		ActionP99Ms:       Figure(summary.ActionPercentileMs(99)),
		RefusalP99Ms:      Figure(summary.RefusalLatency.PercentileMs(99)),
		GeneratorLagP99Ms: Figure(summary.Lag.PercentileMs(99)),
	}
}

// Usage is what a measured period consumed. CPU time is NaN if it could not be read.
type Usage struct {
	ServerCPUSeconds, ClientCPUSeconds float64
	FrameCount                         uint64
}

// Measurement holds the figures of one measured period.
type Measurement struct {
	// Valid is false if the generator did not offer the scheduled load.
	Valid         bool   `json:"valid"`
	InvalidReason string `json:"invalid_reason,omitempty"`
	Interval
	SuccessRatio     Figure `json:"success_ratio"`
	ServerCPUPerCall Figure `json:"server_cpu_us_per_call"`
	ClientCPUPerCall Figure `json:"client_cpu_us_per_call"`
	FramesPerAction  Figure `json:"frames_per_action"`
	FirstError       string `json:"first_error,omitempty"`
}

// NewMeasurement charges all of usage to the successful actions of total.
func NewMeasurement(total *load.Summary, usage Usage, maxGeneratorLag time.Duration) Measurement {
	measurement := Measurement{
		Valid:            true,
		Interval:         NewInterval(total),
		SuccessRatio:     Figure(total.SuccessRatio()),
		ServerCPUPerCall: Figure(usage.ServerCPUSeconds * 1e6 / float64(total.CallCount)),
		ClientCPUPerCall: Figure(usage.ClientCPUSeconds * 1e6 / float64(total.CallCount)),
		FramesPerAction:  Figure(float64(usage.FrameCount) / float64(total.SucceededCount)),
	}
	if err := total.CheckGenerator(maxGeneratorLag); err != nil {
		measurement.Valid, measurement.InvalidReason = false, err.Error()
	}
	if total.FirstError != nil {
		measurement.FirstError = total.FirstError.Error()
	}
	return measurement
}
