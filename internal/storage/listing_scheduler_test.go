package storage

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestListingsOfOneNamespaceDoNotStarveAnother(t *testing.T) {
	const slotCount, pageCount, pageDuration = 2, 100, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		scheduler, startedAt := newListingScheduler(slotCount), time.Now()
		readPage := func() { time.Sleep(pageDuration) }
		deadline := startedAt.Add(time.Minute)
		var flood sync.WaitGroup
		for range pageCount {
			flood.Go(func() { scheduler.runInSlot(t.Context(), deadline, 1, readPage) })
		}
		synctest.Wait()
		if isServed := scheduler.runInSlot(t.Context(), deadline, 2, readPage); !isServed || time.Since(startedAt) != 2*pageDuration {
			t.Errorf("namespace_id=2: is_served=%t after %s, expected a page after %s", isServed, time.Since(startedAt), 2*pageDuration)
		}
		if scheduler.runInSlot(t.Context(), time.Now().Add(pageDuration), 1, func() { t.Error("a page overtook its namespace's queue") }) {
			t.Error("is_served=true, expected the deadline to pass")
		}
		if flood.Wait(); time.Since(startedAt) < pageCount/slotCount*pageDuration {
			t.Errorf("%d pages took %s, expected at most %d at a time", pageCount, time.Since(startedAt), slotCount)
		}
	})
}

func TestListingsBeyondTheDeadlineAreRefusedAtOnce(t *testing.T) {
	const slotCount, pageCount, pageDuration, timeout = 2, 1000, 10 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		scheduler := newListingScheduler(slotCount)
		// The first burst finds no mean, so its refusals only have to precede the deadline.
		for _, maxRefusalDelay := range []time.Duration{timeout / 8 * 7, 0} {
			var burst sync.WaitGroup
			var servedCount, lateCount atomic.Int64
			startedAt := time.Now()
			for range pageCount {
				burst.Go(func() {
					if scheduler.runInSlot(t.Context(), startedAt.Add(timeout), 1, func() { time.Sleep(pageDuration) }) {
						servedCount.Add(1)
					} else if time.Since(startedAt) > maxRefusalDelay {
						lateCount.Add(1)
					}
				})
			}
			burst.Wait()
			if minServedCount := int64(slotCount * timeout / 2 / pageDuration); servedCount.Load() < minServedCount || lateCount.Load() > 0 {
				t.Errorf("served_count=%d, expected at least %d; %d refusals took over %s", servedCount.Load(), minServedCount, lateCount.Load(), maxRefusalDelay)
			}
		}
	})
}
