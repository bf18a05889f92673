package gateway

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A larger partition gets no snapshot, so all of them together take under 3 MiB.
	maxSnapshotRows  = 1024
	maxSnapshotBytes = 128 << 10
	// minHitsPerLoad is about the number of requests that a snapshot must answer to be worth its load. After
	// fewer, the wait before the next load doubles.
	minHitsPerLoad  = 8
	minLoadBackoff  = 2 * time.Millisecond
	maxLoadBackoff  = 8 * time.Second
	snapshotTimeout = time.Second
)

// hotPartition is a partition of which the gateway tries to keep a current snapshot.
type hotPartition struct {
	id       partitionID
	key      []byte
	policy   HotPartitionPolicy
	snapshot atomic.Pointer[partitionCacheEntry]
	// loadAt is the gateway's age from which a load may start.
	loadAt atomic.Int64

	mutex        sync.Mutex
	load         transport.Pending
	failureCount int
}

// partitionCacheEntry has all rows of a partition at evidence.DataIndex. It is immutable, apart from hitCount.
type partitionCacheEntry struct {
	partition   *hotPartition
	shardID     uint64
	evidence    *wire.ReadEvidence
	touchHashes []uint64
	// items is in sort key order.
	items    []*wire.Item
	hitCount atomic.Int64
}

// GetEvidence implements readplan.Snapshot.
func (s *partitionCacheEntry) GetEvidence() *wire.ReadEvidence { return s.evidence }

// groupCachedReadsLocked returns the request's gets of partition if its snapshot may answer them, or nil. Any
// other operation on the partition sends them all to the leader, which keeps their order.
func (e *execution) groupCachedReadsLocked(now time.Time, plan *readPlan, partition *hotPartition) *readplan.Attempt {
	if partition.id.namespaceID != e.namespace.Id {
		return nil
	}
	var taskIndexes []int32
	for index := range e.tasks {
		switch task := &e.tasks[index]; {
		case task.hash != partition.id.hash || e.results[index] != nil:
		case task.isDeclared:
			// A read from a snapshot would never fill the cache.
			return nil
		case task.operation.Type != wire.OpGet || !bytes.Equal(task.operation.PartitionKey, partition.key):
			// The next read would otherwise spend a round trip on a validation that fails.
			if snapshot := partition.snapshot.Load(); snapshot != nil && task.operation.IsWrite() {
				snapshot.discard(plan.Cluster.age)
			}
			return nil
		default:
			taskIndexes = append(taskIndexes, int32(index))
		}
	}
	if len(taskIndexes) == 0 {
		return nil
	}
	route, snapshot := plan.Cluster.view.table.FindRoute(partition.id.hash), partition.snapshot.Load()
	if !partition.policy.ShouldValidate(e.needsNodeLocked(plan.Cluster.view, route.LeaderNodeID)) {
		return nil
	}
	plan.Cluster.probeLateReplicas(route.ShardID, e.namespace.Id)
	if snapshot == nil || snapshot.shardID != route.ShardID {
		e.startSnapshotLoad(now, plan, partition)
		return nil
	}
	return &readplan.Attempt{
		Source: readplan.SourceSnapshot, Route: route, TaskIndexes: taskIndexes, TouchHashes: snapshot.touchHashes, Snapshot: snapshot,
	}
}

// needsNodeLocked reports whether the node leads the shard of a task outside the hot partitions.
func (e *execution) needsNodeLocked(view *view, nodeID uint64) bool {
	partitions, previousHash := e.gateway.hotPartitions.list(), wire.MetadataHash
	for index := range e.tasks {
		hash := e.tasks[index].hash
		if e.tasks[index].state == readplan.TaskCached {
			continue
		}
		if hash != previousHash && view.table.FindRoute(hash).LeaderNodeID == nodeID &&
			!slices.ContainsFunc(partitions, func(partition *hotPartition) bool { return partition.id.hash == hash }) {
			return true
		}
		previousHash = hash
	}
	return false
}

