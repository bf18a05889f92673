package quota

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission/fairqueue"
)

// dispatchPeriod is the length of a round without Resource.WaitForRound. Each round costs a wake-up.
const dispatchPeriod = 2 * time.Millisecond

// MaxAcceptedWait is the longest predicted wait for one turn that is accepted at any timeout. It is the accepted wait at the
// sidecar's default timeout, so callers with longer ones cannot starve those requests, or leave a queue that outlasts their burst.
const MaxAcceptedWait = 1200 * time.Millisecond

// ComputeAcceptedWait returns the longest predicted wait at which a request with timeout joins a queue.
func ComputeAcceptedWait(timeout time.Duration) time.Duration { return timeout / 5 * 3 }

// ComputeMaxWait returns the wait after which such a request leaves the queue. The margin to ComputeAcceptedWait
// covers the error of the prediction, and the remainder of timeout is for the work itself.
func ComputeMaxWait(timeout time.Duration) time.Duration { return timeout / 4 * 3 }

// A Resource is what a Scheduler divides. Its costs may have any unit.
type Resource struct {
	// GetRate returns the cost that the resource can bear per second, which must be positive and finite. It must not block.
	GetRate func(now time.Time) float64
	// Burst is the cost that may start at once.
	Burst float64
	// SlotCount, unless 0, bounds the work that has started and has not called Scheduler.ReleaseSlot.
	SlotCount int
	// IsNewestFirst reverses the order of each tenant's work.
	IsNewestFirst bool
	// WaitForRound, unless nil, blocks until the next round, and returns the cost that this repays besides the rate.
	// tenantCount is the number of tenants that are in debt or wait.
	WaitForRound func(tenantCount int) float64
}

// A Scheduler runs a fairqueue.Queue on the clock. A nil Scheduler delays nothing. It is safe for concurrent use.
type Scheduler struct {
	resource Resource

	mutex            sync.Mutex
	queue            fairqueue.Queue
	usedSlotCount    int
	isRoundScheduled bool
	// slowestRate is the lowest recent rate. It grows by at most the factor e in MaxAcceptedWait.
	slowestRate float64
	advancedAt  time.Time
	// delayedAt is the latest time at which work has waited through rounds of dispatchPeriod or more in all, or nil.
	delayedAt atomic.Pointer[time.Time]
}

// Work is a request for a turn. Tenant is any comparable value.
type Work struct {
	Tenant       any
	Cost         float64
	IsInProgress bool
	MaxWait      time.Duration
	// MaxPredictedWait, unless 0, makes Wait give up at once beyond it.
	MaxPredictedWait time.Duration
}

// waiter is the Value of a waiting entry.
type waiter struct {
	resume func(isTurn bool)
	expiry *time.Timer
}

// NewScheduler returns a scheduler whose tenants have no debt.
func NewScheduler(resource Resource) *Scheduler {
	queue := fairqueue.Queue{Burst: resource.Burst, IsNewestFirst: resource.IsNewestFirst}
	return &Scheduler{resource: resource, queue: queue, slowestRate: math.Inf(1)}
}

func (s *Scheduler) advanceLocked(now time.Time) {
	ratePerSecond := s.resource.GetRate(now)
	s.queue.Advance(now, ratePerSecond)
	growth := math.Exp(float64(max(now.Sub(s.advancedAt), 0)) / float64(MaxAcceptedWait))
	s.slowestRate, s.advancedAt = min(ratePerSecond, s.slowestRate*growth), now
}

func (s *Scheduler) hasFreeSlotLocked() bool {
	return s.resource.SlotCount == 0 || s.usedSlotCount < s.resource.SlotCount
}

// TryStart charges cost if tenant need not wait, and reports whether it did.
func (s *Scheduler) TryStart(now time.Time, tenant any, cost float64) bool {
	if s == nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(now)
	return s.tryStartLocked(tenant, cost)
}

func (s *Scheduler) tryStartLocked(tenant any, cost float64) bool {
	if !s.hasFreeSlotLocked() || !s.queue.TryStart(tenant, cost) {
		return false
	}
	s.usedSlotCount++
	return true
}

// TryCharge adds the cost of work that has had no turn to the debt of tenant, unless that already takes MaxAcceptedWait to repay.
func (s *Scheduler) TryCharge(tenant any, cost float64) bool {
	if s == nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(time.Now())
	if s.predictWaitLocked(tenant, true) >= MaxAcceptedWait {
		return false
	}
	s.queue.Charge(tenant, cost)
	return true
}

// Refund is fairqueue.Queue.Refund.
func (s *Scheduler) Refund(tenant any, cost float64) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.Refund(tenant, cost)
}

