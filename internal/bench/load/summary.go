package load

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

const maxRecordedLatency = 10 * time.Minute

// Histogram is a distribution of durations with a relative error under 1%. The zero value is empty.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) allocateBuckets() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)
	}
	return h.microseconds
}

// RecordDuration adds one sample.
func (h *Histogram) RecordDuration(duration time.Duration) {
	// RecordValue fails only outside the clamped range.
	_ = h.allocateBuckets().RecordValue(min(max(duration, 0), maxRecordedLatency).Microseconds())
}

func (h *Histogram) mergeHistogram(other Histogram) {
	if other.microseconds != nil {
		h.allocateBuckets().Merge(other.microseconds)
	}
}

// PercentileMs returns a percentile, from 0 to 100, in milliseconds, or NaN without samples.
func (h *Histogram) PercentileMs(percentile float64) float64 {
	if h.microseconds == nil {
		return math.NaN()
	}
	return float64(h.microseconds.ValueAtPercentile(percentile)) / 1000
}

// Summary describes the actions that were scheduled to arrive within a period.
type Summary struct {
	// Start is the offset of the period from the start of the schedule.
	Start, Duration time.Duration
	// OfferedCount is the sum of the four counts that follow it.
	OfferedCount   int64
	SucceededCount int64
	RefusedCount   int64
	// FailedCount counts the actions that timed out or had any error other than a refusal.
	FailedCount int64
	// DroppedCount counts the actions that never started because MaxOutstanding was reached.
	DroppedCount int64
	// MidwayCount counts the unsuccessful actions that had a call answered or a write of unknown outcome.
	MidwayCount int64
	// BrokenCount counts the unsuccessful actions with a write that was applied or may have been.
	BrokenCount int64
	// UnknownWriteCount counts the actions with a write of unknown outcome.
	UnknownWriteCount int64
	// HintedRefusalCount and LateRefusalCount count the refused actions that had a retry hint, and those
	// that ended after their timeout.
	HintedRefusalCount, LateRefusalCount int64
	// CallCount counts the calls of successful actions.
	CallCount int64
	// Latency runs from the scheduled arrival to the end of each successful action.
	Latency Histogram
	// RefusalLatency is the duration of each refused stage.
	RefusalLatency Histogram
	// Lag runs from the scheduled arrival to the start of each action.
	Lag Histogram
	// FirstError is the cause of an unsuccessful action, or nil.
	FirstError error
}

func (s *Summary) recordAction(outcome workload.Outcome, lag, latency time.Duration) {
	s.OfferedCount++
	s.Lag.RecordDuration(lag)
	s.FirstError = cmp.Or(s.FirstError, outcome.Err)
	if outcome.Status != target.OK && (outcome.HasAnswer || outcome.HasUnknownWrite) {
		s.MidwayCount++
		if outcome.HasAppliedWrite || outcome.HasUnknownWrite {
			s.BrokenCount++
		}
		if outcome.HasUnknownWrite {
			s.UnknownWriteCount++
		}
	}
	switch outcome.Status {
	case target.OK:
		s.SucceededCount++
		s.CallCount += int64(outcome.CallCount)
		s.Latency.RecordDuration(latency)
	case target.Refused:
		s.RefusedCount++
		if outcome.HasRetryHint {
			s.HintedRefusalCount++
		}
		if outcome.IsLate {
			s.LateRefusalCount++
		}
		s.RefusalLatency.RecordDuration(outcome.LastStageDuration)
	default:
		s.FailedCount++
	}
}

// MergeSummaries returns the summary of consecutive periods.
func MergeSummaries(periods []*Summary) *Summary {
	total := &Summary{}
	for index, period := range periods {
		if index == 0 {
			total.Start = period.Start
		}
		total.Duration += period.Duration
		total.OfferedCount += period.OfferedCount
		total.SucceededCount += period.SucceededCount
		total.RefusedCount += period.RefusedCount
		total.FailedCount += period.FailedCount
		total.DroppedCount += period.DroppedCount
		total.MidwayCount += period.MidwayCount
		total.BrokenCount += period.BrokenCount
		total.UnknownWriteCount += period.UnknownWriteCount
		total.HintedRefusalCount += period.HintedRefusalCount
		total.LateRefusalCount += period.LateRefusalCount
		total.CallCount += period.CallCount
		total.Latency.mergeHistogram(period.Latency)
		total.RefusalLatency.mergeHistogram(period.RefusalLatency)
		total.Lag.mergeHistogram(period.Lag)
		total.FirstError = cmp.Or(total.FirstError, period.FirstError)
	}
	return total
}

// ActionPercentileMs returns a latency percentile over all offered actions. An unsuccessful action
// is infinitely slow, so the result can be +Inf. It is NaN if no action was offered.
func (s *Summary) ActionPercentileMs(percentile float64) float64 {
	rank := math.Ceil(percentile * float64(s.OfferedCount) / 100)
	if rank > float64(s.SucceededCount) {
		return math.Inf(1)
	}
	return s.Latency.PercentileMs(100 * rank / float64(s.SucceededCount))
}

// SuccessRatio returns the fraction of offered actions that succeeded, or NaN if there were none.
func (s *Summary) SuccessRatio() float64 {
	return float64(s.SucceededCount) / float64(s.OfferedCount)
}

// BrokenRatio returns the broken actions over those that had a request served, or 0 without any.
func (s *Summary) BrokenRatio() float64 {
	return float64(s.BrokenCount) / float64(max(s.SucceededCount+s.MidwayCount, 1))
}

// MidwayFailureRatio returns the share of the refused and failed actions that ended midway, or 0 without any.
func (s *Summary) MidwayFailureRatio() float64 {
	return float64(s.MidwayCount) / float64(max(s.RefusedCount+s.FailedCount, 1))
}

// PerSecond divides count by the length of the period.
func (s *Summary) PerSecond(count int64) float64 { return float64(count) / s.Duration.Seconds() }

// CheckGenerator returns an error if the generator did not offer the scheduled load: it dropped an
// action, or the p99 of its lag exceeds maxLag. The period's figures are then invalid.
func (s *Summary) CheckGenerator(maxLag time.Duration) error {
	if s.DroppedCount > 0 {
		return fmt.Errorf("the generator dropped %d of %d actions at max_outstanding_actions", s.DroppedCount, s.OfferedCount)
	}
	if lagMs := s.Lag.PercentileMs(99); lagMs > maxLag.Seconds()*1000 {
		return fmt.Errorf("the generator fell behind: lag p99 is %.1f ms, above max_generator_lag=%s", lagMs, maxLag)
	}
	return nil
}
