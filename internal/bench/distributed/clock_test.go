package distributed

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

var generatorSkews = []time.Duration{0, 2 * time.Second, -3 * time.Second}

// recordSkewedGenerators runs a recorder for each of generatorSkews. The first reference restarts halfway.
func recordSkewedGenerators(t *testing.T) (results []*Result) {
	t.Helper()
	cluster := sim.Start(t, sim.Options{GatewayCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var tasks sync.WaitGroup
	for index, skew := range generatorSkews {
		host, origin, result := fmt.Sprint("generator", index), time.Now().Add(skew), &Result{Index: index}
		kv := cluster.NewClient(host)
		references := ClockReferences{Addresses: []string{sim.GetAddress("g0"), sim.GetAddress("g1")}, Network: cluster.Network.Host(host)}
		recorder := history.NewRecorder(history.Options{
			Seed: 1, Prefix: "run", KeyCount: 24, ThinkTime: 100 * time.Millisecond, LargeValueBytes: 1 << 10,
			Sharing: &history.Sharing{Index: index, Count: len(generatorSkews), GroupSize: len(generatorSkews), Origin: origin},
		})
		tasks.Go(func() { result.Clocks = references.sampleClocks(ctx, origin) })
		tasks.Go(func() {
			time.Sleep(time.Until(origin))
			recorder.RunClient(ctx, kv, index)
			if err := recorder.Settle(t.Context(), kv); err != nil {
				t.Error(err)
			}
			result.History = recorder.History()
		})
		results = append(results, result)
	}
	time.Sleep(10 * time.Second)
	cluster.Crash("g0")
	cluster.Restart("g0")
	tasks.Wait()
	return results
}

// plantStaleRead adds two writes of the first generator, and a read of the last that starts gap after
// the second write's end and returns the first value.
func plantStaleRead(results []*Result, gap time.Duration) {
	const duration, overwrittenAt = time.Millisecond, 5 * time.Second
	writer, reader := results[0].History, results[len(results)-1].History
	for index, value := range []string{"1", "2"} {
		start := time.Duration(index) * overwrittenAt
		writer.Operations = append(writer.Operations, &history.Operation{
			Start: start, End: start + duration, Result: history.Result{Code: history.CodeOK, Version: uint64(index + 1)},
			Request: &history.Request{Kind: history.KindPut, Partition: "planted", Key: "a0", Value: value, RequestID: "planted-" + value},
		})
	}
	start := overwrittenAt + duration + gap - generatorSkews[len(results)-1]
	reader.Operations = append(reader.Operations, &history.Operation{
		Client: len(results) - 1, Start: start, End: start + duration, Result: history.Result{Code: history.CodeOK, Value: "1", Version: 1},
		Request: &history.Request{Kind: history.KindGet, Partition: "planted", Key: "a0"},
	})
}

func TestSkewOfSecondsCausesNoViolationAndHidesNoStaleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := recordSkewedGenerators(t)
		unaligned := history.Merge([]*history.History{results[0].History, results[1].History, results[2].History})
		if len(history.Check(unaligned).Violations) == 0 {
			t.Fatal("the histories are valid without their clocks, so the skew tests nothing")
		}
		merged, alignment := mergeHistories(results)
		if alignment.Failure != nil || alignment.MaxError > 5*time.Millisecond || (alignment.MaxSkew-5*time.Second).Abs() > 10*time.Millisecond {
			t.Fatalf("alignment=%+v, expected an error of at most 5ms and a skew of 5s", alignment)
		}
		if violations := history.Check(merged).Violations; len(violations) > 0 {
			t.Errorf("violations=%v, expected none", violations)
		}

		plantStaleRead(results, 10*time.Millisecond)
		merged, _ = mergeHistories(results)
		if violations := history.Check(merged).Violations; len(violations) != 1 || !strings.Contains(violations[0].String(), "planted") {
			t.Errorf("violations=%v, expected only the planted stale read", violations)
		}

		results[1].Clocks = nil
		if merged, alignment = mergeHistories(results); alignment.Failure == nil || len(merged.Operations) > 0 {
			t.Errorf("alignment=%+v without the samples of one generator, expected a failure and no history", alignment)
		}
	})
}
