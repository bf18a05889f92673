package workload_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/memtarget"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

func TestPartsShareThePreloadOfSharedKeys(t *testing.T) {
	const partCount = 3
	spec := loadSpec(t, "chat")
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
