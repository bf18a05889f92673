package replica

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
)

// scheduler has the replicas with pending input. A replica is in at most one of its queues, once, which
// bounds them.
type scheduler struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	// queue waits for the workers, and inlineQueue for Set.runInlinePasses.
	queue, inlineQueue []*Replica
	closed             bool
	// blockedTicks counts the ticks at which a replica has waited since a worker last took one.
	blockedTicks int
}

func (s *scheduler) initialize() {
	s.nonEmpty.L = &s.mutex
}

func (s *scheduler) push(member *Replica) {
	s.mutex.Lock()
	s.queue = append(s.queue, member)
	s.mutex.Unlock()
	s.nonEmpty.Signal()
}

func (s *scheduler) pushInline(member *Replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inlineQueue = append(s.inlineQueue, member)
}

// takeInline moves inlineQueue to the end of members.
func (s *scheduler) takeInline(members []*Replica) []*Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	members = append(members, s.inlineQueue...)
	clear(s.inlineQueue)
	s.inlineQueue = s.inlineQueue[:0]
	return members
}

// pop waits for a replica. It returns nil once the scheduler is closed.
func (s *scheduler) pop() *Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) == 0 && !s.closed {
		s.nonEmpty.Wait()
	}
	if s.closed {
		return nil
	}
	member := s.queue[0]
	s.queue[0] = nil
	s.queue, s.blockedTicks = s.queue[1:], 0
	return member
}

func (s *scheduler) countBlockedTicks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) > 0 {
		s.blockedTicks++
	}
	return s.blockedTicks
}

func (s *scheduler) close() {
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	s.nonEmpty.Broadcast()
}

func (s *Set) runRaftWorker() {
	for member := s.scheduler.pop(); member != nil && !s.config.Scope.IsStopped(); member = s.scheduler.pop() {
		member.processInbox(false)
		s.config.Loops.RunDeferredTasks()
	}
}

// TickDue wakes the replicas whose timers are due. An idle replica costs one atomic load.
func (s *Set) TickDue() {
	now := s.config.Scope.GetUptime()
	for _, member := range s.GetTable().ByShard {
		if time.Duration(member.nextTickAt.Load()) <= now {
			member.enqueueTick()
		}
	}
}

// CountBlockedTime runs once per tick, and returns for how long every worker has been blocked.
func (s *Set) CountBlockedTime() time.Duration {
	return time.Duration(s.scheduler.countBlockedTicks()) * lifecycle.TickInterval
}

// TickAll makes every replica react at once to a change in a peer or in the disk.
func (s *Set) TickAll() {
	for _, member := range s.GetTable().ByShard {
		member.enqueueTick()
	}
}
