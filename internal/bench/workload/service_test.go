package workload_test

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/bench/memtarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

// tenantRecorder collects the tenants that an action selects.
type tenantRecorder struct {
	*memtarget.Store
	mutex   sync.Mutex
	tenants map[int]bool
}

func (r *tenantRecorder) NewExecutor() target.Executor { return r }

func (r *tenantRecorder) JoinAction(_ context.Context, clientKey int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tenants[clientKey%400] = true
}

func preloadService(t *testing.T, store target.Target) *workload.Workload {
	spec := loadSpec(t, "service")
	spec.Users, spec.Shared.Keys = 20, 100
	return preloadWorkload(t, spec, store, 1)
}

func TestServiceShape(t *testing.T) {
	const actionCount = 300
	synctest.Test(t, func(t *testing.T) {
		store, counts, isFirstCall := &tenantRecorder{Store: memtarget.New()}, map[string]float64{}, false
		w := preloadService(t, store)
		store.Intercept = func(_ context.Context, calls []target.Call) {
			time.Sleep(time.Millisecond)
			store.mutex.Lock()
			defer store.mutex.Unlock()
			if len(calls) != 1 || (isFirstCall && calls[0].Kind != target.Increment) {
				t.Errorf("a stage has %d calls, starting with a %s; expected single calls after an increment", len(calls), calls[0].Kind)
			}
			isFirstCall = false
			store.Apply(&calls[0])
			counts["calls"]++
			if strings.Contains(calls[0].Partition, "flags") {
				counts["flag reads"]++
			}
		}
		actor, sessions, startedAt := w.NewActor(store), w.NewSessions(rand.New(rand.NewPCG(1, 0))), time.Now()
		for range actionCount {
			store.tenants, isFirstCall = map[int]bool{}, true
			action := sessions.DrawAction()
			if outcome := actor.RunAction(t.Context(), action); outcome.Status != target.OK || !store.tenants[action.Tenant] {
				t.Fatalf("outcome=%+v, tenants=%v; expected success and tenant %d", outcome, store.tenants, action.Tenant)
			}
			counts["tenants"] += float64(len(store.tenants))
		}
		counts["sequential calls"] = float64(time.Since(startedAt) / time.Millisecond)
		for figure, mean := range map[string]float64{"calls": 300, "flag reads": 0.2 * 282, "tenants": 1.2, "sequential calls": 11.5} {
			if actual := counts[figure] / actionCount; math.Abs(actual-mean) > 0.06*mean {
				t.Errorf("%s per action = %.2f, expected %.2f", figure, actual, mean)
			}
		}
		if count, samples := w.Violations(); count > 0 {
			t.Fatal(samples)
		}
	})
}

func TestLostFlagUpdatesAreDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memtarget.New()
		w := preloadService(t, store)
		store.Intercept = func(_ context.Context, calls []target.Call) { calls[0].Result.Status = target.OK }
		framesBefore, stop := store.FrameCount(), w.StartUpdates(t.Context(), store)
		time.Sleep(1050 * time.Millisecond)
		stop()
		if count := store.FrameCount() - framesBefore; count != 10 {
			t.Errorf("%d updates in a second, expected 10", count)
		}
		store.Intercept = nil
		countBefore, _ := w.Violations()
		if err := w.ReadBack(t.Context(), store, workload.SweepOptions{}); err != nil {
			t.Fatal(err)
		}
		if count, _ := w.Violations(); count-countBefore != 10 {
			t.Errorf("the read-back found %d wrong answers, expected 10", count-countBefore)
		}
	})
}

func TestWorkloadOmitsRejectedPartitionsAndFlagReads(t *testing.T) {
	spec, store := loadSpec(t, "service"), memtarget.New()
	spec.Users, spec.Shared.Keys = 20, 100
	accept := func(partition string) bool { return strings.HasSuffix(partition, "7") }
	w, err := workload.NewPart(spec, "test", 1, workload.Part{Count: 1, AcceptPartition: accept})
	if err != nil {
		t.Fatal(err)
	}
	if err := w.Preload(t.Context(), store, workload.SweepOptions{}); err != nil {
		t.Fatal(err)
	}
	store.Intercept = func(_ context.Context, calls []target.Call) {
		if store.Apply(&calls[0]); !accept(calls[0].Partition) || strings.Contains(calls[0].Partition, "flags") {
			t.Errorf("partition=%q, expected one that ends in 7 and holds no flags", calls[0].Partition)
		}
	}
	outcome := w.OmitFlagReads().NewActor(store).RunAction(t.Context(), workload.Action{User: 19, Seed: 1})
	if count, samples := w.Violations(); count > 0 || outcome.CallCount < 200 {
		t.Errorf("outcome=%+v, violations=%v; expected a whole action and none", outcome, samples)
	}
}

func TestOutcomeRecordsTheFirstWrite(t *testing.T) {
	for _, expected := range []struct {
		firstStatus, status                         target.Status
		hasAnswer, hasAppliedWrite, hasUnknownWrite bool
	}{
		{target.Refused, target.Refused, false, false, false},
		{target.Unknown, target.Unknown, false, false, true},
		{target.OK, target.Refused, true, true, false},
	} {
		store := memtarget.New()
		w := preloadService(t, store)
		firstFrame := store.FrameCount() + 1
		store.Intercept = func(_ context.Context, calls []target.Call) {
			calls[0].Result.Status = target.Refused
			if store.FrameCount() == firstFrame {
				if calls[0].Result.Status = expected.firstStatus; expected.firstStatus == target.OK {
					store.Apply(&calls[0])
				}
			}
		}
		outcome := w.NewActor(store).RunAction(t.Context(), workload.Action{Seed: 1})
		if outcome.Status != expected.status || outcome.HasAnswer != expected.hasAnswer || outcome.CallCount > 31 ||
			outcome.HasAppliedWrite != expected.hasAppliedWrite || outcome.HasUnknownWrite != expected.hasUnknownWrite {
			t.Errorf("outcome=%+v, expected %+v and at most one call per goroutine", outcome, expected)
		}
	}
}
