package background

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSliceEndsAfterSliceTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slice Slice
		slice.YieldIfUsedUp()
		if time.Sleep(SliceTime - 1); slice.IsUsedUp() {
			t.Error("the slice is used up before SliceTime")
		}
		if time.Sleep(time.Nanosecond); !slice.IsUsedUp() {
			t.Error("the slice is not used up after SliceTime")
		}
		if (*Slice)(nil).IsUsedUp() {
			t.Error("a nil slice is used up")
		}
	})
}

// computePause returns the expected time between two slices if a yield takes yieldTime.
func computePause(yieldTime time.Duration) time.Duration {
	if yieldTime > contendedYieldTime {
		return yieldTime + min(2*yieldTime, maxSleepTime)
	}
	return yieldTime
}

func TestSliceSleepsOnlyAfterAContendedYield(t *testing.T) {
	for yieldTime, expected := range map[time.Duration]time.Duration{SliceTime: SliceTime, 2 * time.Millisecond: 6 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			if new(Slice).startNext(func() { time.Sleep(yieldTime) }); time.Since(startedAt) != expected {
				t.Errorf("yield_time=%s: pause=%s, expected %s", yieldTime, time.Since(startedAt), expected)
			}
		})
	}
}

func TestYieldsLeaveTheWorkAQuarterOfItsSpeed(t *testing.T) {
	const sliceCount = 4000
	for _, yieldTime := range []time.Duration{0, SliceTime, yieldTimePerSlice, 3 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var slice Slice
			startedAt, yieldCount := time.Now(), 0
			for range sliceCount {
				slice.startNext(func() {
					yieldCount++
					time.Sleep(yieldTime)
				})
				time.Sleep(SliceTime)
			}
			if elapsed, limit := time.Since(startedAt), 4*sliceCount*SliceTime+maxYieldDebt+yieldTime+maxSleepTime; elapsed > limit {
				t.Errorf("yield_time=%s: elapsed=%s, expected at most %s", yieldTime, elapsed, limit)
			}
			if expectedCount := int(sliceCount * yieldTimePerSlice / max(computePause(yieldTime), yieldTimePerSlice)); yieldCount < expectedCount {
				t.Errorf("yield_time=%s: yield_count=%d, expected at least %d", yieldTime, yieldCount, expectedCount)
			}
		})
	}
}

func TestQueueRunsJobsInOrderAndOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue Queue
		var order []string
		resume := make(chan struct{})
		queue.Add(func(*Slice) {
			<-resume
			order = append(order, "first")
			queue.Add(func(*Slice) { order = append(order, "continuation") })
		})
		queue.Add(func(*Slice) { order = append(order, "second") })
		synctest.Wait()
		close(resume)
		synctest.Wait()
		queue.Add(func(*Slice) { order = append(order, "after idle") })
		synctest.Wait()
		if expected := []string{"first", "second", "continuation", "after idle"}; !slices.Equal(order, expected) {
			t.Errorf("order=%q, expected %q", order, expected)
		}
	})
}
