package admission

import (
	"testing"
	"time"
)

func TestQueueInNetworkIsShed(t *testing.T) {
	const burstDuration = time.Minute
	m := newModel(Config{}, 1)
	m.queuesInNetwork, m.roundTrip = true, time.Millisecond
	m.run(5*time.Second, stream{load: 0.5})
	burst := m.run(burstDuration, stream{load: 5})[0]
	m.run(2*time.Second, stream{load: 0.5})
	after := m.run(2*time.Second, stream{load: 0.5})[0]
	t.Logf("goodput=%.2f p99=%s", burst.computeGoodput(burstDuration), burst.computeP99())
	if goodput := burst.computeGoodput(burstDuration); goodput < 0.8 {
		t.Errorf("goodput=%.2f of the capacity, expected at least 0.8", goodput)
	}
	if after.refusedCount != 0 {
		t.Errorf("%d actions were refused from 2s after the burst, expected 0", after.refusedCount)
	}
}

func TestLongerRouteIsShedLittleAndBriefly(t *testing.T) {
	m := newModel(Config{}, 1)
	m.roundTrip = time.Millisecond
	m.run(10*time.Second, stream{load: 0.5})
	// The calls on the longer route are outstanding for longer.
	m.controller.Admit(m.now, Ticket{Calls: 1000})
	m.roundTrip = 500 * time.Millisecond
	during := m.run(2*baselinePeriod+estimateLifetime, stream{load: 0.5})[0]
	after := m.run(2*time.Second, stream{load: 0.5})[0]
	t.Logf("refused %d of %d", during.refusedCount, during.offeredCount)
	if refusedRatio := float64(during.refusedCount) / float64(during.offeredCount); refusedRatio > 1-minNetworkUsageRatio || after.refusedCount != 0 {
		t.Errorf("refused_ratio=%.2f and then refused_count=%d, expected at most %.2f and 0", refusedRatio, after.refusedCount, 1-minNetworkUsageRatio)
	}
}

func TestOneSlowPeerIsNoNetworkQueue(t *testing.T) {
	controller := New(Config{})
	for now := modelEpoch; now.Before(modelEpoch.Add(2 * time.Second)); now = now.Add(time.Millisecond) {
		controller.ObserveRoundTrip(now.Sub(modelEpoch))
		controller.ObserveRoundTrip(time.Millisecond)
		if controller.ObserveQueueDelay(now, 0); controller.network.isCongested() {
			t.Fatalf("delay=%s after %s, expected none", controller.network.delay, now.Sub(modelEpoch))
		}
	}
}
