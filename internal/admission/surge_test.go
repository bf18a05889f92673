package admission

import (
	"testing"
	"time"
)

var quietStreams = []stream{{tenant: "quiet-0", load: 0.3}, {tenant: "quiet-1", load: 0.3}}

func newBusyModel(utilization float64) *model {
	m := newModel(Config{}, 1)
	m.controller.ObserveUtilization(utilization)
	m.run(10*time.Second, quietStreams...)
	return m
}

func TestSurgeIsShedBeforeItDelaysOtherTenants(t *testing.T) {
	t.Parallel()
	measureOnset := func(utilization float64) *streamStats {
		return newBusyModel(utilization).run(time.Second, append([]stream{{tenant: "bursting", load: 5}}, quietStreams...)...)[1]
	}
	detected, undetected := measureOnset(0.6), measureOnset(0)
	t.Logf("quiet p99 in the first second: %s with surge detection, %s without", detected.computeP99(), undetected.computeP99())
	if detected.refusedCount > 0 || detected.computeP99() > undetected.computeP99()*2/3 {
		t.Errorf("refused_count=%d and p99=%s, expected 0 and under two thirds of %s", detected.refusedCount, detected.computeP99(), undetected.computeP99())
	}
}

func TestSurgeOfAllTenantsIsShedBeforeAQueueStands(t *testing.T) {
	t.Parallel()
	measureOnset := func(utilization float64) *streamStats {
		return newBusyModel(utilization).run(time.Second, stream{tenant: "quiet-0", load: 5}, stream{tenant: "quiet-1", load: 5})[0]
	}
	detected, undetected := measureOnset(0.6), measureOnset(0)
	t.Logf("p99 in the first second: %s with surge detection, %s without", detected.computeP99(), undetected.computeP99())
	if detected.computeP99() > undetected.computeP99()*4/5 {
		t.Errorf("p99=%s, expected under four fifths of %s", detected.computeP99(), undetected.computeP99())
	}
}

// The starts that a pause upstream delays arrive at 10 times the usual rate.
func TestDelayedStartsAreNoSurge(t *testing.T) {
	const usualRate, pause = 600, 700 * time.Millisecond
	catchUp := func(starts startRate) (level float64) {
		for range pause / 10 / windowLength {
			starts.windowCount = int(10 * usualRate * windowLength.Seconds())
			starts.closeWindow(windowLength, true)
			level = max(level, computeCommonSurgeLevel(starts, 0.6))
		}
		return level
	}
	steady := startRate{recent: usualRate, usual: usualRate, steadyFraction: 1}
	paused := steady
	for range pause / windowLength {
		paused.closeWindow(windowLength, true)
	}
	if afterPause, withoutPause := catchUp(paused), catchUp(steady); afterPause > 0 || withoutPause <= 0 {
		t.Errorf("level=%v after a pause and %v without one, expected 0 and above 0", afterPause, withoutPause)
	}
}

// A follower is busy with replication. It then gains leaderships, and its first requests.
func TestFirstTrafficIsNoSurge(t *testing.T) {
	t.Parallel()
	for _, earlierLoad := range []float64{0, 0.01} {
		m := newModel(Config{MinQueuedCalls: 1, EntryDelay: 20 * time.Millisecond}, 1)
		m.controller.ObserveUtilization(0.5)
		m.extraDelay = 2 * m.controller.Config().TargetDelay
		m.run(5*time.Second, stream{load: earlierLoad})
		if m.run(3*time.Second, stream{load: 0.7}); !m.controller.LastSheddingAt().IsZero() {
			t.Errorf("earlier_load=%v: the server shed at 70%% of its capacity", earlierLoad)
		}
	}
}

func TestSurgeOfOneFlowNeedsSteadyOthers(t *testing.T) {
	for name, test := range map[string]struct {
		own, total  startRate
		utilization float64
		expected    bool
	}{
		"new tenant":        {startRate{recent: 4000}, startRate{recent: 4600, usual: 600}, 0.6, true},
		"fits the capacity": {startRate{recent: 1500}, startRate{recent: 2100, usual: 600}, 0.4, false},
		"all flows rise":    {startRate{recent: 4000, usual: 300}, startRate{recent: 8000, usual: 600}, 0.6, false},
		"the only tenant":   {startRate{recent: 4000, usual: 600}, startRate{recent: 4000, usual: 600}, 0.6, false},
		"idle server":       {startRate{recent: 4000}, startRate{recent: 4001, usual: 1}, 0.05, false},
		"a few actions":     {startRate{recent: 400}, startRate{recent: 460, usual: 60}, 0.6, false},
	} {
		if level := computeSurgeLevel(test.own, test.total, test.utilization); level > 0 != test.expected {
			t.Errorf("%s: level=%v, expected is_surge=%v", name, level, test.expected)
		}
	}
}

func TestMarginLeavesRefusalsToThePreviousHop(t *testing.T) {
	const margin, actionCount = 0.7, 2000
	c := New(Config{Margin: margin})
	c.tenants.getOrCreate("", modelEpoch).getFlow(0).level, c.detector.windowStart = 2*margin, modelEpoch
	reportedCount, refusedCount := 0, 0
	for actionID := range uint64(actionCount) {
		ticket := Ticket{ActionID: actionID + 1, Calls: 1}
		decision := c.Admit(modelEpoch, ticket)
		isReported := decision.Shedding.Refuses(&ticket)
		if isReported {
			reportedCount++
		}
		if !decision.Admitted {
			refusedCount++
		}
		if !decision.Admitted && !isReported {
			t.Fatalf("action_id=%d is refused although the reported level admits it", ticket.ActionID)
		}
	}
	// The levels exclude 75% and 50%.
	if reportedCount < actionCount*7/10 || refusedCount < actionCount*4/10 || refusedCount > actionCount*6/10 {
		t.Fatalf("reported_count=%d and refused_count=%d of %d", reportedCount, refusedCount, actionCount)
	}
}
