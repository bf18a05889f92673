package quota

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admission/fairqueue"
)

// dispatchPeriod is the time between two rounds of a Scheduler while work waits. Each round costs a wake-up.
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
}

// A Scheduler runs a fairqueue.Queue on the clock. A nil Scheduler delays nothing. It is safe for concurrent use.
type Scheduler struct {
	resource Resource

	mutex         sync.Mutex
	queue         fairqueue.Queue
	usedSlotCount int
	isTimerSet    bool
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
	return &Scheduler{resource: resource, queue: fairqueue.Queue{Burst: resource.Burst}}
}

func (s *Scheduler) advanceLocked(now time.Time) (ratePerSecond float64) {
	ratePerSecond = s.resource.GetRate(now)
	s.queue.Advance(now, ratePerSecond)
	return ratePerSecond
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

// Charge adds the cost of work that could not wait to the debt of tenant.
func (s *Scheduler) Charge(now time.Time, tenant any, cost float64) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(now)
	s.queue.Charge(tenant, cost)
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

// PredictWait returns how long further work of tenant would wait at the present rate.
func (s *Scheduler) PredictWait(now time.Time, tenant any, isInProgress bool) time.Duration {
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.predictWaitLocked(s.advanceLocked(now), tenant, isInProgress)
}

func (s *Scheduler) predictWaitLocked(ratePerSecond float64, tenant any, isInProgress bool) time.Duration {
	return time.Duration(s.queue.PredictCost(tenant, isInProgress) / ratePerSecond * float64(time.Second))
}

// Enqueue adds work for which TryStart has failed. It calls resume once, on another goroutine, and resume must
// not block. isTurn is false if work.MaxWait has passed; the work then has no slot and has not been charged.
func (s *Scheduler) Enqueue(work Work, resume func(isTurn bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enqueueLocked(work, resume)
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
	s.setTimerLocked()
	return expiry
}

// Wait is TryStart and, if that fails, Enqueue. It returns the argument of resume, and whether the work had to wait.
// The end of ctx has the effect of work.MaxWait.
func (s *Scheduler) Wait(ctx context.Context, work Work) (isTurn, hasWaited bool) {
	if s == nil {
		return true, false
	}
	s.mutex.Lock()
	ratePerSecond := s.advanceLocked(time.Now())
	isTurn = s.tryStartLocked(work.Tenant, work.Cost)
	if isTurn || work.MaxPredictedWait != 0 && s.predictWaitLocked(ratePerSecond, work.Tenant, work.IsInProgress) > work.MaxPredictedWait {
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

// ReleaseSlot ends work that has started, if the resource has a SlotCount.
func (s *Scheduler) ReleaseSlot() {
	s.mutex.Lock()
	s.usedSlotCount--
	s.dispatchAndUnlock()
}

func (s *Scheduler) setTimerLocked() {
	if s.isTimerSet || s.queue.CountWaiting() == 0 || !s.hasFreeSlotLocked() {
		return
	}
	s.isTimerSet = true
	time.AfterFunc(dispatchPeriod, func() {
		s.mutex.Lock()
		s.isTimerSet = false
		s.dispatchAndUnlock()
	})
}

func (s *Scheduler) dispatchAndUnlock() {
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
	s.setTimerLocked()
	s.mutex.Unlock()
	for _, current := range started {
		current.expiry.Stop()
		current.resume(true)
	}
}
