package wire

import (
	"bytes"
	"fmt"
	"math"
	"unicode/utf8"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// ShardKeyNamespaceBit is set in the ID of a namespace with a shard key. By it a storage node recognizes a request that lacks
// the shard key, whatever configuration the node has cached. See journal/shard-key.md.
const ShardKeyNamespaceBit uint32 = 1 << 30

// Limits of a ShardKey.
const (
	MaxSeparatorBytes = 16
	MaxShardKeyField  = 255
)

// keyHashMask covers the bits of a partition's hash that come from its whole key. The others come from its shard key.
const keyHashMask = math.MaxUint32

// HasShardKey accepts the namespace ID of any row.
func HasShardKey(namespaceID uint32) bool {
	return namespaceID&ShardKeyNamespaceBit != 0 && namespaceID != math.MaxUint32
}

// HashKey returns the hash of a partition key by itself. It identifies a partition where the namespace is not known, and
// selects no shard; ShardKey.HashPartition does.
func HashKey(partitionKey []byte) uint64 {
	if len(partitionKey) == 0 {
		return MetadataHash
	}
	return max(xxhash.Sum64(partitionKey), MetadataHash+1)
}

// HashPartition returns the position of a partition in the hash space that shards divide. x is the shard key of its
// namespace, or nil if that has none. Different partitions can have the same hash.
func (x *ShardKey) HashPartition(partitionKey []byte) uint64 {
	if x == nil || len(partitionKey) == 0 {
		return HashKey(partitionKey)
	}
	return combineHashes(GetShardKeyHash(xxhash.Sum64(x.SelectValue(partitionKey))), partitionKey)
}

func combineHashes(shardKeyHash uint32, partitionKey []byte) uint64 {
	return max(uint64(shardKeyHash)<<32|xxhash.Sum64(partitionKey)&keyHashMask, MetadataHash+1)
}

// RoutingHash returns the hash of the row's partition. A row has what that needs, so no reader depends on a configuration.
func (x *BackupRow) RoutingHash() uint64 {
	if !HasShardKey(x.NamespaceId) {
		return HashKey(x.PartitionKey)
	}
	return combineHashes(x.ShardKeyHash, x.PartitionKey)
}

// SetHash makes RoutingHash return partitionHash, given the row's namespace ID and partition key.
func (x *BackupRow) SetHash(partitionHash uint64) {
	x.ShardKeyHash = 0
	if HasShardKey(x.NamespaceId) {
		x.ShardKeyHash = GetShardKeyHash(partitionHash)
	}
}

// GetShardKeyHash returns the part of a partition's hash that all partitions of its shard key have.
func GetShardKeyHash(partitionHash uint64) uint32 {
	return uint32(partitionHash >> 32)
}

// GetShardKeyRange returns the hashes that the partitions with the same shard key as that of partitionHash can have. The
// range lies in one bucket, so no split divides it.
func GetShardKeyRange(partitionHash uint64) *HashRange {
	return &HashRange{First: partitionHash &^ keyHashMask, Last: partitionHash | keyHashMask}
}

// SelectValue returns the field of partitionKey, or the whole key if that field is absent or empty. It ignores the
// braces of the partition of a Redis hash tag. The result aliases partitionKey.
func (x *ShardKey) SelectValue(partitionKey []byte) []byte {
	if last := len(partitionKey) - 1; last > 1 && partitionKey[0] == '{' && partitionKey[last] == '}' {
		partitionKey = partitionKey[1:last]
	}
	separator := unsafe.Slice(unsafe.StringData(x.Separator), len(x.Separator))
	var value []byte
	rest := partitionKey
	for range x.Field {
		if len(rest) == 0 {
			return partitionKey
		}
		value, rest, _ = bytes.Cut(rest, separator)
	}
	if len(value) == 0 {
		return partitionKey
	}
	return value
}

// Validate returns the name of the invalid parameter with its error. A nil shard key is valid.
func (x *ShardKey) Validate() (parameter string, err error) {
	switch {
	case x == nil:
		return "", nil
	case x.Separator == "" || len(x.Separator) > MaxSeparatorBytes:
		return "separator", fmt.Errorf("separator=%.40q must have 1 to %d bytes", x.Separator, MaxSeparatorBytes)
	case !utf8.ValidString(x.Separator):
		return "separator", fmt.Errorf("separator=%q must be UTF-8", x.Separator)
	case x.Field == 0 || x.Field > MaxShardKeyField:
		return "field", fmt.Errorf("field=%d must be from 1 to %d", x.Field, MaxShardKeyField)
	case len(x.unknownFields) > 0:
		return "", fmt.Errorf("unknown fields=%.32x need a later release", x.unknownFields)
	}
	return "", nil
}

// Format returns the shard key as a configuration file has it, or "none".
func (x *ShardKey) Format() string {
	if x == nil {
		return "none"
	}
	return fmt.Sprintf("{separator: %q, field: %d}", x.Separator, x.Field)
}

// CheckShardKey returns the failure of a request to a storage node whose shard key does not fit its namespace, or nil.
func (x *Request) CheckShardKey() *Result {
	switch _, err := x.ShardKey.Validate(); {
	case err != nil:
		return NewFailure(CodeInvalidArgument, "shard_key: %v", err)
	case HasShardKey(x.NamespaceId) == (x.ShardKey != nil):
		return nil
	case x.ShardKey != nil:
		return NewFailure(CodeInvalidArgument, "namespace_id=%d was created without a shard key; drop it and create it again", x.NamespaceId)
	}
	// The client can retry on another gateway.
	return NewRefusal(CodeUnavailable, 0,
		fmt.Sprintf("namespace_id=%d has a shard key, which the gateway's release does not know; upgrade the gateway", x.NamespaceId))
}
