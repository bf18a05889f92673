package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/tracing"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const overloadRetryAfter = 50 * time.Millisecond

// execution is one request in progress. It is split into a readSet and one writeSet per shard,
// which fill disjoint results; the last one to finish sends the response and releases call.Arena.
// Key listings follow in further parts; see listingState. Only a readSet allocates in that arena once
// it has started, and nothing in it reaches a replica.
type execution struct {
	node        *Node
	call        *transport.Call
	request     *wire.Request
	admitted    bool
	reservation quota.Reservation
	memory      resultMemory
	// isOnWorker means that a request worker starts the request. Otherwise diskWork is what a worker continues with.
	isOnWorker bool
	diskWork   func()
	// usesLog is set once a part goes through a log.
	usesLog bool
	// isDelayUnrelated is set if a part runs a script or waits for an intent, which is no sign of load.
	isDelayUnrelated atomic.Bool
	// invalidationWait is the longest replica.Write.InvalidationWait. It is no sign of load either, or one slow pair of nodes
	// would make every node shed.
	invalidationWait atomic.Int64
	deadline         time.Time
	span             *tracing.Span
	// queueDelay is the time from the request's arrival until its start.
	queueDelay time.Duration
	// pacedFor is the wait for a turn of Node.largeReads or Node.listings, which is no part of queueDelay.
	pacedFor time.Duration
	listings listingState
	results  []*wire.Result
	// evidence answers request.ReadQuery.
	evidence []*wire.ReadEvidence
	// fills is nil unless the request has a cache position.
	fills *fillReport
	// unfinished counts the parts, plus one while they are being created.
	unfinished atomic.Int32

	// These are the memory of request, of the first readSet and of the response.
	decoded  wire.Request
	reads    readSet
	response wire.Response
	load     wire.Load
}

var executionPool = sync.Pool{New: func() any { return new(execution) }}

// recycle is for an execution that has replied, and that no other goroutine has seen since it started. That holds for most
// quorum reads, which are most requests. A late confirmation or a replica can still refer to any other.
func (e *execution) recycle() {
	clear(e.reads.shards)
	*e = execution{reads: readSet{shards: e.reads.shards[:0], shardSlots: e.reads.shardSlots[:0]}}
	executionPool.Put(e)
}

// Limiter returns the limiter that the node's server must share.
func (n *Node) Limiter() *quota.Limiter { return n.limiter }

func (n *Node) handleExecute(call *transport.Call) {
	e := executionPool.Get().(*execution)
	request := &e.decoded
	if err := call.Arena.DecodeRequestInto(request, call.Payload); err != nil {
		call.Fail(err)
		call.CloseConnection()
		return
	}
	if failure := call.Grant.AuthorizeStorageRequest(request); failure != nil {
		call.Reply(&wire.Response{Failure: failure})
		return
	}
	// A client names its namespace, and leaves the ID at that of the metadata. Its seeds may be storage nodes.
	if request.Namespace != "" && request.NamespaceId == wire.MetadataNamespaceID {
		call.Reply(&wire.Response{Failure: wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, "address="+n.config.Address+" is a storage node, not a gateway")})
		return
	}
	if n.scope.IsStopped() {
		call.Reply(&wire.Response{Failure: &wire.Result{Code: wire.CodeNotLeader}})
		return
	}
	if err := n.checkClusterID(request.ClusterId); err != nil {
		call.Reply(&wire.Response{Failure: wire.NewFailure(wire.CodeNotLeader, "%v", err)})
		return
	}
	if request.NamespaceId != wire.MetadataNamespaceID {
		background.RecordRequest(call.ReceivedAt)
	}
	if request.ReadQuery != nil && len(request.Operations) == 0 {
		n.answerReadQuery(call, e)
		e.recycle()
		return
	}
	if failure := request.CheckShardKey(); failure != nil {
		call.Reply(&wire.Response{Failure: failure})
		return
	}
	e.node = n
	e.call = call
	e.request = request
	e.deadline = call.ReceivedAt.Add(request.Timeout())
	if request.CachePosition != nil {
		e.fills = &fillReport{arrivedAt: n.invalidations.GetPosition()}
	}
	e.span = tracing.StartSpan(n.config.Tracer, "kvgate.storage/Execute", request, call.ReceivedAt)
	// The controller must keep working during an overload.
	if request.NamespaceId != wire.MetadataNamespaceID {
		now := time.Now()
		// A request without operations counts as one call, so that the limit on calls also bounds the queue.
		demand := quota.Request{Tenant: n.limiter.GetTenant(request.Tenant), Calls: max(len(request.Operations), 1), Bytes: len(call.Payload), IsInProgress: request.ActionInProgress}
		if refusal := n.limiter.Reserve(now, demand, &e.reservation); refusal != nil {
			e.refuse(refusal.RetryAfter, refusal.Cause)
			return
		}
		e.openResultMemory(demand.Tenant)
		e.admitted = true
		n.chargeFlow(now, request, len(call.Payload), e.deadline.Sub(now))
		if e.waitForTurn(now, demand.Tenant) {
			return
		}
	}
	e.dispatch()
}

