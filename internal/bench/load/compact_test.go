package load

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

func TestCompactSummariesAddUpToOneSummary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var expected, merged Summary
	for range 20 {
		var part Summary
		for range 500 {
			outcome := workload.Outcome{Status: target.OK, CallCount: 300}
			if random.IntN(400) == 0 {
				outcome.Status = []target.Status{target.Refused, target.Unknown}[random.IntN(2)]
			}
			latency := time.Duration(random.ExpFloat64() * float64(20*time.Millisecond))
			part.recordAction(outcome, latency/10, latency)
			expected.recordAction(outcome, latency/10, latency)
		}
		merged.AddCompact(new(part.Compact()))
	}
	if merged.OfferedCount != expected.OfferedCount || merged.RefusedCount != expected.RefusedCount || merged.CallCount != expected.CallCount {
		t.Errorf("merged=%+v, expected %+v", merged, expected)
	}
	for _, percentile := range []float64{1, 50, 99, 99.5, 100} {
		if actual, reference := merged.ActionPercentileMs(percentile), expected.ActionPercentileMs(percentile); actual != reference {
			t.Errorf("percentile %v is %v ms, expected %v", percentile, actual, reference)
		}
	}
}
