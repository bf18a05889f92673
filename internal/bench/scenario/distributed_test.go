package scenario

import (
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/distributed"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/testing/history"
)

// writeSyntheticResults returns the files of two generators of the distributed scenario. Actions take
// 10 ms, but 500 ms from the start of the burst at 30 s until 57 s. From 52 s to 57 s the second
// generator triples the concurrency of one of two gateways.
func writeSyntheticResults(t *testing.T, change func(*distributed.Result)) (paths []string) {
	t.Helper()
	parameters, err := yaml.Marshal(loadValidSpec(t, "distributed"))
	if err != nil {
		t.Fatal(err)
	}
	for index := range 2 {
		result := &distributed.Result{
			Run: distributed.Run{Parameters: string(parameters), GeneratorCount: 2, StartUnixMs: 1_000_000}, Index: index,
			WindowCallMs: map[string][]uint64{},
		}
		for second := range 110 {
			latencyUs := uint32(10_000)
			if second >= 30 && second < 57 {
				latencyUs = 500_000
			}
			result.Series = append(result.Series, load.CompactSummary{SucceededCount: 500, Latency: load.CompactHistogram{latencyUs, 500}})
		}
		for window := range 21 {
			callMs, address := uint64(1000), "gateway-"+strconv.Itoa(index)
			if index == 1 && window == 10 {
				callMs = 3000
			}
			result.WindowFrameCounts, result.WindowCallMs[address] = append(result.WindowFrameCounts, 1000), append(result.WindowCallMs[address], callMs)
		}
		change(result)
		paths = append(paths, filepath.Join(t.TempDir(), "result"))
		if err := result.WriteFile(paths[index]); err != nil {
			t.Fatal(err)
		}
	}
	return paths
}

func TestMergeComputesTheFiguresOfEachEvent(t *testing.T) {
	paths := writeSyntheticResults(t, func(result *distributed.Result) { result.Series[100].FailedCount = 50 })
	late := ObservedEvent{EventSpec: EventSpec{Name: "late"}, Time: time.UnixMilli(1_100_500)}
	result, err := mergeResults(paths, MergeOptions{Events: []ObservedEvent{late}})
	if result == nil || err == nil || !strings.Contains(err.Error(), "the history is empty") {
		t.Fatalf("err=%v, expected a report and an undecided history", err)
	}
	if burst := result.Events[0]; burst.RecoverySeconds != 7 || burst.MaxConcurrencyRatio.String() != "1.50" || burst.FailedActions != 0 {
		t.Errorf("burst=%+v, expected recovery after 7 s, a concurrency ratio of 1.5 and no failed action", burst)
	}
	if event := result.Events[1]; event.StartSeconds != 100.5 || event.FailedActions != 100 || !math.IsInf(float64(event.RecoverySeconds), 1) {
		t.Errorf("event=%+v, expected a start at 100.5 s, 100 failed actions and no recovery", event)
	}
	if result.Capacity != 200 || result.UnsuccessfulActions != 100 || !result.Valid {
		t.Errorf("capacity=%v, unsuccessful_actions=%d, valid=%v, expected 200, 100 and true", result.Capacity, result.UnsuccessfulActions, result.Valid)
	}
}

func TestMergeComparesSharedKeysOnTheReferenceClock(t *testing.T) {
	const millisecond = time.Millisecond
	// The second generator's clock is 1 s behind. The put of version 2 ends at 15,010 ms of the first one's.
	for readStart, expectedCount := range map[time.Duration]int64{14_005 * millisecond: 0, 14_020 * millisecond: 1} {
		result, err := mergeResults(writeSyntheticResults(t, func(result *distributed.Result) {
			offset := time.Duration(result.Index) * time.Second
			result.History = &history.History{IsSettled: true}
			result.Clocks = distributed.ClockSamples{1: {{SentAt: 15*time.Second - offset, ReceivedAt: 15_001*millisecond - offset, Reference: time.Hour}}}
			if result.Index == 1 {
				result.SharedCalls.Reads = []check.SharedRead{{Sequence: 1, Count: 1, Version: 1, LastStart: readStart, FirstEnd: readStart + millisecond}}
				return
			}
			result.SharedCalls.Writes = []check.SharedWrite{
				{Sequence: 1, Status: target.OK, Version: 1, Start: -time.Second, End: -time.Second},
				{Sequence: 2, Status: target.OK, Version: 2, Start: 15 * time.Second, End: 15_010 * millisecond},
			}
		}), MergeOptions{})
		if result.WrongAnswers != expectedCount || strings.Contains(err.Error(), "stale") != (expectedCount > 0) {
			t.Errorf("read_start=%s: wrong_answers=%d, err=%v, expected %d", readStart, result.WrongAnswers, err, expectedCount)
		}
		if writes := result.Phases[1].SharedWrites; math.Round(float64(writes.P99Ms)) != 10 {
			t.Errorf("shared_writes=%+v, expected a p99 of 10 ms in the baseline", writes)
		}
	}
}

func TestMergeRefusesInconsistentResults(t *testing.T) {
	for expected, change := range map[string]func(*distributed.Result){
		"two results have index=0":      func(result *distributed.Result) { result.Index = 0 },
		"has seed=1":                    func(result *distributed.Result) { result.Run.Seed = uint64(result.Index) },
		"different scenario parameters": func(result *distributed.Result) { result.Run.Parameters += "#" + strconv.Itoa(result.Index) },
		"no result, among them [2]":     func(result *distributed.Result) { result.Run.GeneratorCount = 3 },
		"the first with: disk is full":  func(result *distributed.Result) { result.Error = "disk is full" },
		"only 1 of 2 generators have a history": func(result *distributed.Result) {
			if result.Error = "killed"; result.Index == 0 {
				result.History = &history.History{IsSettled: true}
			}
		},
		"generator 0 has 111 intervals,": func(result *distributed.Result) { result.Series = append(result.Series, load.CompactSummary{}) },
	} {
		result, err := mergeResults(writeSyntheticResults(t, change), MergeOptions{})
		if err == nil || !strings.Contains(err.Error(), expected) || (result != nil && result.Valid) {
			t.Errorf("err=%v, expected %q and no valid report", err, expected)
		}
	}
}
