package admission

import (
	"testing"
	"time"
)

func TestBurstOfManySmallTenantsIsShed(t *testing.T) {
	const burstDuration = 10 * time.Second
	for _, queuesInNetwork := range []bool{false, true} {
		m := newModel(Config{}, 1)
		m.queuesInNetwork = queuesInNetwork
		m.run(5*time.Second, stream{tenantCount: 1000, load: 0.5})
		burst := m.run(burstDuration, stream{tenantCount: 1000, load: 3})[0]
		m.run(2*time.Second, stream{tenantCount: 1000, load: 0.5})
		after := m.run(time.Second, stream{tenantCount: 1000, load: 0.5})[0]
		t.Logf("goodput=%.2f p99=%s abandoned=%d", burst.computeGoodput(burstDuration), burst.computeP99(), burst.abandonedCount)
		if goodput := burst.computeGoodput(burstDuration); goodput < 0.8 || after.refusedCount != 0 {
			t.Errorf("queues_in_network=%t: goodput=%.2f and %d refusals afterwards, expected at least 0.8 and none", queuesInNetwork, goodput, after.refusedCount)
		}
	}
}

func TestManySmallTenantsAreSparedByAnothersBurst(t *testing.T) {
	m := newModel(Config{}, 1)
	quiet := stream{tenantCount: 400, load: 0.6}
	m.run(5*time.Second, quiet)
	stats := m.run(10*time.Second, quiet, stream{tenant: "heavy", load: 5})[0]
	t.Logf("refused %d of %d", stats.refusedCount, stats.offeredCount)
	if stats.refusedCount > stats.offeredCount/100 {
		t.Errorf("%d of %d quiet actions were refused, expected at most 1%%", stats.refusedCount, stats.offeredCount)
	}
}

func TestManySmallTenantsLoseLowPriorityFirst(t *testing.T) {
	m := newModel(Config{}, 1)
	normal, background := stream{tenantCount: 400, load: 0.4}, stream{tenantCount: 400, priority: -1, load: 3}
	m.run(2*time.Second, normal, background)
	stats := m.run(5*time.Second, normal, background)[0]
	t.Logf("refused %d of %d", stats.refusedCount, stats.offeredCount)
	if stats.refusedCount > stats.offeredCount/100 {
		t.Errorf("%d of %d normal actions were refused, expected at most 1%%", stats.refusedCount, stats.offeredCount)
	}
}
