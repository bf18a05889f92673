package kv

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// These limits on the intents of a shard are rules of wire.RuleIntents.
const (
	maxIntentCount = 1024
	maxIntentBytes = 2 << 20
)

var (
	intentRefusal = wire.NewRefusal(wire.CodeUnavailable, 100*time.Millisecond,
		"the partition waits for the outcome of a Redis pipeline that also writes another partition").WithCause(wire.CauseIntent)
	errInvalidPreparation = errors.New("the envelope " + wire.RedisPrepareEnvelope + " is invalid")
)

// findIntents returns the bounds in state.Intents of those whose key has hash.
func findIntents(state *wire.ShardState, hash uint64) (start, end int) {
	start, _ = slices.BinarySearchFunc(state.Intents, hash, func(intent *wire.Intent, hash uint64) int { return cmp.Compare(intent.KeyHash, hash) })
	for end = start; end < len(state.Intents) && state.Intents[end].KeyHash == hash; {
		end++
	}
	return start, end
}

// ListIntents returns the intents on the partition of operation: one write, or any number of reads. Lookups, key listings,
// reads of changes and restore steps have none. The caller must not modify them.
func ListIntents(state *wire.ShardState, namespaceID uint32, operation *wire.Operation) (intents []*wire.Intent) {
	if len(state.GetIntents()) == 0 || operation.Type == wire.OpLookup || operation.Type == wire.OpListKeys ||
		operation.Type == wire.OpRestore || operation.Type == wire.OpReadChanges {
		return nil
	}
	start, end := findIntents(state, wire.HashKey(operation.PartitionKey))
	for _, intent := range state.Intents[start:end] {
		if intent.NamespaceId == namespaceID && bytes.Equal(intent.PartitionKey, operation.PartitionKey) {
			intents = append(intents, intent)
		}
	}
	return intents
}

// HasWriteIntent reports whether read must go through the log, because a later write of a pipeline may be visible already.
// state must be from after the arrival of read.
func HasWriteIntent(state *wire.ShardState, namespaceID uint32, read *wire.Operation) bool {
	return slices.ContainsFunc(ListIntents(state, namespaceID, read), (*wire.Intent).IsWrite)
}

// FindOwnIntent returns the intent with the partition and the request ID of operation, or nil.
func FindOwnIntent(state *wire.ShardState, namespaceID uint32, operation *wire.Operation) *wire.Intent {
	for _, intent := range ListIntents(state, namespaceID, operation) {
		if bytes.Equal(intent.RequestId, operation.RequestId) {
			return intent
		}
	}
	return nil
}

// IsIntentOperation reports whether operation prepares or cancels an intent.
func IsIntentOperation(operation *wire.Operation) bool {
	return operation.HasRedisEnvelope(wire.RedisPrepareEnvelope) || operation.HasRedisEnvelope(wire.RedisCancelEnvelope)
}

// validateIntentOperation leaves a prepared script to the leader that runs it. Full disks can refuse only its preparation.
func validateIntentOperation(operation *wire.Operation) error {
	if operation.HasRedisEnvelope(wire.RedisCancelEnvelope) {
		return nil
	}
	switch intent, prepared := operation.ParsePreparation(); {
	case intent == nil:
		return errInvalidPreparation
	case prepared.HasRedisEnvelope(wire.RedisScriptEnvelope) && prepared.HasRedisFlag(wire.RedisAddsData):
		return nil
	default:
		return rediscmd.ValidateProgram(prepared)
	}
}

// applyBesideIntents is applyUnlockedOperation for a shard that has intents. It refuses all operations of a request on a locked
// partition alike, which keeps their order.
func (b *Batch) applyBesideIntents(request *appliedRequest, operation *wire.Operation) (*wire.Result, error) {
	if len(ListIntents(b.state, request.namespace.id, operation)) == 0 || IsIntentOperation(operation) {
		return b.applyUnlockedOperation(request, operation)
	}
	own := FindOwnIntent(b.state, request.namespace.id, operation)
	switch isResolve := operation.Type == wire.OpResolve; {
	case isResolve && own == nil:
		return b.applyUnlockedOperation(request, operation)
	case isResolve && own.IsDecision(), operation.Type == wire.OpRedisWrite && own != nil && own.IsWrite():
	default:
		// A fence of any other intent's ID could drop a write whose successors have applied.
		return intentRefusal, nil
	}
	// The result from before limitWriteResult is the same on every replica.
	result, err := b.applyMeteredWrite(request, operation)
	if err != nil {
		return nil, err
	}
	isTooEarly := result.Code == wire.CodeInvalidArgument && result.GetDetail().GetShardTimeMs() != 0
	if !result.Code.IsRetryable() && !isTooEarly && !rediscmd.IsConflict(operation, result) {
		b.removeIntent(own)
	}
	if !request.needsResults {
		return result, nil
	}
	return b.limitWriteResult(request, operation, result), nil
}

// removeIntent copies the list, which published states share. intent may be nil.
func (b *Batch) removeIntent(intent *wire.Intent) {
	if index := slices.Index(b.state.Intents, intent); index >= 0 {
		b.state.Intents = slices.Concat(b.state.Intents[:index], b.state.Intents[index+1:])
	}
}

