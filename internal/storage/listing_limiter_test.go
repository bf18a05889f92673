package storage

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestListingsOfOneNamespaceDoNotStarveAnother(t *testing.T) {
	const slotCount, pageCount, pageDuration = 2, 100, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		limiter, startedAt := newListingLimiter(slotCount), time.Now()
		readPage := func() { time.Sleep(pageDuration) }
		var flood sync.WaitGroup
		for range pageCount {
			flood.Go(func() { _ = limiter.runInSlot(t.Context(), 1, readPage) })
		}
		synctest.Wait()
		if err := limiter.runInSlot(t.Context(), 2, readPage); err != nil || time.Since(startedAt) != 2*pageDuration {
			t.Errorf("namespace_id=2: error=%v after %s, expected a page after %s", err, time.Since(startedAt), 2*pageDuration)
		}
		ctx, cancel := context.WithTimeout(t.Context(), pageDuration)
		defer cancel()
		if limiter.runInSlot(ctx, 1, func() { t.Error("a page overtook its namespace's queue") }) == nil {
			t.Error("error=nil, expected the deadline to pass")
		}
		if flood.Wait(); time.Since(startedAt) < pageCount/slotCount*pageDuration {
			t.Errorf("%d pages took %s, expected at most %d at a time", pageCount, time.Since(startedAt), slotCount)
		}
	})
}
