package wire

import "slices"

// Short names of the operation types.
const (
	OpGet         = OperationType_OPERATION_TYPE_GET
	OpPut         = OperationType_OPERATION_TYPE_PUT
	OpDelete      = OperationType_OPERATION_TYPE_DELETE
	OpIncrement   = OperationType_OPERATION_TYPE_INCREMENT
	OpScan        = OperationType_OPERATION_TYPE_SCAN
	OpDeleteRange = OperationType_OPERATION_TYPE_DELETE_RANGE
	OpAtomicBatch = OperationType_OPERATION_TYPE_ATOMIC_BATCH
	OpLookup      = OperationType_OPERATION_TYPE_LOOKUP
	OpResolve     = OperationType_OPERATION_TYPE_RESOLVE
	OpSetTTL      = OperationType_OPERATION_TYPE_SET_TTL
	OpRestore     = OperationType_OPERATION_TYPE_RESTORE
	OpCheck       = OperationType_OPERATION_TYPE_CHECK
)

// The metadata shard owns hash 0, which only the empty partition key has. Clients cannot use that
// key, so the metadata shard is an ordinary shard that they cannot reach.
const (
	MetadataShardID     uint64 = 0
	MetadataHash        uint64 = 0
	MetadataNamespaceID uint32 = 0
)

// RoutingHash returns a hash that belongs to the shard that executes the operation. shardKey is that of its namespace.
func (x *Operation) RoutingHash(shardKey *ShardKey) uint64 {
	if hashRange := x.GetOptions().GetHashRange(); hashRange != nil {
		return hashRange.First
	}
	if x.Type == OpListKeys {
		return x.getListingHash()
	}
	return shardKey.HashPartition(x.PartitionKey)
}

// HasSameRoute returns true only if both operations have the same RoutingHash.
func (x *Operation) HasSameRoute(other *Operation) bool {
	return x.Type != OpListKeys && other.Type != OpListKeys && x.GetOptions().GetHashRange() == other.GetOptions().GetHashRange() &&
		string(x.PartitionKey) == string(other.PartitionKey)
}

// AddsData reports whether a shard with full disks refuses the operation.
func (x *Operation) AddsData() bool {
	return x.Type.StoresRow() || x.isRestoreLoad() || x.HasRedisFlag(RedisAddsData) ||
		slices.ContainsFunc(x.GetOptions().GetOperations(), (*Operation).AddsData)
}

// SetsTTL reports whether the operation may start a TTL.
func (x *Operation) SetsTTL() bool {
	options := x.GetOptions()
	return options.GetTtlMs() != 0 || options.GetInitialTtlMs() != 0 || x.HasRedisFlag(RedisSetsTTL) ||
		slices.ContainsFunc(options.GetOperations(), (*Operation).SetsTTL)
}

// isRestoreLoad reports whether the operation is the kind of restore step that stores entries. Full disks must
// not refuse the others, which discard or unlock what is loaded.
func (x *Operation) isRestoreLoad() bool {
	if x.Type != OpRestore {
		return false
	}
	var step RestoreStep
	return step.UnmarshalVTUnsafe(x.Value) != nil || step.GetLoad().SizeVT() > 0 || len(step.GetNamespaceStep().GetLoad()) > 0 ||
		len(step.GetStandbyStep().GetApplyChanges().GetChanges()) > 0 || step.GetStandbyStep().GetStageChunk() != nil
}

// IsNamespaceRestoreStep reports whether the operation is a restore step that needs RuleNamespaceLifeCycle.
func (x *Operation) IsNamespaceRestoreStep() bool {
	if x.Type != OpRestore {
		return false
	}
	var step RestoreStep
	return step.UnmarshalVTUnsafe(x.Value) == nil && step.GetNamespaceStep() != nil
}

// IsWrite reports whether the operation goes through the Raft log and can have an unknown outcome.
func (x *Operation) IsWrite() bool {
	return x.Type != OpGet && x.Type != OpScan && x.Type != OpLookup && x.Type != OpRedisRead && x.Type != OpListKeys &&
		x.Type != OpReadChanges
}

// isRowOperation reports whether the type is known, and is validated by its sort key, value and options.
func (x *Operation) isRowOperation() bool {
	return x.Type >= OpGet && x.Type <= OpResolve || x.Type == OpSetTTL || x.Type == OpAppend || x.Type == OpCheck
}

// StoresRow reports whether a successful operation of this type gives its key a new version.
func (x OperationType) StoresRow() bool {
	return x == OpPut || x == OpIncrement || x == OpSetTTL || x == OpAppend
}

// HasSingleKey reports whether the operation touches only the key that it names.
func (x *Operation) HasSingleKey() bool {
	return x.Type == OpGet || x.Type == OpPut || x.Type == OpDelete || x.Type == OpIncrement || x.Type == OpSetTTL || x.Type == OpCheck
}

// HasCondition reports whether the options depend on the key's version. x may be nil.
func (x *OperationOptions) HasCondition() bool {
	return x.GetIfVersion() != 0 || x.GetIfAbsent() || x.GetIfPresent()
}

// HasMinimum reports whether the options have a lower bound, which may be 0. x may be nil.
func (x *OperationOptions) HasMinimum() bool {
	return x != nil && x.Minimum != nil
}

// HasSingleRow reports whether the operation reads or writes one row, whose key need not be known in advance.
func (x *Operation) HasSingleRow() bool {
	return x.HasSingleKey() || x.Type == OpAppend
}

// PayloadBytes returns the size that counts toward MaxBatchBytes.
func (x *Operation) PayloadBytes() int {
	size := len(x.PartitionKey) + len(x.SortKey) + len(x.Value) + len(x.RequestId)
	if x.Options == nil {
		return size
	}
	size += len(x.Options.StartKey) + len(x.Options.EndKey) + len(x.Options.PartitionQuery.GetPrefix())
	for _, nested := range x.Options.Operations {
		size += len(nested.SortKey) + len(nested.Value)
	}
	return size
}

// Contains reports whether hash is in the range.
func (x *HashRange) Contains(hash uint64) bool {
	return x != nil && x.First <= hash && hash <= x.Last
}

// EnsureOptions returns the operation's options, and adds them if it has none.
func (x *Operation) EnsureOptions() *OperationOptions {
	if x.Options == nil {
		x.Options = &OperationOptions{}
	}
	return x.Options
}
