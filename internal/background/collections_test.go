package background

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"
)

func TestCollectionAddsTwoPauses(t *testing.T) {
	samples := []metrics.Sample{{Name: gcPauseMetric}}
	before := countGCPauses(samples)
	runtime.GC()
	if count := countGCPauses(samples); count < before+2 {
		t.Errorf("pause_count=%d after a collection, expected at least %d", count, before+2)
	}
}

func TestSlicesWaitForBothPhasesOfACollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markAt := time.Now().Add(time.Second)
		sweepAt := markAt.Add(gcPhaseTime / 2)
		processCollections.Store(newCollectionMonitor(func() (pauseCount uint64) {
			for _, pauseAt := range []time.Time{markAt, sweepAt} {
				if !time.Now().Before(pauseAt) {
					pauseCount++
				}
			}
			return pauseCount
		}))
		defer processCollections.Store(nil)
		for _, expected := range []time.Duration{0, 2 * gcPhaseTime, 0} {
			startedAt := time.Now()
			RecordRequest(startedAt)
			if new(Slice).YieldIfUsedUp(); time.Since(startedAt) != expected {
				t.Errorf("wait=%s, expected %s", time.Since(startedAt), expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestConstantCollectionsLeaveTheWorkMostOfItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workTime = 10 * time.Second
		var pauseCount uint64
		monitor := newCollectionMonitor(func() uint64 {
			pauseCount++
			return pauseCount
		})
		startedAt := time.Now()
		for range workTime / time.Millisecond {
			monitor.recordRequest(time.Now())
			monitor.waitForPhaseEnd()
			time.Sleep(time.Millisecond)
		}
		if elapsed := time.Since(startedAt); elapsed > workTime*4/3 {
			t.Errorf("elapsed=%s for %s of work, expected at most a third more", elapsed, workTime)
		}
	})
}

func TestWorkWaitsForCollectionsOnlyBesideRequests(t *testing.T) {
	for requestAge, expected := range map[time.Duration]time.Duration{0: gcPhaseTime, time.Second: gcPhaseTime, 2 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			var pauseCount uint64
			monitor := newCollectionMonitor(func() uint64 { return pauseCount })
			monitor.recordRequest(time.Now().Add(-requestAge))
			pauseCount++
			startedAt := time.Now()
			if monitor.waitForPhaseEnd(); time.Since(startedAt) != expected {
				t.Errorf("request_age=%s: wait=%s, expected %s", requestAge, time.Since(startedAt), expected)
			}
		})
	}
}
