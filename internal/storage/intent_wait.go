package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// An intent lasts two commits. One that has delayed an operation for intentRecoveryDelay has probably lost its sidecar.
	intentPollInterval  = 500 * time.Microsecond
	intentRecoveryDelay = 100 * time.Millisecond
	// maxIntentWait bounds how long an unavailable decision delays the other operations of a request.
	maxIntentWait = 400 * time.Millisecond
)

// intentWaiters counts the operations that intents have refused, by the hash of their partition key, until they have applied. The leader prepares
// no new intent for those partitions, so a stream of batches cannot starve them. The zero value is ready.
type intentWaiters struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

func (w *intentWaiters) addOperations(operations []*wire.Operation, delta int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts == nil {
		w.counts = map[uint64]int{}
	}
	for _, operation := range operations {
		hash := wire.HashKey(operation.PartitionKey)
		if w.counts[hash] += delta; w.counts[hash] == 0 {
			delete(w.counts, hash)
		}
	}
}

func (w *intentWaiters) hasWaiter(hash uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.counts[hash] > 0
}

// checkIntentOperation returns nil if member may propose operation, for which kv.IsIntentOperation is true.
func (n *Node) checkIntentOperation(member *replica.Replica, operation *wire.Operation) *wire.Result {
	if failure := checkRule(member, wire.RuleIntents); failure != nil || !operation.HasRedisEnvelope(wire.RedisPrepareEnvelope) {
		return failure
	}
	if n.intentWaiters.hasWaiter(wire.HashKey(operation.PartitionKey)) {
		return wire.NewFailure(wire.CodeConditionFailed, "other operations wait for the partition")
	}
	return nil
}

// isRepeatedRefusal reports whether the leader proposes the operation again. A cache grant can overtake a write, which is then marked.
func isRepeatedRefusal(result *wire.Result) bool {
	return result.Code == wire.CodeUnavailable && (result.HasCause(wire.CauseIntent) || result.HasCause(wire.CauseUnmarked))
}

// repeatAfterIntents blocks until the operations of write for which isRepeatedRefusal is true have applied, or cannot wait any
// longer. It replaces their results.
func (n *Node) repeatAfterIntents(member *replica.Replica, write *replica.Write, results []*wire.Result) {
	namespaceID, deadline := write.Request.NamespaceId, time.Now().Add(min(maxIntentWait, time.Until(write.Deadline)/2))
	for {
		var indexes []int
		var operations []*wire.Operation
		for index, result := range results {
			if isRepeatedRefusal(result) {
				indexes, operations = append(indexes, index), append(operations, write.Request.Operations[index])
			}
		}
		if len(operations) == 0 || time.Now().After(deadline) {
			return
		}
		n.metrics.intentWaits.Add(float64(len(operations)))
		n.intentWaiters.addOperations(operations, 1)
		// Deferred, because another intent may have been in the log already.
		defer n.intentWaiters.addOperations(operations, -1)
		var intents []*wire.Intent
		for _, operation := range operations {
			intents = append(intents, kv.ListIntents(member.GetState(), namespaceID, operation)...)
		}
		if !n.waitForIntents(member, intents, deadline) {
			return
		}
		request := &wire.Request{
			NamespaceId: namespaceID, ShardKey: write.Request.ShardKey, MaxResponseBytes: write.Request.MaxResponseBytes, Operations: operations,
			DefaultTtlMs: write.Request.DefaultTtlMs,
		}
		for position, result := range n.proposeAndWait(member, request, write.Deadline) {
			results[indexes[position]] = result
		}
	}
}

// waitForIntents reports whether member has none of intents by deadline. It starts the recovery of those that are late.
func (n *Node) waitForIntents(member *replica.Replica, intents []*wire.Intent, deadline time.Time) bool {
	for recoverAt := time.Now().Add(intentRecoveryDelay); ; {
		if intents = listRemainingIntents(member, intents); len(intents) == 0 {
			return true
		}
		now, interval := time.Now(), intentPollInterval
		if now.After(recoverAt) {
			n.startIntentRecovery(member, intents)
			interval = intentRecoveryDelay / 10
		}
		if now.After(deadline) || member.GetLeadership() == nil || !n.scope.Sleep(interval) {
			return false
		}
	}
}

// listRemainingIntents returns those of intents that member still has.
func listRemainingIntents(member *replica.Replica, intents []*wire.Intent) []*wire.Intent {
	state := member.GetState()
	return slices.DeleteFunc(slices.Clone(intents), func(intent *wire.Intent) bool {
		own := &wire.Operation{PartitionKey: intent.PartitionKey, RequestId: intent.RequestId}
		return kv.FindOwnIntent(state, intent.NamespaceId, own) == nil
	})
}

// waitForListedIntents refuses each key listing at indexes unless the writes that its shard has prepared end in time. A later
// write of their pipeline may be visible already, so the listing must include their keys.
func (e *execution) waitForListedIntents(indexes []int) []int {
	table := e.node.replicas.GetTable()
	return slices.DeleteFunc(indexes, func(index int) bool {
		position := table.FindByHash(e.request.Operations[index].RoutingHash(e.request.ShardKey))
		if position < 0 || e.request.Operations[index].Type == wire.OpReadChanges {
			return false
		}
		member := table.ByHash[position]
		if member.GetLeadership() == nil {
			e.results[index] = member.BuildNotLeader()
			return true
		}
		intents := slices.DeleteFunc(slices.Clone(member.GetState().GetIntents()), func(intent *wire.Intent) bool {
			return intent.NamespaceId != e.request.NamespaceId || !intent.IsWrite()
		})
		if e.node.waitForIntents(member, intents, time.Now().Add(min(maxIntentWait, time.Until(e.deadline)/2))) {
			return false
		}
		e.results[index] = wire.NewRefusal(wire.CodeUnavailable, intentRecoveryDelay, "the shard waits for the outcome of a Redis pipeline")
		return true
	})
}

// divertLockedReads sends the reads of partitions with a prepared write through the log, where they wait for it.
func (s *readSet) divertLockedReads() {
	// A copy of a shardRead would race with the confirmations.
	hasIntents := false
	for index := range s.shards {
		hasIntents = hasIntents || len(s.shards[index].state.Intents) > 0
	}
	if !hasIntents {
		return
	}
	for index, target := range s.targets {
		if kv.HasWriteIntent(s.shards[target.shardIndex].state, s.execution.request.NamespaceId, s.calls[index].Operation) {
			s.calls[index].NeedsLog = true
		}
	}
}

// endsIntents reports whether each operation of request ends an intent. Those were admitted when they were prepared.
func endsIntents(member *replica.Replica, request *wire.Request) bool {
	state := member.GetState()
	return len(state.GetIntents()) > 0 && !slices.ContainsFunc(request.Operations, func(operation *wire.Operation) bool {
		return kv.FindOwnIntent(state, request.NamespaceId, operation) == nil
	})
}