// applyIntentOperation takes an operation for which IsIntentOperation is true. It does not run a prepared read; see readPrepared.
func (b *Batch) applyIntentOperation(target partition, shardKey *wire.ShardKey, operation *wire.Operation) (*wire.Result, error) {
	if failure := checkOwnership(b.state, target.hash); failure != nil {
		return failure, nil
	}
	own := FindOwnIntent(b.state, target.namespaceID, operation)
	if operation.HasRedisEnvelope(wire.RedisCancelEnvelope) {
		b.removeIntent(own)
		return &wire.Result{}, nil
	}
	// Replicas differ in the keys that they still have of a dropped namespace.
	if refusal := checkNamespace(b.state, target.namespaceID); refusal != nil {
		return refusal, nil
	}
	intent, prepared := operation.ParsePreparation()
	if intent == nil {
		return nil, errInvalidPreparation
	}
	if own == nil {
		intent.KeyHash, intent.NamespaceId, intent.ShardKey = wire.HashKey(target.key), target.namespaceID, shardKey
		if failure, err := b.addIntent(target, intent, operation); failure != nil || err != nil {
			return failure, err
		}
	}
	if !intent.IsWrite() || prepared.CountCommands() == 1 || prepared.HasRedisFlag(wire.RedisTransaction) ||
		prepared.HasRedisEnvelope(wire.RedisScriptEnvelope) {
		return &wire.Result{}, nil
	}
	// A program can stop early, and its remaining commands could not apply in order.
	b.getBatchRows()
	b.isTrial = true
	outcome, err := b.runRedisWrite(target, prepared, &b.meter, math.MaxInt)
	b.isTrial = false
	b.redisWorkBytes = outcome.WorkBytes
	if outcome.Failure != nil || b.meter.IsExceeded() {
		return &wire.Result{}, err
	}
	return &wire.Result{Value: bytes.Clone(outcome.Replies)}, err
}

// addIntent never waits, so batches cannot deadlock. It returns nil or the failure of preparation.
func (b *Batch) addIntent(target partition, intent *wire.Intent, preparation *wire.Operation) (*wire.Result, error) {
	if others := ListIntents(b.state, intent.NamespaceId, preparation); len(others) > 0 && (intent.IsWrite() || others[0].IsWrite()) {
		return wire.NewFailure(wire.CodeConditionFailed, "another pipeline has prepared the partition"), nil
	}
	sizeBytes := len(intent.Program) + len(intent.PartitionKey) + len(intent.DecisionPartitionKey)
	for _, other := range b.state.Intents {
		sizeBytes += len(other.Program) + len(other.PartitionKey) + len(other.DecisionPartitionKey)
	}
	if len(b.state.Intents) >= maxIntentCount || sizeBytes > maxIntentBytes {
		return wire.NewFailure(wire.CodeConditionFailed, "the shard has its limit of %d intents or %d bytes", maxIntentCount, maxIntentBytes), nil
	}
	if intent.IsWrite() {
		if isNew, err := b.isNewRequest(target, preparation); err != nil || !isNew {
			return wire.NewFailure(wire.CodeConditionFailed, "request_id=%q is not new", intent.RequestId), err
		}
	}
	// The intent outlasts the memory of its log entry, to which a string can refer too.
	if intent = intent.CloneVT(); intent.ShardKey != nil {
		intent.ShardKey.Separator = strings.Clone(intent.ShardKey.Separator)
	}
	_, end := findIntents(b.state, intent.KeyHash)
	b.state.Intents = slices.Concat(b.state.Intents[:end], []*wire.Intent{intent}, b.state.Intents[end:])
	return nil, nil
}

// readPrepared returns the result of an operation that has succeeded with result. That differs only for the preparation of a read.
func (b *Batch) readPrepared(request *appliedRequest, operation *wire.Operation, result *wire.Result) (*wire.Result, error) {
	intent, read := operation.ParsePreparation()
	if intent == nil || intent.IsWrite() {
		return b.limitWriteResult(request, operation, result), nil
	}
	if b.resultBytes > maxBatchResultBytes {
		return &wire.Result{Code: wire.CodeResponseFull}, nil
	}
	hash := read.RoutingHash(request.namespace.shardKey)
	call := ReadCall{Shard: b.shard, Hash: hash, Operation: read, TTLStartMs: b.ttlStartMs, Result: &wire.Result{}}
	b.view.arena.expectedValueCount = 0
	err := b.view.executeRead(request.namespace.id, readStep{call: &call, state: b.state, cacheEpoch: cache.NoFill, batch: b}, &request.budget)
	b.resultBytes += len(call.Result.Value)
	if call.ExpiresAtMs != 0 {
		call.Result.Version = call.ExpiresAtMs - b.state.TimeMs
	}
	return call.Result, err
}

// keepOwnIntents drops the intents outside the hash range of state, which must not be published yet.
func keepOwnIntents(state *wire.ShardState) {
	state.Intents = slices.DeleteFunc(slices.Clone(state.Intents), func(intent *wire.Intent) bool {
		return !state.Shard.HashRange.Contains(intent.ShardKey.HashPartition(intent.PartitionKey))
	})
}
