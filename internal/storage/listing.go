package storage

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// listingMeanPageCount is about how many recent pages predict the duration of the next.
const listingMeanPageCount = 8

// A listingScheduler bounds the concurrent pages of key listings, each of which can load over 100 MB, and of a
// namespace's changes. Namespaces take turns.
type listingScheduler struct {
	// The costs of slots are seconds.
	slots *quota.Scheduler
	// meanPageTime is a moving average, in nanoseconds. A lost update is harmless.
	meanPageTime atomic.Int64
}

func newListingScheduler(slotCount int) *listingScheduler {
	getRate := func(time.Time) float64 { return float64(slotCount) }
	return &listingScheduler{slots: quota.NewScheduler(quota.Resource{GetRate: getRate, Burst: math.Inf(1), SlotCount: slotCount})}
}

// runInSlot returns false, without calling readPage, if no slot is free in time for an answer before deadline.
// It does so at once if the length of the namespace's queue shows that.
func (l *listingScheduler) runInSlot(ctx context.Context, deadline time.Time, namespaceID uint32, readPage func()) bool {
	timeout := time.Until(deadline)
	isTurn, _ := l.slots.Wait(ctx, quota.Work{
		Tenant: namespaceID, Cost: time.Duration(l.meanPageTime.Load()).Seconds(),
		MaxPredictedWait: quota.ComputeAcceptedWait(timeout), MaxWait: quota.ComputeMaxWait(timeout),
	})
	if !isTurn {
		return false
	}
	defer l.slots.ReleaseSlot()
	startedAt := time.Now()
	readPage()
	l.meanPageTime.Add((int64(time.Since(startedAt)) - l.meanPageTime.Load()) / listingMeanPageCount)
	return true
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
	queuedAt := time.Now()
	isServed := e.node.listings.runInSlot(e.node.scope.Context(), e.deadline, e.request.NamespaceId, func() {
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
	if !isServed {
		e.pacedFor += time.Since(queuedAt)
		e.node.metrics.refusedCalls.Add(float64(len(indexes)))
		for _, index := range indexes {
			e.results[index] = wire.NewRefusal(wire.CodeOverloaded, overloadRetryAfter,
				"storage is overloaded: the queue of key listings and reads of changes is too long for the deadline")
		}
	}
}
