package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kiwave/kvgate/internal/ledger"
	"github.com/kiwave/kvgate/internal/monotonic"
)

// Hundreds of connections that each fetch a value of medium size are too small for the pacer, but together they fill the
// queues that all tenants share. So a tenant's connections take turns, by the size of their previous responses.

const (
	// responseWindowBytes is how much a tenant's connections may expect at once.
	responseWindowBytes = 3 * ledger.MaxSmallBytes / 2
	// minWindowedBytes is the smallest previous response after which a request takes a turn.
	minWindowedBytes = 32 << 10
	// maxTurnDuration keeps a request that waits for a disk, an election or its client from delaying the others.
	maxTurnDuration = 10 * time.Millisecond
	// turnTimeoutDivisor gives the part of its timeout after which a request goes on out of turn. The
	// load then reaches admission control, which sheds it.
	turnTimeoutDivisor = 8
	// The windows apply for contentionLifetime after a request has met shedding, or after one that would take a turn has waited
	// minContendedDelay for the CPU. They cost throughput, and they remove that wait, so a shorter lifetime would let it return too often.
	minContendedDelay  = 10 * time.Millisecond
	contentionLifetime = 10 * time.Second
)

type responseWindow struct {
	bytes *semaphore.Weighted
	// requestCount counts the requests that hold or await a turn.
	requestCount int
}

// responseWindowSet has the windows that are in use. It is safe for concurrent use.
type responseWindowSet struct {
	// contendedUntil is from monotonic.ConvertToNanos.
	contendedUntil atomic.Int64
	mutex          sync.Mutex
	windows        map[*ledger.Tenant]*responseWindow
}

func (s *responseWindowSet) markContended(now time.Time) {
	s.contendedUntil.Store(monotonic.ConvertToNanos(now.Add(contentionLifetime)))
}

// addRequests changes the requestCount of tenant's window by delta, and returns the window's bytes.
func (s *responseWindowSet) addRequests(tenant *ledger.Tenant, delta int) *semaphore.Weighted {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.windows[tenant]
	if window == nil {
		window = &responseWindow{bytes: semaphore.NewWeighted(responseWindowBytes)}
		s.windows[tenant] = window
	}
	if window.requestCount += delta; window.requestCount == 0 {
		delete(s.windows, tenant)
	}
	return window.bytes
}

// waitForTurn returns the function that ends the request's turn, or nil if it has none. The wait counts toward the request's timeout.
func (e *exchange) waitForTurn() (endTurn func()) {
	s, tenant, sizeBytes := e.server, e.tenant, int64(e.connection.responseBytes)
	// A named action would wait at each of its stages. Larger results are paced.
	if sizeBytes < minWindowedBytes || sizeBytes > ledger.MaxSmallBytes || e.hasActionID || s.options.Ledger.IsDisabled() {
		return nil
	}
	if e.startedAt.Sub(e.getReceivedAt()) >= minContendedDelay {
		s.responseWindows.markContended(e.startedAt)
	} else if monotonic.ConvertToNanos(e.startedAt) >= s.responseWindows.contendedUntil.Load() {
		return nil
	}
	window := s.responseWindows.addRequests(tenant, 1)
	if !window.TryAcquire(sizeBytes) {
		deadline := e.getReceivedAt().Add(e.call.Timeout())
		ctx, cancel := context.WithDeadline(s.draining, e.getReceivedAt().Add(e.call.Timeout()/turnTimeoutDivisor))
		defer cancel()
		err := window.Acquire(ctx, sizeBytes)
		// The wait is the tenant's own, and no queue delay of the server.
		e.startedAt = time.Now()
		e.resumedAt = e.startedAt
		if e.call.SetTimeout(deadline.Sub(e.startedAt)); err != nil {
			s.responseWindows.addRequests(tenant, -1)
			return nil
		}
	}
	release := sync.OnceFunc(func() { s.responseWindows.addRequests(tenant, -1).Release(sizeBytes) })
	timer := time.AfterFunc(maxTurnDuration, release)
	return func() {
		timer.Stop()
		release()
	}
}