// readSnapshotLocked returns the results of the attempt's gets, or nil if the tenant has no memory for them.
func (e *execution) readSnapshotLocked(attempt *readplan.Attempt) []*wire.Result {
	snapshot := attempt.Snapshot.(*partitionCacheEntry)
	items, sizeBytes := snapshot.items, 0
	results := wire.ResultPool.Allocate(e.resources.arena, len(attempt.TaskIndexes))
	for position, index := range attempt.TaskIndexes {
		found, isPresent := slices.BinarySearchFunc(items, e.tasks[index].operation.SortKey, func(item *wire.Item, sortKey []byte) int {
			return bytes.Compare(item.SortKey, sortKey)
		})
		if result := results[position]; isPresent {
			result.Value, result.Version, result.ExpiresAtMs = items[found].Value, items[found].Version, items[found].ExpiresAtMs
			sizeBytes += len(result.Value)
		} else {
			result.Code = wire.CodeNotFound
		}
	}
	if !e.resources.resultCharge.TryAdd(min(sizeBytes, e.request.ResponseBudget())) {
		return nil
	}
	snapshot.hitCount.Add(1)
	return results
}

// startSnapshotLoad scans the partition on its leader, on behalf of the request's tenant. The scan needs no
// confirmation, because every use of the snapshot is validated.
func (e *execution) startSnapshotLoad(now time.Time, plan *readPlan, partition *hotPartition) {
	g, view := e.gateway, plan.Cluster.view
	route := view.table.FindRoute(partition.id.hash)
	loadAt, nodeIndex := partition.loadAt.Load(), view.findNode(route.LeaderNodeID)
	if int64(plan.Cluster.age) < loadAt || nodeIndex == noNode || !view.nodes[nodeIndex].isAvailable(plan.Cluster.age) ||
		!partition.loadAt.CompareAndSwap(loadAt, int64(plan.Cluster.age+snapshotTimeout)) {
		return
	}
	touchHashes := []uint64{wire.HashTouchedPartition(partition.key)}
	snapshot := &partitionCacheEntry{partition: partition, shardID: route.ShardID, touchHashes: touchHashes}
	request := &wire.Request{}
	e.initializeStorageRequest(now, request, view.clusterID)
	request.SetTimeout(snapshotTimeout)
	request.ReservedResponseBytes = maxSnapshotBytes
	request.Operations = []*wire.Operation{{Type: wire.OpScan, PartitionKey: partition.key, Options: &wire.OperationOptions{Limit: maxSnapshotRows}}}
	request.ReadQuery = &wire.ReadQuery{ShardIds: []uint64{route.ShardID}, TouchHashCounts: []uint32{1}, TouchHashes: snapshot.touchHashes}
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	partition.load.Cancel()
	// After an error, the next load starts when this one would have timed out.
	partition.load, _ = view.nodes[nodeIndex].channel.Start(wire.Method_METHOD_EXECUTE, request, func(payload []byte, err error) {
		if err == nil && snapshot.parseResponse(bytes.Clone(payload)) {
			partition.snapshot.Store(snapshot)
		} else {
			partition.scheduleLoad(time.Since(g.startedAt), false)
		}
	})
}

// parseResponse reports whether payload has the whole partition, with no write to it in flight.
func (s *partitionCacheEntry) parseResponse(payload []byte) bool {
	response, err := wire.DecodeResponse(payload)
	if err != nil || len(response.Results) != 1 || len(response.ReadEvidence) != 1 {
		return false
	}
	page := response.Results[0]
	s.evidence, s.items = response.ReadEvidence[0], page.GetDetail().GetItems()
	return page.Code == wire.CodeOK && page.GetDetail().GetResumeAfter() == nil && s.evidence.DataIndex >= max(s.evidence.TouchIndex, 1)
}

// discard runs when a validation has failed, or the gateway forwards a write to the partition.
func (s *partitionCacheEntry) discard(age time.Duration) {
	if s.partition.snapshot.CompareAndSwap(s, nil) {
		s.partition.scheduleLoad(age, s.hitCount.Load() >= minHitsPerLoad)
	}
}

func (p *hotPartition) scheduleLoad(age time.Duration, wasUseful bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failureCount++; wasUseful {
		p.failureCount = 0
	}
	p.loadAt.Store(int64(age + p.policy.GetLoadBackoff(p.failureCount)))
}

func (p *hotPartition) cancelLoad() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.load.Cancel()
}
