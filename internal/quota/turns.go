package quota

import (
	"container/list"
	"time"
)

// The later requests of admitted actions can be wider than their first ones, and so exceed Quota.MaxOutstandingCalls together.
// Refusing them would break those actions, so they wait in order. They count as outstanding meanwhile, which refuses new actions.

// turnQueue is guarded by Tenant.mutex.
type turnQueue struct {
	// startedCalls counts the calls of the reservations that have their turn.
	startedCalls int
	// waiters has the type *turn. It is empty while there is room, unless the limit has just been raised.
	waiters list.List
}

// A turn belongs to one reservation of a tenant with Quota.MaxOutstandingCalls. Tenant.mutex guards it.
type turn struct {
	callCount  int
	hasStarted bool
	// element, timer and resume are set while the turn waits.
	element *list.Element
	timer   *time.Timer
	resume  func(*Refusal)
}

// NeedsTurn reports whether the request must call TakeTurn before it starts.
func (r *Reservation) NeedsTurn() bool {
	quota := r.request.Tenant.quota.Load()
	return quota != nil && quota.MaxOutstandingCalls != 0
}

// TakeTurn reports whether the request may start now. Otherwise resume runs at most once, on a goroutine of its own: with nil at
// the request's turn, or with a refusal after maxWait. Release ends the wait.
func (r *Reservation) TakeTurn(maxWait time.Duration, resume func(*Refusal)) (mayStart bool) {
	tenant, own := r.request.Tenant, &turn{callCount: r.request.Calls}
	r.turn = own
	tenant.mutex.Lock()
	defer tenant.mutex.Unlock()
	quota := tenant.quota.Load()
	if tenant.turns.hasRoom(quota) {
		tenant.turns.startTurn(own)
		return true
	}
	own.element = tenant.turns.waiters.PushBack(own)
	own.resume = resume
	own.timer = time.AfterFunc(maxWait, func() {
		tenant.mutex.Lock()
		wasWaiting := tenant.turns.removeWaiter(own)
		tenant.mutex.Unlock()
		if wasWaiting {
			resume(quota.newOutstandingRefusal())
		}
	})
	return false
}

func (t *Tenant) endTurn(ended *turn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	turns := &t.turns
	if turns.removeWaiter(ended); ended.hasStarted {
		turns.startedCalls -= ended.callCount
	}
	for turns.waiters.Len() > 0 && turns.hasRoom(t.quota.Load()) {
		next := turns.waiters.Front().Value.(*turn)
		turns.removeWaiter(next)
		turns.startTurn(next)
		go next.resume(nil)
	}
}

// hasRoom ignores the size of the next request. New actions keep the calls near the limit, so a large batch would otherwise never fit.
func (q *turnQueue) hasRoom(quota *namedQuota) bool {
	return quota == nil || quota.MaxOutstandingCalls == 0 || q.startedCalls < inProgressQuotaFactor*int(quota.MaxOutstandingCalls)
}

func (q *turnQueue) startTurn(started *turn) {
	started.hasStarted = true
	q.startedCalls += started.callCount
}

func (q *turnQueue) removeWaiter(waiter *turn) (wasWaiting bool) {
	if waiter.element == nil {
		return false
	}
	q.waiters.Remove(waiter.element)
	waiter.element = nil
	waiter.timer.Stop()
	return true
}
