package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxChangeWaiters bounds the reads that wait for a change, which have no goroutine. Such a read gives back maxWaiterBytes of its
	// charge, which is all that a partition's cursor needs.
	maxChangeWaiters, maxWaiterBytes = 16_384, 12 << 10
	waiterRetryAfter                 = time.Second
	// A cursor of many partitions is read at this interval, so that each read finds many changes. It backs off while there are none.
	minPollInterval, maxPollInterval = 100 * time.Millisecond, 250 * time.Millisecond
	// wakeInterval follows a wake-up that brought no change, such as one for another partition of the same slot.
	wakeInterval = 20 * time.Millisecond
	// minSpreadWait is the wait from which spreadWait shortens it.
	minSpreadWait = 5 * time.Second
	// pageCost is the CPU time of a short page, in microseconds. One passes in the time that a request waits for the CPU.
	pageCost = 100
)

// changeWaiters counts the waiting reads, and wakes those whose partition has moved. The zero value is ready.
type changeWaiters struct {
	quota.WaiterSet
	// atLeaders has a key of type *leaderWait for each wait at a leader.
	atLeaders sync.Map
}

type leaderWait struct {
	hash  uint64
	route topology.Route
	wake  func()
}

func (w *leaderWait) wakeIfRerouted(current *view) {
	if *current.table.FindRoute(w.hash) != w.route {
		w.wake()
	}
}

func (w *changeWaiters) announceRoutes(current *view) {
	for wait := range w.atLeaders.Range {
		wait.(*leaderWait).wakeIfRerouted(current)
	}
}

// spreadWait shortens a long wait by up to a third, so that viewers which have started together do not read together forever.
func spreadWait(wait time.Duration) time.Duration {
	if wait < minSpreadWait {
		return wait
	}
	return wait - rand.N(wait/3)
}

// waitForChange calls queuePage when a read may find a change, and at the latest at r.waitEnd.
func (r *changeRead) waitForChange() {
	if !r.tryStartWait() {
		r.gateway.countRefusals(r.request.Header.Tenant, causeChangeWaiters, 1)
		r.waitRefusal = newWaitRefusal("the tenant has its share of the waits for changes")
		r.queuePage()
		return
	}
	r.hasWaited = true
	switch {
	case len(r.cursor.PartitionKey) == 0:
		r.sleep(computeBackoff(r.emptyPageCount, minPollInterval, maxPollInterval), r.queuePage)
	case r.emptyPageCount > 1:
		r.sleep(computeBackoff(r.emptyPageCount-2, wakeInterval, maxPollInterval), r.waitAtLeader)
	default:
		r.waitAtLeader()
	}
}

// tryStartWait reports whether the read is among the gateway's waiters, which it then is until endWait.
func (r *changeRead) tryStartWait() bool {
	if !r.isWaiter && r.gateway.changeWaiters.TryAdd(r.tenant, maxChangeWaiters) {
		r.isWaiter = true
		r.requestCharge.Add(-min(r.chargedBytes, maxWaiterBytes))
	}
	return r.isWaiter
}

func (r *changeRead) endWait() {
	if r.isWaiter {
		r.isWaiter = false
		r.requestCharge.Add(min(r.chargedBytes, maxWaiterBytes))
		r.gateway.changeWaiters.Remove(r.tenant)
	}
}

func newWaitRefusal(message string) *wire.Result {
	return wire.NewRefusal(wire.CodeOverloaded, jitter.Spread(waiterRetryAfter), message)
}

// waitAtLeader is waitForChange for one partition. It also ends when the partition has another leader or shard.
func (r *changeRead) waitAtLeader() {
	g, position, current := r.gateway, r.cursor.Positions[0], r.gateway.view.Load()
	wait := &leaderWait{hash: position.First, route: *current.table.FindRoute(position.First)}
	nodeIndex := current.findNode(wait.route.LeaderNodeID)
	if nodeIndex == noNode {
		r.queuePage()
		return
	}
	request := &wire.WaitForChangeRequest{
		NamespaceId: r.cursor.NamespaceID, Hash: position.First, Version: position.Version,
		WaitMs: uint32(max(time.Until(r.waitEnd).Milliseconds(), 0)) + 1,
	}
	var isNodeFull atomic.Bool
	ctx, wake := context.WithDeadline(r.ctx, r.waitEnd)
	pending, err := current.nodes[nodeIndex].channel.Start(wire.Method_METHOD_WAIT_FOR_CHANGE, request, func(payload []byte, _ error) {
		// After any failure the read finds the leader.
		var response wire.AdminResponse
		isNodeFull.Store(response.UnmarshalVT(payload) == nil && response.Code == wire.CodeOverloaded)
		wake()
	})
	if err != nil {
		wake()
	}
	wait.wake = wake
	g.changeWaiters.atLeaders.Store(wait, nil)
	wait.wakeIfRerouted(g.view.Load())
	context.AfterFunc(ctx, func() {
		g.changeWaiters.atLeaders.Delete(wait)
		if pending.Cancel(); isNodeFull.Load() {
			r.waitRefusal = newWaitRefusal("the storage node has its limit of waits for changes")
		}
		r.queuePage()
	})
}

// sleep calls resume after duration, or earlier if the wait ends.
func (r *changeRead) sleep(duration time.Duration, resume func()) {
	ctx, cancel := context.WithTimeout(r.ctx, min(duration, time.Until(r.waitEnd)))
	context.AfterFunc(ctx, func() {
		cancel()
		resume()
	})
}

// queuePage calls servePage in the tenant's turn, so that thousands of viewers that arrive or wake together delay no other request.
// A turn may take the rest of the read's wait, because waiting costs less than a refusal and its retry.
func (r *changeRead) queuePage() {
	pages, now := r.gateway.changePages, time.Now()
	timeout := r.request.Header.Timeout() + max(r.waitEnd.Sub(now), 0)
	// A viewer that has been woken goes before new ones, and before those whose wait has ended.
	isWoken := r.hasWaited && now.Before(r.waitEnd)
	resume := func(mayStart bool) {
		if r.endWait(); mayStart {
			r.runStep(r.servePage)
			return
		}
		r.gateway.countRefusals(r.request.Header.Tenant, causeChangeWaiters, 1)
		r.fail(newWaitRefusal("the tenant has its share of the reads of changes"))
	}
	switch {
	case pages.TryStart(now, r.tenant, pageCost):
		resume(true)
	case pages.PredictWait(now, r.tenant, isWoken) > quota.ComputeAcceptedWait(timeout) || !r.tryStartWait():
		resume(false)
	default:
		pages.Enqueue(quota.Work{Tenant: r.tenant, Cost: pageCost, IsInProgress: isWoken, MaxWait: quota.ComputeMaxWait(timeout)}, resume)
	}
}
