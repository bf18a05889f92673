package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxChangeWaiters bounds the reads that wait for a change, each of which has a goroutine. maxWaiterBytes covers that and a
	// partition's cursor.
	maxChangeWaiters, maxWaiterBytes = 8192, 12 << 10
	waiterRetryAfter                 = time.Second
	// A cursor of many partitions is read at this interval, so that each read finds many changes. It backs off while there are none.
	minPollInterval, maxPollInterval = 100 * time.Millisecond, 250 * time.Millisecond
	// wakeInterval follows a wake-up that brought no change, such as one for another partition of the same slot.
	wakeInterval = 20 * time.Millisecond
	// minSpreadWait is the wait from which spreadWait shortens it.
	minSpreadWait = 5 * time.Second
)

// changeWaiters counts the waiting reads, and tells them of new routes. The zero value is ready.
type changeWaiters struct {
	quota.WaiterSet
	mutex sync.Mutex
	// rerouted is closed at the next change of the routes. It is nil while nobody has asked for it.
	rerouted chan struct{}
}

func (w *changeWaiters) watchRoutes() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.rerouted == nil {
		w.rerouted = make(chan struct{})
	}
	return w.rerouted
}

func (w *changeWaiters) announceRoutes() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.rerouted != nil {
		close(w.rerouted)
		w.rerouted = nil
	}
}

// spreadWait shortens a long wait by up to 5%, so that viewers which have started together do not read together forever.
func spreadWait(wait time.Duration) time.Duration {
	if wait < minSpreadWait {
		return wait
	}
	return wait - rand.N(wait/20)
}

// waitForChange returns when a read may find a change, and at the latest at waitEnd. round counts the empty pages so far.
// mayContinue is false if the caller or the gateway is leaving. With a refusal it has not waited.
func (r *changeRead) waitForChange(ctx context.Context, waitEnd time.Time, round int) (mayContinue bool, refusal *wire.Result) {
	g := r.gateway
	if !g.changeWaiters.TryAdd(r.tenant, maxChangeWaiters) {
		g.countRefusals(r.request.Header.Tenant, causeChangeWaiters, 1)
		return false, wire.NewRefusal(wire.CodeOverloaded, addJitter(waiterRetryAfter),
			"the tenant has its share of the waits for changes")
	}
	defer g.changeWaiters.Remove(r.tenant)
	r.requestCharge.Add(-min(r.chargedBytes, maxWaiterBytes))
	defer r.requestCharge.Add(min(r.chargedBytes, maxWaiterBytes))
	if len(r.cursor.PartitionKey) == 0 {
		return r.sleep(ctx, min(computeBackoff(round, minPollInterval, maxPollInterval), time.Until(waitEnd)), nil, nil), nil
	}
	if round > 1 && !r.sleep(ctx, min(computeBackoff(round-2, wakeInterval, maxPollInterval), time.Until(waitEnd)), nil, nil) {
		return false, nil
	}
	return r.waitAtLeader(ctx, waitEnd)
}

// waitAtLeader is waitForChange for one partition. It also returns when the partition has another leader or shard.
func (r *changeRead) waitAtLeader(ctx context.Context, waitEnd time.Time) (mayContinue bool, refusal *wire.Result) {
	g, position := r.gateway, r.cursor.Positions[0]
	rerouted, current := g.changeWaiters.watchRoutes(), g.view.Load()
	route := *current.table.FindRoute(position.First)
	nodeIndex := current.findNode(route.LeaderNodeID)
	if nodeIndex == noNode {
		return true, nil
	}
	answered := make(chan struct{})
	var response wire.AdminResponse
	request := &wire.WaitForChangeRequest{
		NamespaceId: r.cursor.NamespaceID, Hash: position.First, Version: position.Version,
		WaitMs: uint32(max(time.Until(waitEnd).Milliseconds(), 0)) + 1,
	}
	pending, err := current.nodes[nodeIndex].channel.Start(wire.Method_METHOD_WAIT_FOR_CHANGE, request, func(payload []byte, _ error) {
		// After any failure the read finds the leader.
		_ = response.UnmarshalVT(payload)
		close(answered)
	})
	if err != nil {
		return true, nil
	}
	defer pending.Cancel()
	for r.sleep(ctx, time.Until(waitEnd), answered, rerouted) {
		select {
		case <-answered:
			if response.Code == wire.CodeOverloaded {
				return false, wire.NewRefusal(wire.CodeOverloaded, addJitter(waiterRetryAfter),
					"the storage node has its limit of waits for changes")
			}
			return true, nil
		default:
		}
		if rerouted = g.changeWaiters.watchRoutes(); *g.view.Load().table.FindRoute(position.First) != route ||
			!time.Now().Before(waitEnd) {
			return true, nil
		}
	}
	return false, nil
}

// sleep returns true after duration, or once answered or rerouted is closed. Both may be nil. It returns false if the read must end.
func (r *changeRead) sleep(ctx context.Context, duration time.Duration, answered, rerouted <-chan struct{}) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-answered:
	case <-rerouted:
	case <-ctx.Done():
		return false
	case <-r.interrupted:
		return false
	case <-r.gateway.ctx.Done():
		return false
	}
	return true
}
