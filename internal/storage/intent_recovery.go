package storage

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// An intent that delays nothing is recovered after one to two intentSweepIntervals.
	intentSweepInterval = time.Second
	// resolveAttemptTimeout bounds the wait for one node, which may be paused.
	resolveAttemptTimeout = 500 * time.Millisecond
	// completionTimeout covers the longest script.
	completionTimeout = 5 * time.Second
)

// A recoveryKey names the intents of one shard that share a decision.
type recoveryKey struct {
	shardID                 uint64
	namespaceID             uint32
	partitionKey, requestID string
}

// runIntentSweep ends the intents that their sidecar has abandoned.
func (n *Node) runIntentSweep() {
	var previous map[*replica.Replica][]*wire.Intent
	for n.scope.Sleep(intentSweepInterval) {
		for member, intents := range previous {
			n.startIntentRecovery(member, listRemainingIntents(member, intents))
		}
		previous = map[*replica.Replica][]*wire.Intent{}
		for _, member := range n.replicas.GetTable().ByHash {
			if intents := member.GetState().GetIntents(); len(intents) > 0 && member.GetLeadership() != nil {
				previous[member] = intents
			}
		}
	}
}

// startIntentRecovery makes one attempt, in the background, to end intents and all others of member with the same decisions.
func (n *Node) startIntentRecovery(member *replica.Replica, intents []*wire.Intent) {
	for _, intent := range intents {
		key := recoveryKey{member.ShardID, intent.NamespaceId, string(intent.DecisionPartitionKey), string(intent.DecisionRequestId)}
		if _, isRunning := n.intentRecoveries.LoadOrStore(key, true); !isRunning {
			n.scope.Spawn(func() {
				defer n.intentRecoveries.Delete(key)
				n.recoverIntents(member, intent)
			})
		}
	}
}

// recoverIntents is safe at any time: it fences a decision that has not applied, and the sidecar then runs its batch again.
func (n *Node) recoverIntents(member *replica.Replica, example *wire.Intent) {
	decision := n.executeOnLeader(example.BuildRequest(example.BuildResolve()))
	// A read-only namespace answers from the record if the decision has applied.
	if decision.Code != wire.CodeOK && decision.Code != wire.CodeRequestIDExpired && decision.Code != wire.CodeReadOnly {
		n.scope.Sleep(intentRecoveryDelay)
		return
	}
	request, deadline := example.BuildRequest(), time.Now().Add(completionTimeout)
	var scripts sync.WaitGroup
	defer scripts.Wait()
	for _, intent := range member.GetState().GetIntents() {
		if intent.NamespaceId != example.NamespaceId || !bytes.Equal(intent.DecisionRequestId, example.DecisionRequestId) ||
			!bytes.Equal(intent.DecisionPartitionKey, example.DecisionPartitionKey) {
			continue
		}
		n.metrics.recoveredIntents.Inc()
		completion := intent.BuildCompletion(decision.GetDetail().GetOutcome().GetApplied())
		if completion.HasRedisEnvelope(wire.RedisScriptEnvelope) {
			scripts.Go(func() { n.recoverScript(member, intent, completion, deadline) })
		} else {
			request.Operations = append(request.Operations, completion)
		}
	}
	if len(request.Operations) > 0 {
		n.proposeAndWait(member, request, deadline)
	}
}

// recoverScript cancels the intent of a script that no leader can run.
func (n *Node) recoverScript(member *replica.Replica, intent *wire.Intent, script *wire.Operation, deadline time.Time) {
	namespace := &wire.Namespace{Id: intent.NamespaceId, ShardKey: intent.ShardKey}
	job := n.newScriptJob(namespace, script, deadline)
	job.Charge.Pool = n.limiter.Responses
	job.Finish = func(*wire.Result, []byte, int) { job.Charge.Release() }
	var failure *wire.Result
	if job.Request, failure = n.scripts.ParseCall(script); failure != nil {
		n.executeThroughLog(member, namespace, intent.BuildCompletion(false), deadline)
		return
	}
	n.scripts.RunPreparedJob(script.PartitionKey, job)
}

// executeOnLeader tries each replica of the partition of request's one operation, and the leaders that they name, once.
func (n *Node) executeOnLeader(request *wire.Request) *wire.Result {
	state, hash := n.ClusterState(), request.Operations[0].RoutingHash(request.ShardKey)
	request.ClusterId = state.GetClusterId()
	var candidates []uint64
	for _, shard := range state.GetShards() {
		if shard.HashRange.Contains(hash) {
			for _, member := range shard.Replicas {
				candidates = append(candidates, member.NodeId)
			}
		}
	}
	result, tried := &wire.Result{Code: wire.CodeNotLeader}, map[uint64]bool{}
	for len(candidates) > 0 && result.Code.IsRetryable() {
		node := state.FindNode(candidates[0])
		if candidates = candidates[1:]; node == nil || node.IsRetired() || tried[node.Id] {
			continue
		}
		tried[node.Id] = true
		result = n.executeOnNode(node, request)
		if leader := result.GetDetail().GetLeader(); leader != nil {
			candidates = slices.Insert(candidates, 0, leader.NodeId)
		}
	}
	return result
}

// executeOnNode returns the result of a request with one operation.
func (n *Node) executeOnNode(node *wire.Node, request *wire.Request) *wire.Result {
	ctx, cancel := context.WithTimeout(n.scope.Context(), resolveAttemptTimeout)
	defer cancel()
	request.SetTimeout(resolveAttemptTimeout)
	response := &wire.Response{}
	if err := n.pool.Get(n.FindAddress(node)).Call(ctx, wire.Method_METHOD_EXECUTE, request, response); err != nil {
		return wire.NewUnanswered(request.Operations[0], err.Error())
	}
	if response.Failure == nil && len(response.Results) != 1 {
		return wire.NewUnanswered(request.Operations[0], "the response does not have one result")
	}
	return response.ResultAt(0)
}
