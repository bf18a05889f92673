package invalidation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxInvalidationWait bounds the wait of a write, because the response to its whole frame waits with it. It outlasts an election.
	maxInvalidationWait = 500 * time.Millisecond
	// outageInvalidationWait replaces it for outageDuration after an append has failed, unless a later one succeeds.
	outageInvalidationWait = 25 * time.Millisecond
	outageDuration         = 2 * maxInvalidationWait
	// maxInFlightAppends makes the keys that arrive meanwhile share the next append.
	maxInFlightAppends = 4
	appendRetryDelay   = 10 * time.Millisecond
	// maxQueuedValueCount bounds the values that wait while the log is unavailable.
	maxQueuedValueCount = 256
)

// appender sends the invalidations and values of all shards that the node leads to the log's leader.
type appender struct {
	service *Service

	mutex         sync.Mutex
	pending       *pendingAppend
	inFlightCount int
	outageUntil   time.Time
	// leaderID is the node that probably leads the log, or 0. leaderTerm is the highest term of a push.
	leaderID, leaderTerm uint64
	// termContext ends when leaderTerm rises, and with it the calls to the former leader, which may be paused.
	termContext context.Context
	cancelTerm  context.CancelFunc
}

type pendingAppend struct {
	batch   *wire.CacheBatch
	receipt *cachelog.Receipt
	// generation is that of the positions in the batch's values.
	generation uint64
}

func (a *appender) initialize(service *Service) {
	a.service = service
	a.termContext, a.cancelTerm = context.WithCancel(service.config.Scope.Context())
}

func (a *appender) observeLeader(nodeID, term uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if term > a.leaderTerm {
		a.cancelTerm()
		a.termContext, a.cancelTerm = context.WithCancel(a.service.config.Scope.Context())
	}
	if term >= a.leaderTerm {
		a.leaderID = nodeID
		a.leaderTerm = term
	}
}

func (a *appender) getPendingLocked() *pendingAppend {
	if a.pending == nil {
		generation := a.service.host.ClusterState().GetGeneration()
		a.pending = &pendingAppend{batch: &wire.CacheBatch{}, receipt: cachelog.NewReceipt(), generation: generation}
	}
	return a.pending
}

// addInvalidation takes the hash range of the key's shard. flush must follow.
func (a *appender) addInvalidation(key cachelog.Key, hashRange *wire.HashRange) *cachelog.Receipt {
	a.service.config.Metrics.Invalidations.Inc()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pending := a.getPendingLocked()
	cachelog.AddInvalidation(pending.batch, key, hashRange)
	return pending.receipt
}

// addValue takes the generation of row.InvalidatedAt. flush must follow.
func (a *appender) addValue(row *wire.CachedRow, generation uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if pending := a.getPendingLocked(); pending.generation == generation && len(pending.batch.Values) < maxQueuedValueCount {
		pending.batch.Values = append(pending.batch.Values, row)
	}
}

// flush does not block.
func (a *appender) flush() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	taken := a.pending
	if taken != nil && a.inFlightCount < maxInFlightAppends && a.service.config.Scope.Spawn(func() { a.runAppend(taken) }) {
		a.pending = nil
		a.inFlightCount++
	}
}

func (a *appender) runAppend(taken *pendingAppend) {
	position := a.sendAppend(taken)
	a.mutex.Lock()
	a.inFlightCount--
	if position != 0 {
		a.outageUntil = time.Time{}
	} else if cachelog.CountInvalidations(taken.batch) > 0 {
		a.outageUntil = time.Now().Add(outageDuration)
	}
	a.mutex.Unlock()
	taken.receipt.Settle(taken.generation, position)
	a.flush()
}

// getMaxWait returns how long a write may wait for its invalidations. During an outage of the log, the wait would only delay the
// other calls of its frame.
func (a *appender) getMaxWait() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Now().Before(a.outageUntil) {
		return outageInvalidationWait
	}
	return maxInvalidationWait
}

// sendAppend returns the effective position of the batch, or 0. A repeated append only invalidates again.
func (a *appender) sendAppend(taken *pendingAppend) uint64 {
	s := a.service
	for deadline := time.Now().Add(maxInvalidationWait); time.Now().Before(deadline) && !s.config.Scope.IsStopped(); {
		nodeID, termContext := a.selectLeader()
		ctx, cancel := context.WithDeadline(termContext, deadline)
		response := s.router.call(ctx, &wire.CacheLogRequest{Generation: taken.generation, ToNodeId: nodeID, Append: taken.batch})
		cancel()
		if response.GetPosition() != 0 || cachelog.CountInvalidations(taken.batch) == 0 {
			return response.GetPosition()
		}
		a.mutex.Lock()
		if a.termContext == termContext {
			a.leaderID = response.GetLeaderNodeId()
		}
		a.mutex.Unlock()
		contexttime.Sleep(termContext, appendRetryDelay)
	}
	return 0
}

// selectLeader returns any replica of the log's shard while no leader is known, because that one can name it.
func (a *appender) selectLeader() (nodeID uint64, termContext context.Context) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.leaderID != 0 {
		return a.leaderID, a.termContext
	}
	for _, shard := range a.service.host.ClusterState().GetShards() {
		if shard.HashRange.Contains(wire.CacheLogHash) && len(shard.Replicas) > 0 {
			return shard.Replicas[rand.IntN(len(shard.Replicas))].NodeId, a.termContext
		}
	}
	return 0, a.termContext
}
