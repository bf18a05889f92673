package scenario

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/bench/memtarget"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/target"
)

// newTestbed returns a testbed of two-call actions on one server that serves a stage at a time.
func newTestbed(t *testing.T, getServiceTime func() time.Duration, editResult func(*target.Call)) *testbed {
	spec := loadValidSpec(t, writeFile(t, t.TempDir(), "scenario.yaml", `
rate: 20
duration: 20s
workload:
  extends: flat
  action: {stages: 1, write_stages: 1, gets: 1, writes: 1}
  shared: {keys: 50}
`))
	var mutex sync.Mutex
	var busyUntil time.Time
	store := memtarget.New()
	store.Intercept = func(_ context.Context, calls []target.Call) {
		mutex.Lock()
		busyUntil = time.Now().Add(max(time.Until(busyUntil), 0) + getServiceTime())
		delay := time.Until(busyUntil)
		mutex.Unlock()
		time.Sleep(delay)
		for index := range calls {
			store.Apply(&calls[index])
			editResult(&calls[index])
		}
	}
	return &testbed{
		environment:    &environment{Options: Options{Seed: 1, Progress: io.Discard}, spec: spec},
		store:          store,
		listServerPIDs: func() ([]int, error) { return nil, nil },
	}
}

func getConstant(serviceTime time.Duration) func() time.Duration {
	return func() time.Duration { return serviceTime }
}

func keepResult(*target.Call) {}

func encodeReport(t *testing.T, result report.Report) (fields map[string]any) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	if err := report.WriteJSON(path, result); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &fields)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fields
}

func TestSteadyReportsCommonFields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, err := newTestbed(t, getConstant(2*time.Millisecond), keepResult).runExperiment(t.Context(), runSteady)
		if err != nil {
			t.Fatal(err)
		}
		fields := encodeReport(t, result)
		for name, bounds := range map[string][2]float64{
			"wrong_answers": {0, 0}, "calls_per_second": {35, 45}, "action_p50_ms": {2, 2.02}, "action_p99_ms": {2, 4},
			"server_cpu_us_per_call": {0, 0}, "client_requests_per_action": {1, 1},
		} {
			if value, ok := fields[name].(float64); !ok || value < bounds[0] || value > bounds[1] {
				t.Errorf("%s=%v, expected %v", name, fields[name], bounds)
			}
		}
	})
}

func TestFailedActionsGiveNullLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, err := newTestbed(t, getConstant(3*time.Second), keepResult).runExperiment(t.Context(), runSteady)
		if value, exists := encodeReport(t, result)["action_p99_ms"]; err == nil || !exists || value != nil {
			t.Fatalf("action_p99_ms=%v and err=%v, expected null and an error", value, err)
		}
	})
}

func TestWrongAnswerFailsRun(t *testing.T) {
	for name, run := range map[string]experiment{"steady": runSteady, "capacity": runCapacity} {
		synctest.Test(t, func(t *testing.T) {
			result, err := newTestbed(t, getConstant(time.Millisecond), func(call *target.Call) {
				if call.Kind == target.Get && strings.HasSuffix(call.Partition, "/0") {
					call.Result = target.Result{Status: target.NotFound}
				}
			}).runExperiment(t.Context(), run)
			if err == nil || !strings.Contains(err.Error(), "wrong answers") || result.GetCommon().WrongAnswers == 0 {
				t.Fatalf("%s: err=%v, expected wrong answers", name, err)
			}
		})
	}
}

func TestSearchConverges(t *testing.T) {
	search := loadValidSpec(t, "capacity").Search
	for _, limit := range []float64{0.5, 3, 999, 1000, 40_000} {
		rate, err := search.findHighestRate(1000, func(rate float64) (bool, error) { return rate <= limit, nil })
		if isNear := rate <= limit && rate*(1+search.Precision) >= limit; err != nil || (limit < 1 && rate != 0) || (limit >= 1 && !isNear) {
			t.Errorf("limit=%v: rate=%v, err=%v", limit, rate, err)
		}
	}
}

// The server becomes twice as slow when the first confirmation starts, so that one must fail.
func TestCapacityStepsDownUntilConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress strings.Builder
		var mutex sync.Mutex
		serviceTime := 10 * time.Millisecond
		bed := newTestbed(t, func() time.Duration {
			mutex.Lock()
			defer mutex.Unlock()
			return serviceTime
		}, keepResult)
		bed.Progress = writerFunc(func(line []byte) (int, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if strings.HasPrefix(string(line), "confirm") {
				serviceTime = 20 * time.Millisecond
			}
			return progress.Write(line)
		})
		result, err := bed.runExperiment(t.Context(), runCapacity)
		if err != nil {
			t.Fatal(err)
		}
		capacity := result.(*capacityReport)
		last, previous := capacity.Trials[len(capacity.Trials)-1], capacity.Trials[len(capacity.Trials)-2]
		if capacity.Capacity < 20 || capacity.Capacity >= 50 || last.Rate != capacity.Capacity ||
			capacity.DurationSeconds != 20 || capacity.ActionP99Ms > 100 || !previous.IsConfirmation || previous.Failure == "" {
			t.Fatalf("capacity=%v after:\n%s", capacity.Capacity, &progress)
		}
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(content []byte) (int, error) { return f(content) }

func TestCapacityFailsIfNoRatePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, err := newTestbed(t, getConstant(200*time.Millisecond), keepResult).runExperiment(t.Context(), runCapacity)
		if err == nil || result.(*capacityReport).Capacity != 0 {
			t.Fatalf("err=%v, expected no capacity", err)
		}
	})
}

func TestCPUTimeOfExitedProcessIsUnknown(t *testing.T) {
	before, after := cpuTimes{1: 10, 2: 20}, cpuTimes{1: 11.5}
	if partial, whole := after.sumSince(before, []int{1}), after.sumSince(before, []int{1, 2}); partial != 1.5 || !math.IsNaN(whole) {
		t.Fatalf("sums are %v and %v, expected 1.5 and NaN", partial, whole)
	}
}
