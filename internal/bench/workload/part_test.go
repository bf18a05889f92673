package workload_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/memtarget"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

func TestPartsShareThePreloadOfSharedKeys(t *testing.T) {
	checkSharedPreload(t, loadSpec(t, "chat"))
}

func TestPartsShareFlagsUnlessTheyAreUpdated(t *testing.T) {
	spec := loadSpec(t, "chat")
	spec.Flags.Keys, spec.GetMix.Flags, spec.GetMix.Shared = 30, 20, 0
	checkSharedPreload(t, spec)
	spec.Flags.UpdatesPerSecond = 10
	if _, err := workload.NewPart(spec, "run", 1, workload.Part{Count: 2}); err == nil {
		t.Error("NewPart accepted flags.updates_per_second=10 with 2 parts")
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
			part, err := workload.NewPart(spec, "run", 1, workload.Part{Index: index, Count: partCount})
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
