package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kiwave/kvgate/internal/wire"
)

// listingStripeCount is the number of queues that the namespaces of key listings are distributed over.
const listingStripeCount = 64

// A listingLimiter bounds the concurrent pages of key listings, each of which can load over 100 MB. Its semaphores are
// FIFO. Only the holders of a stripe's slots wait for the shared ones, so one namespace cannot starve the others.
type listingLimiter struct {
	stripes [listingStripeCount]*semaphore.Weighted
	shared  *semaphore.Weighted
}

func newListingLimiter(slotCount int) *listingLimiter {
	limiter := &listingLimiter{shared: semaphore.NewWeighted(int64(slotCount))}
	for index := range limiter.stripes {
		limiter.stripes[index] = semaphore.NewWeighted(int64(slotCount))
	}
	return limiter
}

// runInSlot returns the error of ctx, without calling work, if ctx ends before a slot is free.
func (l *listingLimiter) runInSlot(ctx context.Context, namespaceID uint32, work func()) error {
	for _, slots := range []*semaphore.Weighted{l.stripes[namespaceID%listingStripeCount], l.shared} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	work()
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
	if len(indexes) == 0 {
		return
	}
	ctx, cancel := context.WithDeadline(e.node.scope.Context(), e.deadline)
	defer cancel()
	queuedAt := time.Now()
	err := e.node.listings.runInSlot(ctx, e.request.NamespaceId, func() {
		e.pacedFor, e.isOnWorker = e.pacedFor+time.Since(queuedAt), true
		reads, table := readSet{execution: e, isTimeCommitted: e.listings.readCount > 1}, e.node.replicas.GetTable()
		for _, index := range indexes {
			hash := e.request.Operations[index].RoutingHash()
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
			e.results[index] = wire.NewRefusal(wire.CodeOverloaded, overloadRetryAfter, "storage is overloaded: the deadline passed in the queue of key listings")
		}
	}
}
