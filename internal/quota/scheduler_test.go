package quota

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeReadsFollowTheDelayOfSmallRequests(t *testing.T) {
	const sizeBytes, readCount = 1 << 20, 100
	for delay, bytesPerSecond := range map[time.Duration]float64{100 * time.Microsecond: bytesPerDelay * 10_000, time.Second: minBytesPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			s, startedAt := New(GatewayLimits).NewLargeReadScheduler(func(time.Time) time.Duration { return delay }), time.Now()
			var reads sync.WaitGroup
			for range readCount {
				reads.Go(func() { s.Wait(t.Context(), Work{Tenant: "flood", Cost: sizeBytes, MaxWait: time.Minute}) })
			}
			synctest.Wait()
			predicted := s.PredictWait(time.Now(), "flood", false)
			reads.Wait()
			expected := readCount * sizeBytes / bytesPerSecond
			for _, duration := range []time.Duration{time.Since(startedAt), predicted} {
				if ratio := duration.Seconds() / expected; ratio < 0.97 || ratio > 1.03 {
					t.Errorf("delay=%s: took %s with prediction=%s, expected %.3fs", delay, time.Since(startedAt), predicted, expected)
				}
			}
			if !s.TryStart(time.Now(), "other", sizeBytes) {
				t.Error("another tenant had to wait for the flood's debt")
			}
		})
	}
}

func TestLargeReadsThatDelayNothingDoNotWait(t *testing.T) {
	s := New(GatewayLimits).NewLargeReadScheduler(func(time.Time) time.Duration { return 0 })
	for index := range 100 {
		if !s.TryStart(startTime.Add(time.Duration(index)*time.Microsecond), "tenant", 4<<20) {
			t.Fatalf("read %d had to wait", index)
		}
	}
}

func TestWorkLeavesTheQueueUnchargedAfterMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, startedAt := NewScheduler(Resource{Burst: 1, GetRate: func(time.Time) float64 { return 1 }}), time.Now()
		s.TryCharge("tenant", 5)
		isTurn, hasWaited := s.Wait(t.Context(), Work{Tenant: "tenant", Cost: 100, MaxWait: time.Second})
		if isTurn || !hasWaited || time.Since(startedAt) != time.Second {
			t.Errorf("is_turn=%t, has_waited=%t after %s, expected false, true and 1s", isTurn, hasWaited, time.Since(startedAt))
		}
		if wait := s.PredictWait(time.Now(), "tenant", false); wait.Round(time.Millisecond) != 3*time.Second {
			t.Errorf("predicted wait=%s, expected the 3s of the remaining debt", wait)
		}
	})
}

func TestOverdueWorkStartsUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, readCount = 1 << 20, 200
		s := New(GatewayLimits).NewLargeReadScheduler(func(time.Time) time.Duration { return time.Second })
		s.TryStart(time.Now(), "tenant", sizeBytes)
		resumed := make(chan bool, readCount)
		for range readCount {
			s.Enqueue(Work{Tenant: "tenant", Cost: sizeBytes, MaxWait: time.Millisecond}, func(mayStart bool) { resumed <- mayStart })
		}
		startCount := 0
		for range readCount {
			if <-resumed {
				startCount++
			}
		}
		if expected := int(MaxAcceptedWait.Seconds() * minBytesPerSecond / sizeBytes); startCount != expected {
			t.Errorf("%d of %d overdue reads started, expected %d", startCount, readCount, expected)
		}
	})
}

func TestConnectionsStartNewestFirstInRounds(t *testing.T) {
	for roundTime, isDelaying := range map[time.Duration]bool{10 * time.Microsecond: false, dispatchPeriod: true} {
		synctest.Test(t, func(t *testing.T) {
			const workCount = 10
			s, startedAt := NewConnectionScheduler(func() { time.Sleep(roundTime) }), time.Now()
			for s.TryStart(startedAt, "host", roundCost) {
			}
			started := make(chan int, workCount)
			for index := range workCount {
				s.Enqueue(Work{Tenant: "host", Cost: roundCost, MaxWait: time.Second}, func(bool) { started <- index })
			}
			for expected := workCount - 1; expected >= 0; expected-- {
				if index := <-started; index != expected {
					t.Errorf("index=%d has started, expected %d", index, expected)
				}
			}
			if roundCount := time.Since(startedAt) / roundTime; roundCount < workCount*3/4 || roundCount > workCount {
				t.Errorf("round_count=%d, expected about %d", roundCount, workCount)
			}
			if s.IsDelaying(time.Now()) != isDelaying {
				t.Errorf("is_delaying=%t after rounds of %s", !isDelaying, roundTime)
			}
		})
	}
}
