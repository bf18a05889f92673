package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/bench/memtarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

// newConfig returns a run of one-call actions. executeStage receives the time since the start.
func newConfig(t *testing.T, schedule Schedule, executeStage func(ctx context.Context, elapsed time.Duration) target.Status) Config {
	spec, err := workload.LoadSpec("flat")
	if err != nil {
		t.Fatal(err)
	}
	spec.Shared.Keys, spec.Action = 10, workload.ActionSpec{Stages: 1, WriteStages: 1, Writes: 1, ScanLimit: 1}
	w, err := workload.New(spec, "test", 1)
	if err != nil {
		t.Fatal(err)
	}
	store, startedAt := memtarget.New(), time.Now()
	store.Intercept = func(ctx context.Context, calls []target.Call) {
		calls[0].Result.Status = executeStage(ctx, time.Since(startedAt))
	}
	return Config{Workload: w, Target: store, Schedule: schedule, Seed: 1, Interval: time.Second, ActionTimeout: 5 * time.Second, MaxOutstanding: 10_000}
}

func runSchedule(t *testing.T, config Config) []*Summary {
	series, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return series
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance*expected) {
		t.Fatalf("%s=%v, expected %v within %v%%", name, actual, expected, 100*tolerance)
	}
}

func answerAtOnce(context.Context, time.Duration) target.Status { return target.OK }

func waitForCancellation(ctx context.Context, _ time.Duration) target.Status {
	<-ctx.Done()
	return target.Unknown
}

func TestArrivalsArePoisson(t *testing.T) {
	offsets := slices.Collect(Schedule{{1000, 20 * time.Second}}.drawArrivals(rand.New(rand.NewPCG(1, 0))))
	longGapCount := 0.0
	for index := 1; index < len(offsets); index++ {
		if offsets[index]-offsets[index-1] > time.Millisecond {
			longGapCount++
		}
	}
	requireNear(t, "arrival count", float64(len(offsets)), 20_000, 0.02)
	requireNear(t, "fraction of gaps above the mean", longGapCount/float64(len(offsets)), 1/math.E, 0.03)
}

func TestSeriesFollowsSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := Schedule{{500, time.Second}, {0, 2 * time.Second}, {2000, 1500 * time.Millisecond}}
		series := runSchedule(t, newConfig(t, schedule, answerAtOnce))
		expectedRates := []float64{500, 0, 0, 2000, 2000}
		if len(series) != len(expectedRates) || MergeSummaries(series).Duration != schedule.TotalDuration() {
			t.Fatalf("%d intervals over %s", len(series), MergeSummaries(series).Duration)
		}
		for index, expected := range expectedRates {
			requireNear(t, "rate", series[index].PerSecond(series[index].SucceededCount), expected, 0.12)
		}
	})
}

func TestStallDelaysNoArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		series := runSchedule(t, newConfig(t, Schedule{{1000, 3 * time.Second}}, func(_ context.Context, elapsed time.Duration) target.Status {
			if elapsed >= time.Second {
				time.Sleep(2*time.Second - elapsed)
			}
			return target.OK
		}))
		requireNear(t, "arrivals during the stall", float64(series[1].OfferedCount), 1000, 0.1)
		requireNear(t, "p50 during the stall", series[1].ActionPercentileMs(50), 500, 0.1)
		if after := series[2].ActionPercentileMs(100); after != 0 {
			t.Fatalf("maximum latency after the stall is %v ms, expected 0", after)
		}
	})
}

func TestUnsuccessfulActionsAreInfinitelySlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stageCount atomic.Int64
		total := MergeSummaries(runSchedule(t, newConfig(t, Schedule{{1000, 2 * time.Second}}, func(context.Context, time.Duration) target.Status {
			switch stageCount.Add(1) % 100 {
			case 0:
				time.Sleep(3 * time.Millisecond)
				return target.Refused
			case 1:
				time.Sleep(6 * time.Second) // An answer after ActionTimeout.
			default:
				time.Sleep(10 * time.Millisecond)
			}
			return target.OK
		})))
		requireNear(t, "p97", total.ActionPercentileMs(97), 10, 0.01)
		requireNear(t, "refusal p99", total.RefusalLatency.PercentileMs(99), 3, 0.01)
		requireNear(t, "refused", float64(total.RefusedCount), 20, 0.1)
		requireNear(t, "failed", float64(total.FailedCount), 20, 0.1)
		if p99 := total.ActionPercentileMs(99); !math.IsInf(p99, 1) || total.CallCount != total.SucceededCount {
			t.Fatalf("p99=%v, expected +Inf; %d calls in %d successful actions", p99, total.CallCount, total.SucceededCount)
		}
	})
}

func TestOutstandingActionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t, Schedule{{1000, time.Second}}, waitForCancellation)
		config.MaxOutstanding = 50
		total := MergeSummaries(runSchedule(t, config))
		if total.FailedCount != 50 || total.DroppedCount != total.OfferedCount-50 || total.CheckGenerator(time.Hour) == nil {
			t.Fatalf("summary=%+v, expected 50 started actions and an invalid run", total)
		}
	})
}

func TestGeneratorLagInvalidatesRun(t *testing.T) {
	summary := &Summary{}
	for range 100 {
		summary.recordAction(workload.Outcome{Status: target.OK}, time.Millisecond, time.Second)
	}
	if err := summary.CheckGenerator(10 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		summary.recordAction(workload.Outcome{Status: target.OK}, 50*time.Millisecond, time.Second)
	}
	if err := summary.CheckGenerator(10 * time.Millisecond); err == nil || !strings.Contains(err.Error(), "fell behind") {
		t.Fatalf("err=%v, expected a generator that fell behind", err)
	}
}

func TestOnIntervalStopsArrivals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t, Schedule{{100, time.Hour}}, answerAtOnce)
		config.OnInterval = func(interval *Summary) bool { return interval.Start < 2*time.Second }
		if series := runSchedule(t, config); len(series) < 3 || len(series) > 4 {
			t.Fatalf("%d intervals, expected 3 and at most one in progress", len(series))
		}
	})
}

func TestCancellationEndsRunAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, err := Run(ctx, newConfig(t, Schedule{{100, time.Hour}}, waitForCancellation))
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(startedAt) != 1500*time.Millisecond {
			t.Fatalf("err=%v after %s", err, time.Since(startedAt))
		}
	})
}

func TestRetriesCountAsActionsAndEndWithTheSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t, Schedule{{1000, 3 * time.Second}}, func(_ context.Context, elapsed time.Duration) target.Status {
			if elapsed < time.Second {
				return target.OK
			}
			return target.Refused
		})
		config.Retry = RetryPolicy{Count: 2, Backoff: 100 * time.Millisecond}
		startedAt := time.Now()
		series := runSchedule(t, config)
		requireNear(t, "attempts of successful actions", float64(series[0].OfferedCount), 1000, 0.1)
		requireNear(t, "attempts of refused actions", float64(series[1].RefusedCount), 3000, 0.1)
		requireNear(t, "seconds", time.Since(startedAt).Seconds(), 3, 0)
	})
}
