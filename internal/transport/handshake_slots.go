package transport

import (
	"container/list"
	"sync"
	"time"
)

const (
	// maxQueuedHandshakeCount bounds the connections that wait for a slot, with about 15 KiB each.
	maxQueuedHandshakeCount = 4096
	// A connection keeps its slot for the grace period while others wait. The period is long while most connections
	// authenticate, so that a burst of real clients evicts none, and short while most do not, so that the slots turn over.
	minHandshakeGracePeriod = 250 * time.Millisecond
	maxHandshakeGracePeriod = DefaultDialTimeout
)

// slotPool admits up to maxCount unauthenticated connections. A free slot goes to the newest waiting connection,
// so a real client does not wait behind a queue of hostile ones.
type slotPool struct {
	maxCount int

	mutex sync.Mutex
	// The lists have values of type *slot, oldest first. An evicted slot is taken until its memory is released.
	queued, active, evicted list.List
	// failureRatio is the moving average, over about maxCount slots, of those that ended without authentication.
	failureRatio float64
	timer        *time.Timer
}

// slot is one connection's use of a slotPool, whose mutex guards it.
type slot struct {
	// element belongs to owner, or both are nil.
	owner       *list.List
	element     *list.Element
	isReleased  bool
	activatedAt time.Time
	// isOutcomePending is set from the activation until failureRatio includes the slot.
	isOutcomePending bool
	evict            func()
	// dequeued is closed when the slot leaves the queue.
	dequeued chan struct{}
}

// acquire waits until s is active, or returns false. evict must cause a call of release.
func (p *slotPool) acquire(s *slot, evict func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.isReleased {
		return true
	}
	if p.queued.Len() >= maxQueuedHandshakeCount {
		p.moveLocked(p.queued.Front().Value.(*slot), nil)
	}
	s.evict, s.dequeued = evict, make(chan struct{})
	p.moveLocked(s, &p.queued)
	if p.assignLocked(); s.owner == &p.queued {
		p.mutex.Unlock()
		select {
		case <-s.dequeued:
		case <-time.After(prefaceTimeout):
		}
		p.mutex.Lock()
	}
	return s.owner == &p.active
}

// release may precede acquire, which then returns at once, and may be repeated.
func (p *slotPool) release(s *slot, isAuthenticated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.isOutcomePending {
		s.isOutcomePending = false
		if p.failureRatio -= p.failureRatio / float64(p.maxCount); !isAuthenticated {
			p.failureRatio += 1 / float64(p.maxCount)
		}
	}
	p.freeLocked(s)
}

// free is release for a connection whose outcome is still unknown. A later release records the outcome.
func (p *slotPool) free(s *slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeLocked(s)
}

func (p *slotPool) freeLocked(s *slot) {
	s.isReleased, s.evict = true, nil
	p.moveLocked(s, nil)
	p.assignLocked()
}

// moveLocked appends s to target, which may be nil.
func (p *slotPool) moveLocked(s *slot, target *list.List) {
	if s.owner == &p.queued {
		close(s.dequeued)
	}
	if s.owner != nil {
		s.owner.Remove(s.element)
	}
	if s.owner, s.element = target, nil; target != nil {
		s.element = target.PushBack(s)
	}
}

// assignLocked serves the queue with the free slots, and evicts for the rest of it.
func (p *slotPool) assignLocked() {
	for p.queued.Len() > 0 && p.active.Len()+p.evicted.Len() < p.maxCount {
		newest := p.queued.Back().Value.(*slot)
		newest.activatedAt, newest.isOutcomePending = time.Now(), true
		p.moveLocked(newest, &p.active)
	}
	stopTimer(p.timer)
	gracePeriod := maxHandshakeGracePeriod - time.Duration(min(2*p.failureRatio, 1)*float64(maxHandshakeGracePeriod-minHandshakeGracePeriod))
	for p.queued.Len() > p.evicted.Len() && p.active.Len() > 0 {
		oldest := p.active.Front().Value.(*slot)
		if delay := gracePeriod - time.Since(oldest.activatedAt); delay > 0 {
			p.timer = time.AfterFunc(delay, p.assign)
			return
		}
		p.moveLocked(oldest, &p.evicted)
		go oldest.evict()
	}
}

func (p *slotPool) assign() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.assignLocked()
}
