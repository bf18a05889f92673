package storage

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// listingStripeCount is the number of queues that the namespaces of key listings are distributed over.
	listingStripeCount = 64
	// listingMeanPageCount is about how many recent pages predict the wait in such a queue.
	listingMeanPageCount = 8
)

// A listingLimiter bounds the concurrent pages of key listings, each of which can load over 100 MB. Its semaphores are
// FIFO. Only the holders of a stripe's slots wait for the shared ones, so one namespace cannot starve the others.
type listingLimiter struct {
	stripes   [listingStripeCount]listingStripe
	shared    *semaphore.Weighted
	slotCount int
}

type listingStripe struct {
	slots *semaphore.Weighted
	// pageCount is the number of pages that hold a slot or wait for one.
	pageCount atomic.Int64
	// meanHoldTime is a moving average of how long a page holds its slot, in nanoseconds. A lost update is harmless.
	meanHoldTime atomic.Int64
}

func newListingLimiter(slotCount int) *listingLimiter {
	limiter := &listingLimiter{shared: semaphore.NewWeighted(int64(slotCount)), slotCount: slotCount}
	for index := range limiter.stripes {
		limiter.stripes[index].slots = semaphore.NewWeighted(int64(slotCount))
	}
	return limiter
}

// runInSlot returns an error, without calling work, if no slot is free in time for an answer before the deadline of ctx.
// It does so at once if the length of the namespace's queue shows that.
func (l *listingLimiter) runInSlot(ctx context.Context, namespaceID uint32, work func()) error {
	stripe := &l.stripes[namespaceID%listingStripeCount]
	precedingRoundCount := (stripe.pageCount.Add(1) - 1) / int64(l.slotCount)
	defer stripe.pageCount.Add(-1)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout := time.Until(deadline)
		acceptedWait := quota.ComputeAcceptedWait(timeout)
		if time.Duration(precedingRoundCount*stripe.meanHoldTime.Load()) > acceptedWait {
			return context.DeadlineExceeded
		}
		// Half of the remainder is for preceding pages that take longer than the mean, and half for the answer.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, (acceptedWait+timeout)/2)
		defer cancel()
	}
	if err := stripe.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer stripe.slots.Release(1)
	heldAt := time.Now()
	if err := l.shared.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.shared.Release(1)
	work()
	mean := stripe.meanHoldTime.Load()
	stripe.meanHoldTime.Store(mean + (int64(time.Since(heldAt))-mean)/listingMeanPageCount)
	return nil
}

// listingState has the key listings of an execution. They are read after its other parts have finished, and never by a
// request worker or in a shard's apply. A listing that meets a newly expired key commits the time through the log, and is
// then read a second time, by the replicated time alone.
type listingState struct {
	// pendingIndexes are the operations for the next call of readListings.
	pendingIndexes []int
	// readCount is the number of calls of readListings.
	readCount int
}

// readListings runs on a goroutine of its own, while no other part of e is unfinished.
func (e *execution) readListings() {
	// An operation has a failure if its entry was refused or lost.
	indexes := slices.DeleteFunc(e.listings.pendingIndexes, func(index int) bool { return e.results[index].GetCode() != wire.CodeOK })
	e.listings.pendingIndexes = nil
	e.listings.readCount++
	e.unfinished.Store(1)
	defer e.finishPart()
	if indexes = e.waitForListedIntents(indexes); len(indexes) == 0 {
		return
	}
	ctx, cancel := context.WithDeadline(e.node.scope.Context(), e.deadline)
	defer cancel()
	queuedAt := time.Now()
	err := e.node.listings.runInSlot(ctx, e.request.NamespaceId, func() {
		e.pacedFor, e.isOnWorker = e.pacedFor+time.Since(queuedAt), true
		reads, table := readSet{execution: e, isTimeCommitted: e.listings.readCount > 1}, e.node.replicas.GetTable()
		for _, index := range indexes {
			hash := e.request.Operations[index].RoutingHash(e.request.ShardKey)
			if position := e.findShard(table, hash, index); position >= 0 {
				reads.add(table, position, hash, index)
			}
		}
		reads.execute()
	})
	if err != nil {
		e.pacedFor += time.Since(queuedAt)
		e.node.metrics.refusedCalls.Add(float64(len(indexes)))
		for _, index := range indexes {
			e.results[index] = wire.NewRefusal(wire.CodeOverloaded, overloadRetryAfter, "storage is overloaded: the queue of key listings is too long for the deadline")
		}
	}
}
