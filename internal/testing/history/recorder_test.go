package history_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

var (
	operationCount = flag.Int64("operation-count", 4000, "the operations that TestRecordedHistoryPasses records")
	clientCount    = flag.Int("client-count", 16, "the concurrent clients of TestRecordedHistoryPasses")
)

// recordHistory runs the workload while the storage nodes lose power in turn.
func recordHistory(t *testing.T) *history.History {
	cluster := sim.Start(t, sim.Options{Seed: 1})
	kv := cluster.NewClient("c0")
	recorder := history.NewRecorder(history.Options{Seed: 1, AccurateClocks: true, ClockSlack: 100 * time.Millisecond, LargeValueBytes: 8 << 10})
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for index := range *clientCount {
		clients.Go(func() { recorder.RunClient(ctx, kv, index) })
	}
	for index := 0; recorder.OperationCount() < *operationCount; index++ {
		time.Sleep(700 * time.Millisecond)
		name := cluster.StorageNames()[index%3]
		recorder.Note("power loss of " + name)
		cluster.CutPower(name)
		time.Sleep(400 * time.Millisecond)
		cluster.Restart(name)
	}
	cancel()
	clients.Wait()
	if err := recorder.Settle(t.Context(), kv); err != nil {
		t.Fatal(err)
	}
	recorded := recorder.History()
	if recorder.AcknowledgedWriteCount() < *operationCount/10 {
		t.Errorf("AcknowledgedWriteCount=%d, expected at least %d", recorder.AcknowledgedWriteCount(), *operationCount/10)
	}
	return recorded
}

// listFeatures names what an operation exercises.
func listFeatures(operation *history.Operation) []string {
	request, result := operation.Request, operation.Result
	features := []string{fmt.Sprintf("%s %s", request.Kind, result.Code)}
	for feature, isPresent := range map[string]bool{
		"Redis increment":           strings.HasSuffix(request.Partition, "/redis") && request.Kind == history.KindIncrement && result.Code == history.CodeOK,
		"gets of a whole partition": request.Key == "c0" && result.Code == history.CodeNotFound,
		"ttl":                       request.TTL != 0 && result.Code == history.CodeOK,
		"if_version":                request.IfVersion != 0 && result.Code == history.CodeOK,
		"second page in reverse":    request.After != "" && request.Reverse && len(result.Items) > 0,
		"applied by ID alone":       request.ByIDAlone && result.Outcome != nil && result.Outcome.Applied,
		"lookup that isn't final":   result.Outcome != nil && !result.Outcome.Final,
	} {
		if isPresent {
			features = append(features, feature)
		}
	}
	return features
}

func TestRecordedHistoryPasses(t *testing.T) {
	var recorded *history.History
	synctest.Test(t, func(t *testing.T) { recorded = recordHistory(t) })
	start := time.Now()
	report := history.Check(recorded)
	t.Logf("checked %d of %d operations in %s", report.CheckedOperations, len(recorded.Operations), time.Since(start))
	if len(report.Violations) > 0 || report.CheckedOperations < *operationCount {
		t.Fatalf("Check returned %v, expected no violation in at least %d operations", report, *operationCount)
	}

	counts := map[string]int{}
	for _, operation := range recorded.Operations {
		for _, feature := range listFeatures(operation) {
			counts[feature]++
		}
	}
	for _, feature := range []string{
		"get ok", "get not_found", "scan ok", "put ok", "put condition_failed", "put outcome_unknown", "put request_fenced",
		"delete ok", "increment ok", "delete_range ok", "atomic ok", "atomic condition_failed", "resolve ok",
		"conflict request_id_conflict", "ttl", "if_version", "second page in reverse", "applied by ID alone", "lookup that isn't final",
		"Redis increment", "gets of a whole partition",
	} {
		if counts[feature] == 0 {
			t.Errorf("no operation has feature=%q; counts=%v", feature, counts)
		}
	}

	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	if err := recorded.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := history.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if reloaded := history.Check(loaded); !reflect.DeepEqual(reloaded, report) || !reflect.DeepEqual(loaded.Notes, recorded.Notes) {
		t.Errorf("the loaded history has report=%v and notes=%v, expected %v and %v", reloaded, loaded.Notes, report, recorded.Notes)
	}
}

func TestSettleFailsWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := sim.Start(t, sim.Options{Seed: 1})
		kv := cluster.NewClient("c0")
		recorder := history.NewRecorder(history.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		recorder.RunClient(ctx, kv, 0)
		cluster.Crash("s0", "s1")
		ctx, cancel = context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := recorder.Settle(ctx, kv); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Settle returned %v, expected context.DeadlineExceeded", err)
		}
		if report := history.Check(recorder.History()); len(report.Violations) == 0 {
			t.Error("Check passed a history that is not settled")
		}
	})
}
