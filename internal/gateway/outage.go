package gateway

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// outageTable has the shards that have served nothing since an operation failed. Operations wait for a
// failover, but once an outage is MaxParkTime old each gets one attempt and is then refused. That attempt
// also finds the end of an outage that needed no election.
type outageTable struct {
	// mutex serializes the writers of byShard, which is copied on write and nil while it is empty.
	mutex   sync.Mutex
	byShard atomic.Pointer[map[uint64]outage]
}

type outage struct {
	// term is that of the failed route. A new leader gets the full time.
	term      uint64
	startedAt time.Time
}

func (t *outageTable) load() map[uint64]outage {
	if outages := t.byShard.Load(); outages != nil {
		return *outages
	}
	return nil
}

// recordFailure returns the age of the outage of route.
func (t *outageTable) recordFailure(now time.Time, route *topology.Route) time.Duration {
	if known, found := t.load()[route.ShardID]; found && known.term >= route.Term {
		return now.Sub(known.startedAt)
	}
	t.update(func(outages map[uint64]outage) { outages[route.ShardID] = outage{route.Term, now} })
	return 0
}

// getAge returns 0 if the shard has no outage.
func (t *outageTable) getAge(now time.Time, shardID uint64) time.Duration {
	if known, found := t.load()[shardID]; found {
		return max(now.Sub(known.startedAt), 0)
	}
	return 0
}

func (t *outageTable) recordSuccess(shardID uint64) {
	if _, found := t.load()[shardID]; found {
		t.update(func(outages map[uint64]outage) { delete(outages, shardID) })
	}
}

// recordLeaders ends the outages of the shards that a node has just reported as served. An outage that needed no election
// would otherwise last until the shard's next operation, and deny that one the wait for a later failover.
func (t *outageTable) recordLeaders(leaders []*wire.ShardLeader) {
	for _, leader := range leaders {
		if t.isAffected(leader) {
			t.recordSuccess(leader.ShardId)
		}
	}
}

// isAffected reports whether the shard of leader has an outage that began in its term or before.
func (t *outageTable) isAffected(leader *wire.ShardLeader) bool {
	known, found := t.load()[leader.ShardId]
	return found && leader.Term >= known.term
}

func (t *outageTable) update(change func(map[uint64]outage)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outages := map[uint64]outage{}
	maps.Copy(outages, t.load())
	if change(outages); len(outages) == 0 {
		t.byShard.Store(nil)
	} else {
		t.byShard.Store(&outages)
	}
}

// outageVerdicts has one dispatch's answers by shard ID, so that a shard's writes are all refused or all
// kept, whatever other executions record meanwhile.
type outageVerdicts map[uint64]bool

// isLongOutage records a failure on route, and reports whether waiting for its leader is futile.
func (o *outageVerdicts) isLongOutage(g *Gateway, now time.Time, v *view, route *topology.Route) bool {
	isLong, found := (*o)[route.ShardID]
	if !found {
		isLong = g.outages.recordFailure(now, route) >= g.config.MaxParkTime || v.isUnreachable(g.getAge(now), v.findNode(route.LeaderNodeID))
		if *o == nil {
			*o = outageVerdicts{}
		}
		(*o)[route.ShardID] = isLong
	}
	return isLong
}
