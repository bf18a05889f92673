package wire

import "bytes"

// A sidecar applies a batch of Redis programs on several partitions at one moment, in three concurrent rounds. It prepares an
// Intent for each. It applies the first program, whose request record is the decision. It then releases each other write by
// sending it as usual, under the intent's request ID, and cancels the intents of the reads. See journal/redis-ordering.md.
const (
	// RedisPrepareEnvelope has the decision's partition key and request ID, and PreparedRead or PreparedWrite. It leaves no
	// record. CODE_CONDITION_FAILED means that the partition is not available for it. The result of a read has its replies, and
	// as its version the milliseconds until one of its rows expires, or 0. That of several commands with a write has the
	// replies of a trial, which show whether all would run.
	RedisPrepareEnvelope = "kvgate.prepare"
	// RedisCancelEnvelope removes the intent with the operation's request ID, and leaves no record.
	RedisCancelEnvelope = "kvgate.cancel"

	PreparedRead  = "read"
	PreparedWrite = "write"
	// MaxPreparedBytes bounds the program of an intent.
	MaxPreparedBytes = 64 << 10
)

// NewCancellation returns the operation that removes the intent with requestID.
func NewCancellation(partitionKey, requestID []byte) *Operation {
	program := append([]byte{RedisProgramVersion, byte(RedisWrites), 1, byte(len(RedisCancelEnvelope))}, RedisCancelEnvelope...)
	return &Operation{Type: OpRedisWrite, PartitionKey: partitionKey, RequestId: requestID, Value: program}
}

// ParsePreparation returns the intent of an operation with a RedisPrepareEnvelope, without its hash and namespace, and the
// operation that it prepares. Both refer to the memory of x. intent is nil if the envelope is invalid.
func (x *Operation) ParsePreparation() (intent *Intent, prepared *Operation) {
	arguments, prepared := x.CutRedisEnvelope(RedisPrepareEnvelope)
	if len(arguments) != 3 || len(x.RequestId) == 0 || len(prepared.Value) > MaxPreparedBytes || x.HasRedisFlag(RedisConditional) {
		return nil, nil
	}
	intent = &Intent{PartitionKey: x.PartitionKey, RequestId: x.RequestId, DecisionPartitionKey: arguments[0], DecisionRequestId: arguments[1]}
	if ValidateOperation(intent.BuildResolve()) != nil {
		return nil, nil
	}
	switch string(arguments[2]) {
	case PreparedWrite:
		intent.Program = prepared.Value
	case PreparedRead:
		prepared.Type, prepared.RequestId = OpRedisRead, nil
		prepared.Value[1] &^= byte(RedisWrites)
	default:
		return nil, nil
	}
	return intent, prepared
}

// BuildRequest returns a request to a storage node in the intent's namespace.
func (x *Intent) BuildRequest(operations ...*Operation) *Request {
	return &Request{NamespaceId: x.NamespaceId, ShardKey: x.ShardKey, Operations: operations}
}

// IsWrite reports whether the intent has a program to apply.
func (x *Intent) IsWrite() bool { return len(x.Program) > 0 }

// IsDecision reports whether the intent's own write decides its batch.
func (x *Intent) IsDecision() bool {
	return bytes.Equal(x.RequestId, x.DecisionRequestId) && bytes.Equal(x.PartitionKey, x.DecisionPartitionKey)
}

// BuildResolve returns the operation that makes the intent's decision final.
func (x *Intent) BuildResolve() *Operation {
	return &Operation{Type: OpResolve, PartitionKey: x.DecisionPartitionKey, RequestId: x.DecisionRequestId}
}

// BuildCompletion returns the operation that ends the intent after a final decision.
func (x *Intent) BuildCompletion(isApplied bool) *Operation {
	if !isApplied || !x.IsWrite() {
		return NewCancellation(x.PartitionKey, x.RequestId)
	}
	return &Operation{Type: OpRedisWrite, PartitionKey: x.PartitionKey, RequestId: x.RequestId, Value: x.Program}
}
