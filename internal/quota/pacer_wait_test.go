package quota

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// enqueueReads adds readCount reads of 1 MiB. It returns the count of those that have started.
func enqueueReads(pacer *Pacer, source DelaySource, tenant *Tenant, readCount int, timeout time.Duration) *atomic.Int64 {
	var startedCount atomic.Int64
	for range readCount {
		pacer.Enqueue(source, &PacedRead{Tenant: tenant, SizeBytes: 1 << 20, Deadline: time.Now().Add(timeout), Resume: func(isTurn bool) {
			if isTurn {
				startedCount.Add(1)
			}
		}})
	}
	return &startedCount
}

func TestPredictedWaitFollowsThePaceAndTheTurns(t *testing.T) {
	for delay, gap := range map[time.Duration]time.Duration{time.Second: time.Second / 32, time.Second / 10_000: paceMargin * 3200 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			const readCount = 400
			pacer, heavy := &Pacer{}, &Tenant{}
			startedCount := enqueueReads(pacer, fixedDelay(delay), heavy, readCount, time.Minute)
			for startedCount.Load() < readCount-100 {
				time.Sleep(time.Millisecond)
				synctest.Wait()
			}
			if wait := pacer.PredictWait(heavy); (wait - 100*gap).Abs() > gap {
				t.Errorf("delay=%s: wait=%s, expected %s", delay, wait, 100*gap)
			}
			if wait := pacer.PredictWait(&Tenant{}); (wait - gap).Abs() > gap/100 {
				t.Errorf("delay=%s: another tenant has wait=%s, expected %s", delay, wait, gap)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestOverdueReadsStartUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedCount := enqueueReads(&Pacer{}, fixedDelay(time.Second), &Tenant{}, 100, 20*time.Millisecond)
		time.Sleep(time.Second)
		if expected := int64(1 + 8 + 1); startedCount.Load() != expected {
			t.Errorf("startedCount=%d, expected %d: one in turn, 8 MiB and one more", startedCount.Load(), expected)
		}
	})
}
