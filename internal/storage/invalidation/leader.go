package invalidation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxPushesPerSecond spaces the batches, each of which is a round trip to every node: by 5 ms with 120 nodes.
	maxPushesPerSecond = 24_000
	// maxBatchSpacing bounds that in a larger cluster. What a batch costs each node does not grow with the cluster.
	maxBatchSpacing = 5 * time.Millisecond
	// commitTimeout bounds the wait of a batch in the shard's queue.
	commitTimeout = time.Second
)

// leader runs a cachelog.Sequencer while the node leads the log's shard in one term and generation.
type leader struct {
	service          *Service
	member           *replica.Replica
	term, generation uint64
	ctx              context.Context
	cancel           context.CancelFunc
	wake             lifecycle.Signal

	mutex sync.Mutex
	// sequencer is nil once the leader has stopped.
	sequencer *cachelog.Sequencer
	// waiters is in the order of their positions.
	waiters []waiter
	// recipients is by node ID, and groupWakes wakes the goroutine of each of the sequencer's groups.
	recipients map[uint64]*recipient
	groupWakes []lifecycle.Signal
}

// waiter is an append that is not effective yet.
type waiter struct {
	position  uint64
	arrivedAt time.Time
	reply     func(*wire.CacheLogResponse)
}

// getLeader returns the running leader, or nil. It starts one if the node leads the log's shard, and the log is in use or hasAppend is set.
func (s *Service) getLeader(hasAppend bool) *leader {
	s.leaderMutex.Lock()
	defer s.leaderMutex.Unlock()
	if s.leader != nil && s.leader.ctx.Err() == nil {
		return s.leader
	}
	member, clusterState := s.findLogReplica(), s.host.ClusterState()
	if member == nil || clusterState == nil {
		return nil
	}
	current := member.GetLeadership()
	// A state from after the start of the leadership has every committed batch.
	state := member.GetState()
	if current == nil || !wire.RuleCacheGrants.IsActive(state.GetEntryVersion()) ||
		state.CacheLog.GetGeneration() > clusterState.GetGeneration() || !hasAppend && !cachelog.IsNeeded(state.CacheLog, clusterState) {
		return nil
	}
	started := &leader{
		service: s, member: member, term: current.Term, generation: clusterState.GetGeneration(), wake: lifecycle.NewSignal(),
		sequencer:  cachelog.NewSequencer(time.Now(), s.config.NodeID, current.Term, state.CacheLog, clusterState, &s.tail),
		recipients: map[uint64]*recipient{},
	}
	started.ctx, started.cancel = context.WithCancel(s.config.Scope.Context())
	if !s.config.Scope.Spawn(started.run) {
		started.cancel()
		return nil
	}
	s.config.Logger.Debug("invalidation log started", "term", current.Term, "position", state.CacheLog.GetPosition())
	s.appender.observeLeader(s.config.NodeID, current.Term)
	s.leader = started
	return started
}

// run ends with no batch in flight, so that the next leader of the same term cannot mistake that batch for its own.
func (l *leader) run() {
	defer l.stop()
	host := l.service.host
	timer := time.NewTimer(maintenanceInterval)
	defer timer.Stop()
	for l.ctx.Err() == nil {
		state, startedAt := host.ClusterState(), time.Now()
		if current := l.member.GetLeadership(); current == nil || current.Term != l.term || state.GetGeneration() != l.generation {
			return
		}
		l.mutex.Lock()
		l.sequencer.ObserveCluster(startedAt, state)
		l.answerWaitersLocked()
		next := l.sequencer.Propose()
		recipientCount := len(l.recipients)
		l.startPushersLocked()
		l.mutex.Unlock()
		if next == nil {
			timer.Reset(maintenanceInterval)
			select {
			case <-l.wake:
			case <-timer.C:
			case <-l.ctx.Done():
			}
			continue
		}
		if !host.CanAppend() || !l.commit(next) {
			return
		}
		contexttime.Sleep(l.ctx, min(time.Duration(recipientCount)*time.Second/maxPushesPerSecond, maxBatchSpacing)-time.Since(startedAt))
	}
}

func (l *leader) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cancel()
	for _, failed := range l.waiters {
		failed.reply(&wire.CacheLogResponse{})
	}
	l.sequencer = nil
	l.waiters = nil
}

// commit replicates next, and reports whether it has become the shard's log.
func (l *leader) commit(next *wire.CacheLog) bool {
	finished := make(chan struct{})
	l.member.SubmitWrite(&replica.Write{
		Request:  &wire.Request{CacheChange: &wire.CacheChange{Term: l.term, Log: next}},
		Deadline: time.Now().Add(commitTimeout),
		Finish:   func([]*wire.Result) { close(finished) },
	})
	select {
	case <-finished:
	case <-l.ctx.Done():
		return false
	}
	if log := l.member.GetState().GetCacheLog(); log.GetPosition() != next.Position || log.Term != l.term {
		return false
	}
	l.service.config.Metrics.Batches.Inc()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequencer.Commit()
	l.wakePushersLocked()
	l.answerWaitersLocked()
	return true
}

// append returns false if the leader has stopped. Otherwise it calls reply once, now if batch has only values.
func (l *leader) append(batch *wire.CacheBatch, reply func(*wire.CacheLogResponse)) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sequencer == nil {
		return false
	}
	if position := l.sequencer.Append(batch); cachelog.CountInvalidations(batch) > 0 {
		l.waiters = append(l.waiters, waiter{position, time.Now(), reply})
	} else {
		reply(&wire.CacheLogResponse{LeaderNodeId: l.service.config.NodeID})
	}
	l.wake.Notify()
	return true
}

func (l *leader) answerWaitersLocked() {
	if len(l.waiters) == 0 {
		return
	}
	effectivePosition := l.sequencer.GetEffectivePosition()
	l.waiters = slices.DeleteFunc(l.waiters, func(next waiter) bool {
		if next.position <= effectivePosition {
			next.reply(&wire.CacheLogResponse{Position: next.position})
		}
		return next.position <= effectivePosition
	})
}

// expireWaiters fails the appends whose senders have given up.
func (l *leader) expireWaiters(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiters = slices.DeleteFunc(l.waiters, func(next waiter) bool {
		isExpired := now.Sub(next.arrivedAt) > maxInvalidationWait
		if isExpired {
			next.reply(&wire.CacheLogResponse{LeaderNodeId: l.service.config.NodeID})
		}
		return isExpired
	})
}
