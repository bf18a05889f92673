package storage

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
)

// scheduler is the queue of replicas with pending input. A replica is in it at most once, which
// bounds it.
type scheduler struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	queue    []*replica
	closed   bool
	// blockedTicks counts the ticks at which a replica has waited since a worker last took one.
	blockedTicks int
}

func (s *scheduler) initialize() {
	s.nonEmpty.L = &s.mutex
}

func (s *scheduler) push(member *replica) {
	s.mutex.Lock()
	s.queue = append(s.queue, member)
	s.mutex.Unlock()
	s.nonEmpty.Signal()
}

// pop waits for a replica. It returns nil once the scheduler is closed.
func (s *scheduler) pop() *replica {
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

// countBlockedTime runs once per tick, and returns for how long every worker has been blocked.
func (s *scheduler) countBlockedTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) > 0 {
		s.blockedTicks++
	}
	return time.Duration(s.blockedTicks) * lifecycle.TickInterval
}

func (s *scheduler) close() {
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	s.nonEmpty.Broadcast()
}

func (n *Node) runRaftWorker() {
	var spare inbox
	for member := n.scheduler.pop(); member != nil && !n.scope.IsStopped(); member = n.scheduler.pop() {
		member.processInbox(&spare)
	}
}

// runTicker drives the failure detector and wakes the replicas whose timers are due. An idle
// replica costs one atomic load per round.
func (n *Node) runTicker() {
	ticker := time.NewTicker(lifecycle.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-n.scope.Done():
			return
		}
		n.advanceHealth()
		n.sampleLoad()
		n.peers.Tick(n.getHealth().IsOverloaded)
		now := n.scope.GetUptime()
		for _, member := range n.replicas.load().byShard {
			if time.Duration(member.nextTickAt.Load()) <= now {
				member.enqueueTick()
			}
		}
	}
}

// tickAllReplicas makes every replica react at once to a change in a peer or in the disk.
func (n *Node) tickAllReplicas() {
	for _, member := range n.replicas.load().byShard {
		member.enqueueTick()
	}
}
