package load

import (
	"cmp"
	"errors"
)

// CompactSummary is a Summary in a form for files. Adding it to another Summary loses no precision.
type CompactSummary struct {
	SucceededCount, RefusedCount, FailedCount, DroppedCount, CallCount                int64
	MidwayCount, BrokenCount, UnknownWriteCount, HintedRefusalCount, LateRefusalCount int64
	Latency, RefusalLatency, Lag                                                      CompactHistogram
	FirstError                                                                        string
}

// CompactHistogram has, for each bucket with samples, the distance in microseconds from the previous
// such bucket, and then the number of samples.
type CompactHistogram []uint32

// Compact returns s without its period.
func (s *Summary) Compact() CompactSummary {
	compact := CompactSummary{
		SucceededCount: s.SucceededCount, RefusedCount: s.RefusedCount, FailedCount: s.FailedCount,
		DroppedCount: s.DroppedCount, CallCount: s.CallCount,
		MidwayCount: s.MidwayCount, BrokenCount: s.BrokenCount, UnknownWriteCount: s.UnknownWriteCount,
		HintedRefusalCount: s.HintedRefusalCount, LateRefusalCount: s.LateRefusalCount,
		Latency: s.Latency.compactBuckets(), RefusalLatency: s.RefusalLatency.compactBuckets(), Lag: s.Lag.compactBuckets(),
	}
	if s.FirstError != nil {
		compact.FirstError = s.FirstError.Error()
	}
	return compact
}

// AddCompact adds the actions of another generator in the same period.
func (s *Summary) AddCompact(other *CompactSummary) {
	s.OfferedCount += other.SucceededCount + other.RefusedCount + other.FailedCount + other.DroppedCount
	s.SucceededCount += other.SucceededCount
	s.RefusedCount += other.RefusedCount
	s.FailedCount += other.FailedCount
	s.DroppedCount += other.DroppedCount
	s.MidwayCount += other.MidwayCount
	s.BrokenCount += other.BrokenCount
	s.UnknownWriteCount += other.UnknownWriteCount
	s.HintedRefusalCount += other.HintedRefusalCount
	s.LateRefusalCount += other.LateRefusalCount
	s.CallCount += other.CallCount
	s.Latency.addCompact(other.Latency)
	s.RefusalLatency.addCompact(other.RefusalLatency)
	s.Lag.addCompact(other.Lag)
	if other.FirstError != "" {
		s.FirstError = cmp.Or(s.FirstError, errors.New(other.FirstError))
	}
}

func (h *Histogram) compactBuckets() (compact CompactHistogram) {
	if h.microseconds == nil {
		return nil
	}
	var previous int64
	for _, bucket := range h.microseconds.Distribution() {
		if bucket.Count > 0 {
			compact, previous = append(compact, uint32(bucket.From-previous), uint32(bucket.Count)), bucket.From
		}
	}
	return compact
}

func (h *Histogram) addCompact(compact CompactHistogram) {
	var microseconds int64
	for ; len(compact) >= 2; compact = compact[2:] {
		microseconds = min(microseconds+int64(compact[0]), maxRecordedLatency.Microseconds())
		// RecordValues fails only outside the clamped range.
		_ = h.allocateBuckets().RecordValues(microseconds, int64(compact[1]))
	}
}
