package admission

import (
	"fmt"
	"testing"
	"time"
)

func (s *source) setShape(stageCount, callCount int, timeout time.Duration) *source {
	s.stageCount, s.callCount, s.timeout = stageCount, callCount, timeout
	return s
}

// The burst has far fewer actions than the quiet tenants, so the arrivals hardly rise.
func TestBurstOfFewWideActionsIsShedInTime(t *testing.T) {
	quiet := newSource("", 0.6, 0, 20).editFlow(spreadOverTenants(8)).setShape(1, 25, 150*time.Millisecond)
	burst := newSource("burst", 4, 10, 20).setShape(4, 120, modelTimeout)
	newModel(Config{}, 12).run(quiet, burst)
	expectBetween(t, "quiet success ratio", summarize(10, 20, quiet).successRatio, 1, 1)
	expectBetween(t, "timeout ratio", summarize(10, 20, quiet, burst).timeoutRatio, 0, 0)
	expectBetween(t, "quiet p99 in ms after the first second", summarize(11, 20, quiet).p99Ms, 0, 15)
}

func TestBurstOfCheapActionsGetsTheSpareCapacity(t *testing.T) {
	quiet := newSource("", 0.45, 0, 20).editFlow(spreadOverTenants(8)).setShape(2, 150, modelTimeout)
	burst := newSource("burst", 4, 10, 20).setShape(3, 16, modelTimeout)
	newModel(Config{}, 12).run(quiet, burst)
	expectBetween(t, "goodput", summarize(10, 20, quiet, burst).goodput, 0.85, 1)
}

// A pool can move all of a small tenant's requests to one gateway at any time.
func TestSmallFlowThatAppearsBesideABurstIsSpared(t *testing.T) {
	quiet, burst := newSource("quiet", 0.4, 0, 20), newSource("burst", 5, 10, 20)
	sources := []*source{quiet, burst}
	for index := range 3 {
		sources = append(sources, newSource(fmt.Sprint(index), 0.05, 12+2*index, 20))
	}
	newModel(Config{}, 4).run(sources...)
	expectBetween(t, "success ratio of the small flows", summarize(12, 20, sources[2:]...).successRatio, 1, 1)
}