// PredictWait returns how long further work of tenant would wait at the lowest recent rate.
func (s *Scheduler) PredictWait(now time.Time, tenant any, isInProgress bool) time.Duration {
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(now)
	return s.predictWaitLocked(tenant, isInProgress)
}

func (s *Scheduler) predictWaitLocked(tenant any, isInProgress bool) time.Duration {
	return time.Duration(s.queue.PredictCost(tenant, isInProgress) / s.slowestRate * float64(time.Second))
}

// Enqueue adds work for which TryStart has failed, and calls resume once, on another goroutine. resume must not block. After
// work.MaxWait the work starts out of turn rather than being refused late, unless its tenant's debt exceeds MaxAcceptedWait.
func (s *Scheduler) Enqueue(work Work, resume func(mayStart bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enqueueLocked(work, func(isTurn bool) { resume(isTurn || s.TryCharge(work.Tenant, work.Cost)) })
}

func (s *Scheduler) enqueueLocked(work Work, resume func(isTurn bool)) (expiry *time.Timer) {
	entry := &fairqueue.Entry{Tenant: work.Tenant, Cost: work.Cost, IsInProgress: work.IsInProgress}
	expiry = time.AfterFunc(work.MaxWait, func() {
		s.mutex.Lock()
		wasWaiting := s.queue.Remove(entry)
		s.mutex.Unlock()
		if wasWaiting {
			resume(false)
		}
	})
	entry.Value = waiter{resume, expiry}
	s.queue.Push(entry)
	s.scheduleRoundLocked(time.Now())
	return expiry
}

// Wait blocks until the turn of work. It gives up, without a charge or a slot, after work.MaxWait or at the end of ctx.
func (s *Scheduler) Wait(ctx context.Context, work Work) (isTurn, hasWaited bool) {
	if s == nil {
		return true, false
	}
	s.mutex.Lock()
	s.advanceLocked(time.Now())
	isTurn = s.tryStartLocked(work.Tenant, work.Cost)
	if isTurn || work.MaxPredictedWait != 0 && s.predictWaitLocked(work.Tenant, work.IsInProgress) > work.MaxPredictedWait {
		s.mutex.Unlock()
		return isTurn, false
	}
	resumed := make(chan bool, 1)
	expiry := s.enqueueLocked(work, func(isTurn bool) { resumed <- isTurn })
	s.mutex.Unlock()
	select {
	case isTurn = <-resumed:
		return isTurn, true
	case <-ctx.Done():
		expiry.Reset(0)
		return <-resumed, true
	}
}

// IsDelaying reports whether work has had to wait for a dispatchPeriod or more in the last MaxAcceptedWait.
func (s *Scheduler) IsDelaying(now time.Time) bool {
	if s == nil {
		return false
	}
	delayedAt := s.delayedAt.Load()
	return delayedAt != nil && now.Sub(*delayedAt) < MaxAcceptedWait
}

// ReleaseSlot ends work that has started, if the resource has a SlotCount.
func (s *Scheduler) ReleaseSlot() {
	s.mutex.Lock()
	s.usedSlotCount--
	s.dispatchAndUnlock(time.Now())
}

// scheduleRoundLocked makes the next round follow, if work waits for one. startedAt is when the first of these rounds began.
func (s *Scheduler) scheduleRoundLocked(startedAt time.Time) {
	if s.isRoundScheduled || s.queue.CountWaiting() == 0 || !s.hasFreeSlotLocked() {
		return
	}
	s.isRoundScheduled = true
	if waitForRound := s.resource.WaitForRound; waitForRound != nil {
		tenantCount := s.queue.CountTenants()
		go func() { s.finishRound(startedAt, waitForRound(tenantCount)) }()
		return
	}
	s.delayedAt.Store(new(s.advancedAt))
	time.AfterFunc(dispatchPeriod, func() { s.finishRound(startedAt, 0) })
}

func (s *Scheduler) finishRound(startedAt time.Time, repaidCost float64) {
	s.mutex.Lock()
	s.isRoundScheduled = false
	if now := time.Now(); now.Sub(startedAt) >= dispatchPeriod {
		s.delayedAt.Store(&now)
	}
	s.queue.Repay(repaidCost)
	s.dispatchAndUnlock(startedAt)
}

func (s *Scheduler) dispatchAndUnlock(startedAt time.Time) {
	s.advanceLocked(time.Now())
	var started []waiter
	for s.hasFreeSlotLocked() {
		entry := s.queue.Pop()
		if entry == nil {
			break
		}
		s.usedSlotCount++
		started = append(started, entry.Value.(waiter))
	}
	s.mutex.Unlock()
	for _, current := range started {
		current.expiry.Stop()
		current.resume(true)
	}
	// The round includes the work that has just started.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduleRoundLocked(startedAt)
}
