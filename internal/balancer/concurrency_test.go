package balancer

import (
	"testing"
	"time"
)

// runFleet gives each meter its concurrency for duration, and returns the time at the end.
func runFleet(meters []ConcurrencyMeter, now time.Time, duration time.Duration, getConcurrency func(index int) float64) time.Time {
	for range duration / ConcurrencyReportInterval {
		now = now.Add(ConcurrencyReportInterval)
		var sum float64
		for index := range meters {
			meters[index].RecordCompletion(1, time.Duration(getConcurrency(index)*float64(ConcurrencyReportInterval)))
			sum += meters[index].SampleConcurrency(now)
		}
		for index := range meters {
			meters[index].ObserveFleetMean(now, sum/float64(len(meters)))
		}
	}
	return now
}

func TestCallsThatWaitedForPauseLeaveShortTrace(t *testing.T) {
	meters, getConcurrency := make([]ConcurrencyMeter, 60), func(int) float64 { return 0.2 }
	now := runFleet(meters, time.Now(), 3*time.Second, getConcurrency)
	meters[0].RecordCompletion(100, 4*time.Second)
	now = runFleet(meters, now, time.Second, getConcurrency)
	expectBetween(t, "ratio 1 s after the pause", meters[0].GetComparison(now).Ratio, 1, 1.5)
}

func TestOnlyLoadedGatewayKeepsItsRatio(t *testing.T) {
	meters := make([]ConcurrencyMeter, 60)
	now := runFleet(meters, time.Now(), time.Minute, func(index int) float64 { return float64(1000 * (1 - min(index, 1))) })
	expectBetween(t, "ratio of the only loaded gateway", meters[0].GetComparison(now).Ratio, 59, 61)
	now = runFleet(meters, now, time.Second, func(int) float64 { return 1000 })
	expectBetween(t, "concurrency 1 s after all got load", meters[1].SampleConcurrency(now), 800, 1000)
}