// run validates each operation and routes it to its shard.
func (e *execution) run() {
	operations := e.request.Operations
	e.results = wire.ResultPool.Pointers.Allocate(e.call.Arena, len(operations))
	e.unfinished.Store(1)
	table := e.node.replicas.GetTable()
	table.SampleCalls(e.request, e.node.config.CallSampleStride)
	// A read that may overlap a write goes through the log with it, which keeps them in request order.
	footprint := batchorder.NewFootprint(operations)
	defer footprint.Release()
	reads := &e.reads
	reads.execution = e
	var writes writeRouter
	var versionGate entryVersionGate
	isQuorumRead := e.request.ReadQuery != nil
	// hash and position are those of the last operation that was routed.
	var routed *wire.Operation
	var hash uint64
	var position int
	for index, operation := range operations {
		if operation.Type == wire.OpRedisWrite && operation.HasRedisEnvelope(wire.RedisScriptEnvelope) {
			isQuorumRead = false
			e.startScript(table, index)
			continue
		}
		if e.results[index] = kv.ValidateOperation(e.request.NamespaceId, operation); e.results[index] != nil {
			continue
		}
		if routed == nil || position < 0 || !operation.HasSameRoute(routed) {
			hash = operation.RoutingHash(e.request.ShardKey)
			position = e.findShard(table, hash, index)
			routed = operation
		}
		switch {
		case position < 0:
		case (operation.Type == wire.OpListKeys || operation.Type == wire.OpReadChanges) && e.request.ReadQuery != nil:
			// A quorum read cannot serve it.
			e.results[index] = table.ByHash[position].BuildNotLeader()
		case operation.Type == wire.OpListKeys || operation.ReadsChangesOfRange():
			e.listings.pendingIndexes = append(e.listings.pendingIndexes, index)
		case operation.Type == wire.OpRedisWrite && kv.IsIntentOperation(operation):
			if e.results[index] = e.node.checkIntentOperation(table.ByHash[position], operation); e.results[index] == nil {
				writes.add(e, table.ByHash[position], index)
			}
		case operation.IsWrite() || footprint.MayOverlap(operation):
			e.results[index] = versionGate.checkOperation(table.ByHash[position], e.request, operation, hash)
			if e.results[index] == nil {
				writes.add(e, table.ByHash[position], index)
			}
		default:
			reads.add(table, position, hash, index)
		}
	}
	writes.submit()
	reads.execute()
	isUnshared := isQuorumRead && len(writes) == 0 && e.diskWork == nil && e.unfinished.Load() == 1
	if e.finishPart(); isUnshared {
		e.recycle()
	}
}

// findShard returns the position of hash in table.ByHash. If no replica can serve it, it refuses the operation at index and returns -1.
func (e *execution) findShard(table *replica.Table, hash uint64, index int) int {
	switch position := table.FindByHash(hash); {
	case position < 0:
		e.results[index] = &wire.Result{Code: wire.CodeNotLeader}
	case table.ByHash[position].IsCorruptLeader():
		e.results[index] = newCorruptLeaderRefusal()
	default:
		return position
	}
	return -1
}

func (e *execution) finishPart() {
	if e.unfinished.Add(-1) != 0 {
		return
	}
	if len(e.listings.pendingIndexes) > 0 {
		e.node.scope.Spawn(e.readListings)
		return
	}
	e.node.metrics.calls.Add(float64(len(e.results)))
	if (e.usesLog || e.listings.readCount > 0) && !e.memory.coverResults(len(e.results), e.getResult) {
		// The transport then limits the backlog itself.
		e.call.AssignTenant(nil)
	}
	e.response.Results = e.results
	e.response.ReadEvidence = e.evidence
	e.reply(&e.response)
}

func (e *execution) getResult(index int) (*wire.Operation, *wire.Result) {
	return e.request.Operations[index], e.results[index]
}

func (e *execution) refuse(retryAfter time.Duration, reason string) {
	e.node.metrics.refusedCalls.Add(float64(len(e.request.Operations)))
	e.reply(&wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, retryAfter, "storage is overloaded: "+reason)})
}

