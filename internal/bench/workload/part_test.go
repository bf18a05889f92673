package workload_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/memtarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

func TestPartsShareThePreloadOfSharedKeys(t *testing.T) {
	checkSharedPreload(t, loadSpec(t, "chat"))
}

func TestPartsShareThePreloadOfFlags(t *testing.T) {
	spec := loadSpec(t, "chat")
	spec.Flags.Keys, spec.GetMix.Flags, spec.GetMix.Shared = 30, 20, 0
	checkSharedPreload(t, spec)
}

// runPartsWithUpdates runs three parts for 2 s of virtual time. Each reads shared keys through a cache of its own, which keeps a row
// for cacheAge unless that part writes it.
func runPartsWithUpdates(t *testing.T, cacheAge time.Duration, maxReadCount int) (verdict check.SharedVerdict) {
	t.Helper()
	const partCount = 3
	spec := loadSpec(t, "chat")
	spec.Users, spec.Shared.Keys, spec.Shared.UpdatesPerSecond, spec.WriteMix.SharedPut = 3, 30, 100, 0.1
	spec.Flags.Keys, spec.Flags.UpdatesPerSecond, spec.GetMix.Flags = 5, 10, 5
	synctest.Test(t, func(t *testing.T) {
		store, origin, calls := memtarget.New(), time.Now(), make([]*check.SharedCalls, partCount)
		var preloads, runs sync.WaitGroup
		preloads.Add(partCount)
		for index := range partCount {
			runs.Go(func() {
				part, err := workload.NewPart(spec, "run", 1, workload.Part{Index: index, Count: partCount, MaxSharedReadCount: maxReadCount})
				if err == nil {
					err = part.Preload(t.Context(), store, workload.SweepOptions{})
				}
				if preloads.Done(); err != nil {
					t.Error(err)
					return
				}
				preloads.Wait()
				cached := newCachedStore(store, cacheAge)
				stop, sessions := part.StartUpdates(t.Context(), cached), part.NewSessions(rand.New(rand.NewPCG(1, uint64(index))))
				for actor := part.NewActor(cached); time.Since(origin) < 2*time.Second; {
					actor.RunAction(t.Context(), sessions.DrawAction())
				}
				stop()
				if count, samples := part.Violations(); count > 0 {
					t.Errorf("part %d has violations by itself: %v", index, samples)
				}
				calls[index] = part.TakeSharedCalls(origin)
			})
		}
		runs.Wait()
		verdict = check.CompareSharedCalls(calls)
	})
	return verdict
}

func newCachedStore(store *memtarget.Store, cacheAge time.Duration) *memtarget.Store {
	type row struct {
		result   target.Result
		filledAt time.Time
	}
	var mutex sync.Mutex
	cached, rows := memtarget.New(), map[string]row{}
	cached.Intercept = func(_ context.Context, calls []target.Call) {
		time.Sleep(2 * time.Millisecond)
		defer time.Sleep(2 * time.Millisecond)
		mutex.Lock()
		defer mutex.Unlock()
		for index := range calls {
			call := &calls[index]
			if hit, exists := rows[call.Partition]; exists && call.Kind == target.Get && time.Since(hit.filledAt) < cacheAge {
				call.Result = hit.result
				continue
			}
			store.Apply(call)
			if delete(rows, call.Partition); call.Kind == target.Get && strings.HasPrefix(call.Partition, "shared/") {
				rows[call.Partition] = row{call.Result, time.Now()}
			}
		}
	}
	return cached
}

func TestStaleCacheIsDetectedAcrossParts(t *testing.T) {
	if verdict := runPartsWithUpdates(t, 0, 10_000); verdict.ViolationCount > 0 || verdict.CheckedReadCount != verdict.ReadCount ||
		verdict.WriteCount < 35+220 || verdict.WriteCount > 35+220+30 {
		t.Errorf("verdict=%+v, expected no violation, every read checked, and 110 updates a second beside the preload and the actions", verdict)
	}
	for _, maxReadCount := range []int{10_000, 40} {
		verdict := runPartsWithUpdates(t, 50*time.Millisecond, maxReadCount)
		if verdict.ViolationCount == 0 || verdict.Samples[0].Rule != check.RuleStale ||
			(verdict.CheckedReadCount < verdict.ReadCount) != (maxReadCount == 40) {
			t.Errorf("max_read_count=%d: verdict=%+v, expected stale reads, and a sample only at the low limit", maxReadCount, verdict)
		}
	}
}

func TestClientsFollowTheDistributionOfTenants(t *testing.T) {
	spec, clientCounts := loadSpec(t, "service"), map[int]int{}
	for _, tenant := range spec.ListClientTenants(10_000, 400) {
		clientCounts[tenant]++
	}
	if len(clientCounts) != 400 || clientCounts[0]/clientCounts[9] != 9 {
		t.Errorf("client_counts=%v, expected 400 tenants, the first with almost 10 times the clients of the tenth", clientCounts)
	}
}

// checkSharedPreload expects lost keys if and only if one part has not preloaded its share.
func checkSharedPreload(t *testing.T, spec workload.Spec) {
	t.Helper()
	const partCount = 3
	spec.Users, spec.Shared.Keys = 6, 30
	for _, preloadedCount := range []int{partCount, partCount - 1} {
		store := memtarget.New()
		var parts []*workload.Workload
		for index := range preloadedCount {
			part, err := workload.NewPart(spec, "run", 1, workload.Part{Index: index, Count: partCount, MaxSharedReadCount: 100})
			if err != nil {
				t.Fatal(err)
			}
			if err := part.Preload(t.Context(), store, workload.SweepOptions{}); err != nil {
				t.Fatal(err)
			}
			parts = append(parts, part)
		}
		for index, part := range parts {
			actor, sessions := part.NewActor(store), part.NewSessions(rand.New(rand.NewPCG(1, uint64(index))))
			for range 20 {
				actor.RunAction(t.Context(), sessions.DrawAction())
			}
			count, samples := part.Violations()
			if lostCount := part.CountViolations(check.RuleLost); count != lostCount || (lostCount > 0) != (preloadedCount < partCount) {
				t.Errorf("with %d of %d parts preloaded, part %d has %d violations: %v", preloadedCount, partCount, index, count, samples)
			}
		}
	}
}
