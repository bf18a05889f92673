package admission

import (
	"fmt"
	"testing"
	"time"
)

var halfLoad = stream{load: 0.5}

func TestBurstKeepsGoodputAndRecovers(t *testing.T) {
	t.Parallel()
	for seed, load := range []float64{1.2, 2, 5, 10} {
		t.Run(fmt.Sprintf("load=%v", load), func(t *testing.T) {
			t.Parallel()
			const burstDuration = 10 * time.Second
			m := newModel(Config{}, uint64(seed))
			baseline := m.run(5*time.Second, halfLoad)[0]
			burst := m.run(burstDuration, stream{load: load})[0]
			m.run(500*time.Millisecond, halfLoad)
			after := m.run(5*time.Second, halfLoad)[0]
			goodput := burst.computeGoodput(burstDuration)
			t.Logf("goodput=%.3f abandoned=%d p99: baseline=%s burst=%s after=%s",
				goodput, burst.abandonedCount, baseline.computeP99(), burst.computeP99(), after.computeP99())
			if goodput < 0.9 {
				t.Errorf("goodput=%.3f, expected at least 0.9", goodput)
			}
			if refusedCount := baseline.refusedCount + after.refusedCount; refusedCount > 0 {
				t.Errorf("%d refusals at half load", refusedCount)
			}
			if after.computeP99() > baseline.computeP99()*3/2 {
				t.Errorf("p99=%s after the burst, baseline=%s", after.computeP99(), baseline.computeP99())
			}
		})
	}
}

// Writes cost more than their tickets say, so the admitted usage can be the same as before the burst.
func TestBurstOfExpensiveCallsIsHeldAtTheTarget(t *testing.T) {
	t.Parallel()
	for _, queuesForWorker := range []bool{false, true} {
		m, burst := newModel(Config{EntryDelay: 20 * time.Millisecond}, 1), stream{load: 3, extraCost: stageCost}
		m.queuesForWorker = queuesForWorker
		m.run(8*time.Second, halfLoad)
		m.run(2*time.Second, burst)
		stats := m.run(5*time.Second, burst)[0]
		if p99, goodput := stats.computeP99(), stats.computeGoodput(5*time.Second); p99 > 50*time.Millisecond || goodput < 0.4 {
			t.Errorf("queuesForWorker=%v: p99=%s goodput=%.2f, expected at most 50ms and at least 0.4", queuesForWorker, p99, goodput)
		}
	}
}

func TestActionDelayAppliesOnlyWhileNoFlowIsSpared(t *testing.T) {
	t.Parallel()
	measureP99 := func(actionDelay time.Duration, streams ...stream) time.Duration {
		m := newModel(Config{TargetDelay: 500 * time.Microsecond, ActionDelay: actionDelay}, 1)
		m.run(2*time.Second, streams...)
		return m.run(4*time.Second, streams...)[0].computeP99()
	}
	const actionDelay = stageCount * 4 * time.Millisecond
	bursting, quiet := stream{tenant: "bursting", load: 4}, stream{tenant: "quiet", load: 0.15}
	if relaxed, strict := measureP99(actionDelay, bursting), measureP99(0, bursting); relaxed < actionDelay || relaxed < strict*3/2 {
		t.Errorf("one tenant: p99=%s, expected at least %s and well above %s", relaxed, actionDelay, strict)
	}
	streams := []stream{quiet, {tenant: "quiet-2", load: 0.15}, bursting}
	if relaxed, strict := measureP99(actionDelay, streams...), measureP99(0, streams...); relaxed > strict*5/4 {
		t.Errorf("quiet tenant: p99=%s, expected about %s", relaxed, strict)
	}
}

// The control arm: it shows that the model collapses without the controller.
func TestBurstCollapsesWhenDisabled(t *testing.T) {
	t.Parallel()
	burst := newModel(Config{Disabled: true}, 1).run(10*time.Second, stream{load: 5})[0]
	if goodput := burst.computeGoodput(10 * time.Second); goodput > 0.1 || burst.refusedCount > 0 {
		t.Fatalf("goodput=%.3f with %d refusals, expected a collapse and none", goodput, burst.refusedCount)
	}
}

func TestSustainedOverloadDoesNotDrift(t *testing.T) {
	t.Parallel()
	const period = 20 * time.Second
	m, overload := newModel(Config{}, 1), stream{load: 3}
	m.run(2*time.Second, overload)
	early := m.run(period, overload)[0]
	m.run(20*time.Second, overload)
	late := m.run(period, overload)[0]
	t.Logf("p99: early=%s late=%s; goodput=%.3f abandoned=%d", early.computeP99(), late.computeP99(), late.computeGoodput(period), late.abandonedCount)
	if late.computeP99() > early.computeP99()*3/2 || late.computeGoodput(period) < 0.9 {
		t.Errorf("p99 went from %s to %s, goodput=%.3f", early.computeP99(), late.computeP99(), late.computeGoodput(period))
	}
	if late.abandonedCount > late.refusedCount/100 {
		t.Errorf("%d of %d refusals hit an action in progress", late.abandonedCount, late.refusedCount)
	}
}

func TestStallAtModestLoadCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(4) {
			m, modestLoad := newModel(Config{}, seed), stream{load: 0.3}
			m.run(time.Second+time.Duration(seed)*13*time.Millisecond, modestLoad)
			m.pausedUntil = m.now.Add(stall)
			if stats := m.run(2*time.Second, modestLoad)[0]; stats.refusedCount > 0 {
				t.Errorf("stall=%s seed=%d: %d refusals", stall, seed, stats.refusedCount)
			}
		}
	}
}

func TestSlowUnsaturatedStoreCausesNoRefusal(t *testing.T) {
	t.Parallel()
	m := newModel(Config{}, 1)
	m.run(2*time.Second, halfLoad)
	m.extraLatency = 900 * time.Millisecond
	if stats := m.run(10*time.Second, halfLoad)[0]; stats.refusedCount > 0 {
		t.Fatalf("%d refusals", stats.refusedCount)
	}
}

func TestBurstingTenantIsShedFirst(t *testing.T) {
	t.Parallel()
	streams := []stream{{tenant: "bursting", priority: 3, load: 5}}
	for index := range 20 {
		streams = append(streams, stream{tenant: fmt.Sprint("quiet-", index), load: 0.02})
	}
	m := newModel(Config{}, 1)
	m.run(time.Second, streams[1:]...)
	offeredCount, refusedCount := 0, 0
	for _, stats := range m.run(20*time.Second, streams...)[1:] {
		offeredCount += stats.offeredCount
		refusedCount += stats.refusedCount
	}
	t.Logf("quiet tenants: %d of %d actions refused", refusedCount, offeredCount)
	if refusedCount > offeredCount/1000 {
		t.Errorf("%d of the quiet tenants' %d actions were refused", refusedCount, offeredCount)
	}
}

func TestTenantsShareCapacityByWeight(t *testing.T) {
	t.Parallel()
	m := newModel(Config{}, 1)
	m.controller.SetTenantWeights(map[string]uint32{"heavy": 3})
	stats := m.run(20*time.Second, stream{tenant: "heavy", load: 2}, stream{tenant: "light", load: 6})
	if ratio := float64(len(stats[0].latencies)) / float64(len(stats[1].latencies)); ratio < 2.5 || ratio > 3.5 {
		t.Fatalf("goodput ratio=%.2f, expected about 3", ratio)
	}
}

func TestLowPriorityIsShedFirst(t *testing.T) {
	t.Parallel()
	m, streams := newModel(Config{}, 1), []stream{{priority: 1, load: 0.4}, {priority: -100, load: 4}}
	m.run(2*time.Second, streams...)
	stats := m.run(10*time.Second, streams...)
	if stats[0].refusedCount > stats[0].offeredCount/100 || stats[1].computeGoodput(10*time.Second) < 0.45 {
		t.Fatalf("high priority: %d of %d refused; low priority: goodput=%.2f",
			stats[0].refusedCount, stats[0].offeredCount, stats[1].computeGoodput(10*time.Second))
	}
}

func TestInProgressFlagDoesNotBypassShedding(t *testing.T) {
	t.Parallel()
	m, overload := newModel(Config{}, 1), stream{load: 5, alwaysInProgress: true}
	m.run(3*time.Second, overload)
	stats := m.run(10*time.Second, overload)[0]
	t.Logf("goodput=%.3f p99=%s", stats.computeGoodput(10*time.Second), stats.computeP99())
	if goodput := stats.computeGoodput(10 * time.Second); goodput < 0.7 {
		t.Fatalf("goodput=%.3f, expected at least 0.7", goodput)
	}
}

func TestHotPartitionSparesItsTenant(t *testing.T) {
	t.Parallel()
	m := newModel(Config{}, 1)
	m.run(2*time.Second, halfLoad)
	stats := m.run(10*time.Second, halfLoad, stream{load: 5, partition: 42})
	if goodput := stats[1].computeGoodput(10 * time.Second); stats[0].refusedCount > stats[0].offeredCount/1000 || goodput < 0.25 {
		t.Fatalf("other partitions: %d of %d refused; hot partition: goodput=%.2f", stats[0].refusedCount, stats[0].offeredCount, goodput)
	}
}

func TestSheddingEndsWhenTheUsualDelayExceedsTheTarget(t *testing.T) {
	t.Parallel()
	m := newModel(Config{}, 1)
	m.extraDelay = m.controller.Config().TargetDelay * 3 / 2
	m.run(5*time.Second, halfLoad)
	burst := m.run(5*time.Second, stream{load: 5})[0]
	m.run(2*time.Second, halfLoad)
	if after := m.run(5*time.Second, halfLoad)[0]; burst.refusedCount == 0 || after.refusedCount > 0 {
		t.Fatalf("%d refusals during the burst and %d after it, expected some and none", burst.refusedCount, after.refusedCount)
	}
}