func (e *execution) reply(response *wire.Response) {
	now := time.Now()
	controller := e.node.admission
	e.reservation.Release()
	if e.admitted {
		resource := admission.Reads
		if e.usesLog {
			resource = admission.Writes
		}
		// A request that waited for a lost leader or quorum says nothing about the load, nor does a large one's own transfer.
		isLarge := max(len(e.call.Payload), e.memory.charge.Size()) > quota.MaxSmallBytes || e.pacedFor > 0 || e.listings.readCount > 0
		if len(response.Results) > 0 && !response.Results[0].Code.IsRetryable() && !isLarge && !e.isDelayUnrelated.Load() {
			controller.ObserveDelay(now, resource, now.Sub(e.call.ReceivedAt)-time.Duration(e.invalidationWait.Load()))
		}
		e.node.metrics.latency.Observe(now.Sub(e.call.ReceivedAt).Seconds())
		switch e.call.Method {
		case wire.Method_METHOD_RESTORE:
			e.paceRestore(now, response)
		case wire.Method_METHOD_READ_CHANGE_LOG:
			e.node.backups.recordRead(e.request)
		default:
			e.node.snapshots.ObserveRequest(now.Sub(e.call.ReceivedAt) - e.pacedFor)
		}
		e.chargeResponse(now)
	}
	e.span.End(response, e.queueDelay)
	e.load = wire.Load{
		OutstandingCalls: uint32(e.node.limiter.OutstandingCalls()),
		QueueDelayUs:     uint32(controller.GetDelay(now, admission.Queue).Microseconds()),
		ResidenceUs:      uint32(now.Sub(e.call.ReceivedAt).Microseconds()),
		ShedReport:       convertReport(controller.GetReport()),
		FullShardIds:     e.node.getFullShardIDs(),
	}
	response.Load = &e.load
	if report := e.request.ConcurrencyReport; report != nil {
		response.Load.FleetMeanConcurrency = e.node.gateways.load.exchangeReport(now, report, len(e.node.gateways.list.load().GetAddresses()))
	}
	if e.fills != nil && response.Failure == nil {
		response.CacheReport = e.node.completeCacheReport(e.fills, e.request)
	}
	e.call.Reply(response)
	e.memory.charge.Release()
	e.call.Arena.Release()
}

// submitWrite queues write on member, or refuses it.
func (n *Node) submitWrite(member *replica.Replica, write *replica.Write) {
	// A gateway can learn of a new namespace before this node does. Otherwise the node decides, because an older gateway sends no TTL.
	if namespace := n.replicas.FindNamespace(write.Request.NamespaceId); namespace != nil {
		write.Request.DefaultTtlMs = namespace.DefaultTtlMs
	}
	if refusal := n.admitWrites(member, write.Request); refusal != nil {
		n.metrics.countRefusedWrites(refusal.Code, len(write.Request.Operations))
		write.Fail(refusal)
	} else if !n.invalidations.InterceptWrite(member, write) {
		member.SubmitWrite(write)
	}
}

// proposeAndWait is submitWrite for a goroutine that may block.
func (n *Node) proposeAndWait(member *replica.Replica, request *wire.Request, deadline time.Time) []*wire.Result {
	finished := make(chan []*wire.Result, 1)
	n.submitWrite(member, &replica.Write{Request: request, Deadline: deadline, Finish: func(results []*wire.Result) { finished <- results }})
	select {
	case results := <-finished:
		return results
	case <-n.scope.Done():
		results := make([]*wire.Result, len(request.Operations))
		for index, operation := range request.Operations {
			results[index] = wire.NewUnanswered(operation, "the storage node has stopped")
		}
		return results
	}
}

// admitWrites returns nil, or a refusal if the shard's replicas cannot take the writes now.
func (n *Node) admitWrites(member *replica.Replica, request *wire.Request) *wire.Result {
	current := member.GetLeadership()
	if current == nil || !current.HasLiveQuorum() {
		return member.BuildNotLeader()
	}
	if request.NamespaceId == wire.MetadataNamespaceID {
		return nil
	}
	reason := n.findDiskRefusalReason(current)
	if reason != wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED && endsIntents(member, request) {
		return nil
	}
	if reason == wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED ||
		reason == wire.RefusalReason_REFUSAL_REASON_DISK_FULL && slices.ContainsFunc(request.Operations, (*wire.Operation).AddsData) {
		return wire.NewRefusal(wire.CodeUnavailable, wire.FullDiskRetryAfter, "the shard's disks are full")
	}
	pressure := n.getWritePressure()
	if pressure == "" {
		pressure = current.GetFollowerPressure()
	}
	if pressure != "" {
		return wire.NewRefusal(wire.CodeOverloaded, overloadRetryAfter, "storage is overloaded: "+pressure)
	}
	return nil
}
