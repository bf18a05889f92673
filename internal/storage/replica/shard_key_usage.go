package replica

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

// noteShardKeyLocked precedes the addition of a sample. A shard key that keeps a shard from a split has four fifths of
// the samples, so it is nearly always the last one to have had two in a row.
func (u *usageTracker) noteShardKeyLocked(request *wire.Request, operation *wire.Operation, hash uint64) {
	keyHash := wire.GetShardKeyHash(hash)
	previousHash := u.hashes[(u.sampleCount+hashSampleCount-1)%hashSampleCount]
	isKnown := u.repeatedKeyHash == keyHash && u.repeatedKey.GetNamespaceId() == request.NamespaceId
	hasPartition := len(operation.PartitionKey) > 0 && operation.Type != wire.OpListKeys && operation.Type != wire.OpReadChanges
	if request.ShardKey != nil && hasPartition && !isKnown && keyHash == wire.GetShardKeyHash(previousHash) {
		value := bytes.Clone(request.ShardKey.SelectValue(operation.PartitionKey))
		u.repeatedKey = &wire.ShardKeyUsage{NamespaceId: request.NamespaceId, Value: value}
		u.repeatedKeyHash = keyHash
	}
}

// findBusiestShardKeyLocked returns wire.ShardUsage.BusiestShardKey for u.usage.
func (u *usageTracker) findBusiestShardKeyLocked() *wire.ShardKeyUsage {
	matchCount := 0
	for _, hash := range u.hashes {
		if wire.GetShardKeyHash(hash) == u.repeatedKeyHash {
			matchCount++
		}
	}
	if u.repeatedKey == nil || u.usage.LoadSplitHash != 0 || 2*matchCount <= hashSampleCount {
		return nil
	}
	busiest := u.repeatedKey.CloneVT()
	busiest.CallsPerSecond = uint32(uint64(u.usage.CallsPerSecond) * uint64(matchCount) / hashSampleCount)
	return busiest
}

// findLargestShardKey returns the shard key that has most of the rows' size in hashRange, or nil.
func (s *Set) findLargestShardKey(hashRange *wire.HashRange) (*wire.ShardKeyUsage, error) {
	dominant, err := s.config.Store.FindDominantRows(hashRange)
	shardKey := s.host.ClusterState().GetConfig().FindNamespaceByID(dominant.NamespaceID).GetShardKey()
	if err != nil || shardKey == nil {
		return nil, err
	}
	value := shardKey.SelectValue(dominant.PartitionKey)
	return &wire.ShardKeyUsage{NamespaceId: dominant.NamespaceID, Value: value, SizeBytes: dominant.SizeBytes}, nil
}
