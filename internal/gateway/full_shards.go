package gateway

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// fullShardListLifetime outlasts a client's backoff, so that its retry is refused too.
const fullShardListLifetime = 2 * wire.FullDiskRetryAfter

var fullShardRefusal = wire.NewRefusal(wire.CodeUnavailable, wire.FullDiskRetryAfter,
	"the request adds data to a shard whose disks are full; send deletes in a request of their own")

// fullShardList is a storage node's latest Load.FullShardIds. It is immutable.
type fullShardList struct {
	shardIDs []uint64
	// expiresAt is a gateway age.
	expiresAt time.Duration
}

func (g *Gateway) recordFullShards(age time.Duration, node *storageNode, shardIDs []uint64) {
	if len(shardIDs) > 0 {
		node.fullShards.Store(&fullShardList{shardIDs, age + fullShardListLifetime})
		g.fullShardsUntil.Store(int64(age + fullShardListLifetime))
	} else if node.fullShards.Load() != nil {
		node.fullShards.Store(nil)
	}
}

// refuseWritesIfShardIsFullLocked refuses every write of an action's request if a full shard would refuse one. The
// action cannot finish, and would otherwise fail with its deletes and its writes to other shards applied. The
// writes to that shard are left to its leader, whose response renews or clears its list.
func (e *execution) refuseWritesIfShardIsFullLocked(now time.Time) {
	age := e.gateway.getAge(now)
	if age >= time.Duration(e.gateway.fullShardsUntil.Load()) || e.info.IsStandalone {
		return
	}
	view := e.gateway.view.Load()
	shardID, found := e.findFullShardLocked(age, view)
	if !found {
		return
	}
	refusedCount := 0
	for index, operation := range e.request.Operations {
		// The resolution of an earlier write's outcome is no part of the action's changes.
		if e.results[index] == nil && operation.IsWrite() && operation.Type != wire.OpResolve && view.table.FindRoute(e.tasks[index].hash).ShardID != shardID {
			e.setResultLocked(index, fullShardRefusal)
			refusedCount++
		}
	}
	e.countRefusals(causeStorage, refusedCount)
}

// findFullShardLocked returns a full shard to which the request adds data. It ignores Redis commands, because a
// sidecar merges those of unrelated connections.
func (e *execution) findFullShardLocked(age time.Duration, view *view) (shardID uint64, found bool) {
	for index, operation := range e.request.Operations {
		if e.results[index] != nil || operation.IsRedis() || !operation.AddsData() {
			continue
		}
		route := view.table.FindRoute(e.tasks[index].hash)
		if nodeIndex := view.findNode(route.LeaderNodeID); nodeIndex != noNode {
			if list := view.nodes[nodeIndex].fullShards.Load(); list != nil && age < list.expiresAt && slices.Contains(list.shardIDs, route.ShardID) {
				return route.ShardID, true
			}
		}
	}
	return 0, false
}
