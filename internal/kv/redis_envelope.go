package kv

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// applyRedisWrite is applyWrite for an OpRedisWrite, which may have an envelope.
func (b *Batch) applyRedisWrite(source namespace, operation *wire.Operation) (*wire.Result, error) {
	target := source.locatePartition(operation.PartitionKey)
	if wire.RuleCommitMembers.IsActive(b.state.EntryVersion) && operation.HasRedisEnvelope(wire.RedisMembersEnvelope) {
		return b.applySharedCommit(target, operation)
	}
	if wire.RuleIntents.IsActive(b.state.EntryVersion) && IsIntentOperation(operation) {
		return b.applyIntentOperation(target, source.shardKey, operation)
	}
	return b.applyWrite(target, operation)
}

// validateLoggedProgram returns an error if this release cannot decode an OpRedisWrite of a log entry.
func validateLoggedProgram(operation *wire.Operation) error {
	if _, inner := operation.CutRedisEnvelope(wire.RedisMembersEnvelope); inner != nil {
		operation = inner
	}
	return validateRedisWrite(operation)
}

// validateRedisWrite returns an error unless a leader may propose an OpRedisWrite that it has received.
func validateRedisWrite(operation *wire.Operation) error {
	if IsIntentOperation(operation) {
		return validateIntentOperation(operation)
	}
	return rediscmd.ValidateProgram(operation)
}

// applySharedCommit applies the writes of several scripts and records the reply of each, or does neither.
func (b *Batch) applySharedCommit(target partition, operation *wire.Operation) (*wire.Result, error) {
	arguments, commit := operation.CutRedisEnvelope(wire.RedisMembersEnvelope)
	if commit == nil || len(arguments)%2 != 0 {
		return nil, errors.New("the members of a Redis commit are malformed")
	}
	isNew, err := b.isNewRequest(target, commit)
	if err != nil {
		return nil, err
	}
	if !isNew {
		return b.applyWrite(target, commit)
	}
	var members []*wire.Operation
	for pair := range slices.Chunk(arguments, 2) {
		member := &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: commit.PartitionKey, RequestId: pair[0], Value: pair[1]}
		if isNew, err := b.isNewRequest(target, member); err != nil || !isNew {
			conflict := wire.NewFailure(wire.CodeConditionFailed, "a script of the commit has been requested before")
			conflict.Detail.FailedIndex = new(uint32(len(members)))
			return conflict, err
		}
		members = append(members, member)
	}
	result, err := b.applyWrite(target, commit)
	if err != nil || result.Code != wire.CodeOK {
		return result, err
	}
	// The writes have applied, so no limit may refuse a record.
	b.meter.LimitBytes = math.MaxInt
	defer func(workBytes int) { b.redisWorkBytes = workBytes }(b.redisWorkBytes)
	detail := &wire.ResultDetail{}
	for _, member := range members {
		recorded, err := b.applyWrite(target, member)
		if err != nil {
			return nil, fmt.Errorf("record request_id=%q of a shared commit: %w", member.RequestId, err)
		}
		detail.Results = append(detail.Results, recorded)
	}
	return &wire.Result{Value: result.Value, Detail: detail}, nil
}

// isNewRequest reports whether applyWrite would execute operation: the shard serves it, and its request ID is valid and has no record.
func (b *Batch) isNewRequest(target partition, operation *wire.Operation) (bool, error) {
	id := parseRequestID(operation.RequestId, b.state)
	if checkOwnership(b.state, target.hash) != nil || checkNamespace(b.state, target.namespaceID) != nil ||
		b.checkRequestTime(id) != nil || b.checkOpaqueID(id, target, operation) != nil ||
		b.checkWritable(target.namespaceID, operation) != nil {
		return false, nil
	}
	result, err := b.view.lookUpOutcome(target, readStep{call: &ReadCall{Shard: b.shard, Operation: operation}, state: b.state, batch: b})
	return err == nil && result.Code == wire.CodeOK && !result.Detail.Outcome.Final, err
}
