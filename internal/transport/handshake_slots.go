package transport

import (
	"container/list"
	"math"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
)

// A connection keeps its slot for a grace period while others wait. The period is long while most connections
// authenticate, so that a burst of real clients evicts none. While most do not, it is so short that the slots
// turn over as fast as a full port admits connections.
const maxHandshakeGracePeriod = DefaultDialTimeout

// failureTimeConstant is how slowly a pool forgets its failures, which after a flood or health checks say nothing of the next burst.
const failureTimeConstant = time.Second

// floodFailureRatio is the failureRatio above which a pool limits its working slots.
const floodFailureRatio = 1.0 / 8

// A slotPool has a reserve of maxCount/reserveSlotDivisor more slots. A connection skips the queue for one if its
// host has at most half that many connections in the pool. So one host's slow handshakes delay no other host.
const reserveSlotDivisor = 8

// slotPool admits up to maxCount unauthenticated connections. A free slot goes to the newest waiting connection,
// so a real client does not wait behind a queue of hostile ones. The port's cap bounds the queue. Nothing else may
// remove from it: a peer would reconnect and overtake a real client, more often than slots become free.
type slotPool struct {
	maxCount int
	// maxWorkingCount, unless 0, pauses the evictions before the long grace period while that many slots are changing
	// hands or wait for a CPU. A longer run queue would delay real clients past their grace period. See also isThrottledLocked.
	maxWorkingCount int

	mutex sync.Mutex
	// The lists have values of type *slot, oldest first. An evicted slot is taken until its memory is released.
	// A working slot has not yet waited for its peer, so it has the long grace period, and an active one has.
	queued, working, active, evicted list.List
	// countByHost counts the slots in the lists.
	countByHost map[string]int
	// failureRatio is the moving average, over about maxCount slots, of those that ended without authentication.
	failureRatio float64
	// decayedAt is the time at which failureRatio holds, or zero before the first outcome.
	decayedAt time.Time
	timer     *time.Timer
}

// slot is one connection's use of a slotPool, whose mutex guards it.
type slot struct {
	// host is the result of getSourceHost. It is set before acquire.
	host string
	// element belongs to owner, or both are nil.
	owner      *list.List
	element    *list.Element
	isReleased bool
	// movedAt is when the slot entered working or active.
	movedAt time.Time
	// isOutcomePending is set from the activation until failureRatio includes the slot.
	isOutcomePending bool
	evict            func()
	// dequeued is closed when the slot leaves the queue.
	dequeued chan struct{}
}

// acquire waits until s has a slot, or returns false. evict must cause a call of release.
func (p *slotPool) acquire(s *slot, evict func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.isReleased {
		return true
	}
	s.evict, s.dequeued = evict, make(chan struct{})
	p.moveLocked(s, &p.queued)
	if reserveCount := p.maxCount / reserveSlotDivisor; p.countByHost[s.host] <= reserveCount/2 && p.countTakenLocked() < p.maxCount+reserveCount {
		p.grantLocked(s)
	}
	if p.assignLocked(); s.owner == &p.queued {
		p.mutex.Unlock()
		<-s.dequeued
		p.mutex.Lock()
	}
	return s.owner == &p.working
}

// startGracePeriod precedes each wait for the peer. Only the first has an effect.
func (p *slotPool) startGracePeriod(s *slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.owner == &p.working {
		s.movedAt = time.Now()
		p.moveLocked(s, &p.active)
		p.assignLocked()
	}
}

// getDelayEnd returns when s has last waited for the server, or zero if it has not.
func (p *slotPool) getDelayEnd(s *slot) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.owner == &p.queued {
		return time.Now()
	}
	return s.movedAt
}

// release may precede acquire, which then returns at once, and may be repeated.
func (p *slotPool) release(s *slot, isAuthenticated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.isOutcomePending {
		s.isOutcomePending = false
		p.failureRatio, p.decayedAt = p.getFailureRatioLocked(), time.Now()
		if p.failureRatio -= p.failureRatio / float64(p.maxCount); !isAuthenticated {
			p.failureRatio += 1 / float64(p.maxCount)
		}
	}
	p.freeLocked(s)
}

func (p *slotPool) getFailureRatioLocked() float64 {
	if p.decayedAt.IsZero() {
		return p.failureRatio
	}
	return p.failureRatio * math.Exp(-float64(time.Since(p.decayedAt))/float64(failureTimeConstant))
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
		if p.countByHost[s.host]--; p.countByHost[s.host] == 0 {
			delete(p.countByHost, s.host)
		}
	}
	if s.owner, s.element = target, nil; target != nil {
		s.element = target.PushBack(s)
		if p.countByHost == nil {
			p.countByHost = map[string]int{}
		}
		p.countByHost[s.host]++
	}
}

func (p *slotPool) countTakenLocked() int { return p.working.Len() + p.active.Len() + p.evicted.Len() }

// countMissingLocked returns the number of queued connections for which no slot is free or being evicted.
func (p *slotPool) countMissingLocked() int {
	return p.queued.Len() - p.evicted.Len() - max(p.maxCount-p.countTakenLocked(), 0)
}

func (p *slotPool) grantLocked(s *slot) {
	s.movedAt, s.isOutcomePending = time.Now(), true
	p.moveLocked(s, &p.working)
}

// isThrottledLocked reports whether the queue must wait for the working slots. The handshakes of a flood would
// otherwise fill the run queue, in which the accept loop and the established connections wait too.
func (p *slotPool) isThrottledLocked() bool {
	return p.maxWorkingCount > 0 && p.working.Len() >= p.maxWorkingCount && p.getFailureRatioLocked() > floodFailureRatio
}

// assignLocked serves the queue with the free slots, and evicts for the rest of it.
func (p *slotPool) assignLocked() {
	for p.queued.Len() > 0 && p.countTakenLocked() < p.maxCount && !p.isThrottledLocked() {
		p.grantLocked(p.queued.Back().Value.(*slot))
	}
	stopTimer(p.timer)
	minGracePeriod := connlimit.GetGracePeriod(p.maxCount)
	gracePeriod := maxHandshakeGracePeriod - time.Duration(min(2*p.getFailureRatioLocked(), 1)*float64(maxHandshakeGracePeriod-minGracePeriod))
	delay := min(p.evictLocked(&p.active, gracePeriod), p.evictLocked(&p.working, maxHandshakeGracePeriod))
	if p.countMissingLocked() > 0 {
		p.timer = time.AfterFunc(delay, p.assign)
	}
}

// evictLocked evicts from owner for the queue, and returns the time until it may evict again.
func (p *slotPool) evictLocked(owner *list.List, gracePeriod time.Duration) time.Duration {
	for p.countMissingLocked() > 0 && owner.Len() > 0 {
		oldest := owner.Front().Value.(*slot)
		if p.maxWorkingCount > 0 && p.working.Len()+p.evicted.Len() >= p.maxWorkingCount {
			gracePeriod = maxHandshakeGracePeriod
		}
		if delay := gracePeriod - time.Since(oldest.movedAt); delay > 0 {
			return delay
		}
		p.moveLocked(oldest, &p.evicted)
		go oldest.evict()
	}
	return maxHandshakeGracePeriod
}

func (p *slotPool) assign() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.assignLocked()
}
