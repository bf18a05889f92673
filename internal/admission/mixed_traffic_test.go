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

// The callers wait for their answers, so the arrivals return to the throughput as soon as all of them have started.
func TestBurstOfCallersThatWaitIsShedInTime(t *testing.T) {
	quiet := newSource("", 0.67, 0, 18).editFlow(spreadOverTenants(16)).setShape(15, 5, 750*time.Millisecond)
	burst := newSource("", 5, 8, 18).editFlow(spreadOverTenants(16)).setShape(2, 82, 1500*time.Millisecond)
	burst.maxOutstandingCount = 350
	newModel(Config{}, 8).run(quiet, burst)
	expectBetween(t, "timeout ratio", summarize(8, 18, quiet, burst).timeoutRatio, 0, 0.001)
}

func TestTargetFollowsShortTimeouts(t *testing.T) {
	quiet := newSource("", 0.7, 0, 18).editFlow(spreadOverTenants(16)).setShape(1, 500, 150*time.Millisecond)
	burst := newSource("", 7, 8, 18).editFlow(spreadOverTenants(16)).setShape(8, 12, 200*time.Millisecond)
	newModel(Config{}, 48).run(quiet, burst)
	expectBetween(t, "timeout ratio after the first second", summarize(9, 18, quiet, burst).timeoutRatio, 0, 0.02)
}
