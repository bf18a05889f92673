package distributed

import (
	"sort"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/target"
)

// maxSharedReadCount bounds the versions that all generators together report as read. Each takes about 20 bytes in a result file.
const maxSharedReadCount = 800_000

// SharedWrites describes the puts of shared keys and flags that began in one phase.
type SharedWrites struct {
	AcknowledgedCount, UnsuccessfulCount int64
	// Latency has the acknowledged puts.
	Latency load.Histogram
}

// addSharedWrites takes calls on their generator's own clock.
func (m *Merged) addSharedWrites(calls *check.SharedCalls, phaseBoundaries []time.Duration) {
	for _, write := range calls.Writes {
		phase := sort.Search(len(phaseBoundaries), func(index int) bool { return phaseBoundaries[index] > write.Start }) - 1
		switch {
		case phase < 0 || phase >= len(m.SharedWrites):
		case write.Status == target.OK:
			m.SharedWrites[phase].AcknowledgedCount++
			m.SharedWrites[phase].Latency.RecordDuration(write.End - write.Start)
		default:
			m.SharedWrites[phase].UnsuccessfulCount++
		}
	}
}

// checkSharedCalls converts the results' calls to the reference clock. It does nothing if the history is undecided, since a missing
// generator's writes would appear as wrong answers.
func (m *Merged) checkSharedCalls(results []*Result) {
	if m.HistoryCount < results[0].Run.GeneratorCount || m.Clocks.Failure != nil {
		return
	}
	callsByOwner := make([]*check.SharedCalls, len(results))
	for index, result := range results {
		if callsByOwner[index] = &result.SharedCalls; len(results) > 1 {
			result.SharedCalls.ConvertTimes(func(instant time.Duration) (earliest, latest time.Duration) {
				earliest, latest = m.Clocks.clocks[index].Convert(instant)
				return earliest - m.Clocks.origin, latest - m.Clocks.origin
			})
		}
	}
	m.Shared = check.CompareSharedCalls(callsByOwner)
	m.addWrongAnswers(m.Shared.ViolationCount, m.Shared.Samples)
}
