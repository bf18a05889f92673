package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// startScript runs the operation at index, which has a wire.RedisScriptEnvelope, off the event loop and the request workers.
// It is not ordered with the request's other operations.
func (e *execution) startScript(table *replica.Table, index int) {
	operation, namespaceID := e.request.Operations[index].CloneVT(), e.request.NamespaceId
	if e.results[index] = kv.ValidateOperationFields(namespaceID, operation); e.results[index] != nil {
		return
	}
	namespace := &wire.Namespace{Id: namespaceID, ShardKey: e.request.ShardKey, DefaultTtlMs: e.request.DefaultTtlMs}
	position := e.findShard(table, operation.RoutingHash(namespace.ShardKey), index)
	if position < 0 {
		return
	}
	if e.results[index] = checkRule(table.ByHash[position], wire.RuleCommitMembers); e.results[index] != nil {
		return
	}
	isPrepared := kv.FindOwnIntent(table.ByHash[position].GetState(), namespace.Id, operation) != nil
	e.usesLog = true
	e.isDelayUnrelated.Store(true)
	e.unfinished.Add(1)
	job := e.node.newScriptJob(namespace, operation, e.deadline)
	job.Charge = quota.Charge{Pool: e.memory.charge.Pool, Tenant: e.memory.charge.Tenant, IsInProgress: true}
	job.Finish = func(result *wire.Result, _ []byte, _ int) {
		job.Charge.Release()
		e.results[index] = result
		e.finishPart()
	}
	go func() {
		var failure *wire.Result
		if job.Request, failure = e.node.scripts.ParseCall(operation); failure != nil {
			job.Finish(failure, nil, 0)
			return
		}
		e.node.metrics.scripts.Inc()
		if isPrepared {
			e.node.scripts.RunPreparedJob(operation.PartitionKey, job)
			return
		}
		e.node.scripts.SubmitJob(scriptrun.Partition{NamespaceID: namespaceID, Key: string(operation.PartitionKey)}, job)
	}()
}

// checkRule returns nil if member leads a shard that has rule. Before that, it rejects an envelope as a node of an earlier
// release does, so that the sidecar does without it instead of retrying.
func checkRule(member *replica.Replica, rule wire.Rule) *wire.Result {
	if member.GetLeadership() == nil {
		return member.BuildNotLeader()
	}
	if entryVersion := member.GetState().GetEntryVersion(); !rule.IsActive(entryVersion) {
		return wire.NewFailure(wire.CodeInvalidArgument, "the Redis program needs entry_version=%d, and the shard has entry_version=%d",
			rule.GetEntryVersion(), entryVersion)
	}
	return nil
}

func (n *Node) newScriptJob(namespace *wire.Namespace, operation *wire.Operation, deadline time.Time) *scriptrun.Job {
	return &scriptrun.Job{
		RequestID: operation.RequestId, Deadline: deadline, Timeout: time.Until(deadline),
		Execute: func(operation *wire.Operation, timeout time.Duration) (result *wire.Result) {
			// The scope keeps the store open during the operation.
			result = &wire.Result{Code: wire.CodeNotLeader}
			n.scope.Run(func() { result = n.executeForScript(namespace, operation, time.Now().Add(timeout)) })
			return result
		},
	}
}

// executeForScript runs a fetch or a commit on this node's replica of the partition.
func (n *Node) executeForScript(namespace *wire.Namespace, operation *wire.Operation, deadline time.Time) *wire.Result {
	table := n.replicas.GetTable()
	position := table.FindByHash(operation.RoutingHash(namespace.ShardKey))
	if position < 0 {
		return &wire.Result{Code: wire.CodeNotLeader}
	}
	if operation.IsWrite() {
		return n.executeThroughLog(table.ByHash[position], namespace, operation, deadline)
	}
	return n.fetchScriptRows(table.ByHash[position], namespace, operation, deadline)
}

// executeThroughLog blocks until operation has a result. It reports the delay that the script's request does not.
func (n *Node) executeThroughLog(
	member *replica.Replica, namespace *wire.Namespace, operation *wire.Operation, deadline time.Time,
) *wire.Result {
	request := &wire.Request{
		NamespaceId: namespace.Id, ShardKey: namespace.ShardKey, DefaultTtlMs: namespace.DefaultTtlMs, Operations: []*wire.Operation{operation},
	}
	startedAt := time.Now()
	results := n.proposeAndWait(member, request, deadline)
	if results[0].Code == wire.CodeOK && !kv.NeedsMark(member.GetState(), namespace.Id, operation) {
		n.admission.ObserveDelay(time.Now(), admission.Writes, time.Since(startedAt))
	}
	n.repeatAfterIntents(member, &replica.Write{Request: request, Deadline: deadline}, results)
	return results[0]
}

// fetchScriptRows reads the applied state without confirming the leadership, because the script's commit validates the rows.
func (n *Node) fetchScriptRows(member *replica.Replica, namespace *wire.Namespace, fetch *wire.Operation, deadline time.Time) *wire.Result {
	current := member.GetLeadership()
	if current == nil {
		return member.BuildNotLeader()
	}
	timeMs, ttlStartMs := current.GetTimesMs(n.peers.ReadClock())
	probedTimes := make(chan uint64, 1)
	member.ProbeClock(current, func(timeMs uint64, _ *wire.Result) { probedTimes <- timeMs })
	select {
	case probedMs := <-probedTimes:
		ttlStartMs = max(ttlStartMs, probedMs)
	case <-n.scope.Done():
		return member.BuildNotLeader()
	}
	for nowMs := member.GetReadTimeMs(timeMs); ; nowMs = 0 {
		calls := []kv.ReadCall{{
			Shard: member.GetShard(), Hash: fetch.RoutingHash(namespace.ShardKey), Operation: fetch,
			NowMs: nowMs, TTLStartMs: ttlStartMs, Result: &wire.Result{},
		}}
		if err := n.store.Read(nil, namespace.Id, calls, wire.MaxResponseBytes); err != nil {
			n.scope.Fail(err)
			return member.BuildNotLeader()
		}
		if !calls[0].NeedsLog {
			return calls[0].Result
		}
		if nowMs == 0 {
			return member.BuildNotLeader()
		}
		// Any entry commits the time by which the row has expired.
		lookup := &wire.Operation{Type: wire.OpLookup, PartitionKey: fetch.PartitionKey, RequestId: []byte("time")}
		if result := n.executeThroughLog(member, namespace, lookup, deadline); result.Code != wire.CodeOK {
			return member.BuildNotLeader()
		}
	}
}
