package cachelog

import (
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// Key names a row, a partition or a whole shard by hashes. A collision only invalidates more. Gateways and storage nodes must
// agree on these hashes, so they never change.
type Key struct {
	// Partition is 0 for a shard, and Row is 0 unless the key names a row.
	Partition, Row uint64
}

// ShardKey covers every row of a shard.
var ShardKey Key

// NewPartitionKey returns the key of all rows of a partition, those of its Redis lists included.
func NewPartitionKey(namespaceID uint32, partitionKey []byte) Key {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return Key{Partition: max(xxhash.Sum64(partitionKey)+uint64(namespaceID)*oddMultiplier, 1)}
}

// WithRow returns the key of a row of k's partition.
func (k Key) WithRow(sortKey []byte) Key {
	return Key{k.Partition, max(k.Partition+bits.RotateLeft64(xxhash.Sum64(sortKey), 32), 1)}
}

// GetPartition returns the key of k's whole partition.
func (k Key) GetPartition() Key { return Key{Partition: k.Partition} }

// NewRowKey returns the key of row.
func NewRowKey(row *wire.CachedRow) Key {
	return NewPartitionKey(row.NamespaceId, row.PartitionKey).WithRow(row.SortKey)
}

// AddInvalidation adds key to batch. hashRange is that of its shard.
func AddInvalidation(batch *wire.CacheBatch, key Key, hashRange *wire.HashRange) {
	if key == ShardKey {
		batch.RangeBounds = append(batch.RangeBounds, hashRange.First, hashRange.Last)
		return
	}
	batch.PartitionHashes = append(batch.PartitionHashes, key.Partition)
	batch.RowHashes = append(batch.RowHashes, key.Row)
}

// CountInvalidations accepts nil.
func CountInvalidations(batch *wire.CacheBatch) int {
	return len(batch.GetPartitionHashes()) + len(batch.GetRangeBounds())/2
}

// IsValidBatch reports whether the lists of a received batch have fitting lengths.
func IsValidBatch(batch *wire.CacheBatch) bool {
	return len(batch.GetPartitionHashes()) == len(batch.GetRowHashes()) && len(batch.GetRangeBounds())%2 == 0
}

// mayInvalidate treats a range as covering every row.
func mayInvalidate(batch *wire.CacheBatch, row Key) bool {
	for index, partition := range batch.PartitionHashes {
		if partition == row.Partition && (batch.RowHashes[index] == 0 || batch.RowHashes[index] == row.Row) {
			return true
		}
	}
	return len(batch.RangeBounds) > 0
}

// limitBatch returns batch without its values, or one that invalidates everything if it has more than maxCount invalidations.
func limitBatch(batch *wire.CacheBatch, maxCount int) *wire.CacheBatch {
	if CountInvalidations(batch) > maxCount {
		return &wire.CacheBatch{RangeBounds: []uint64{0, math.MaxUint64}}
	}
	return &wire.CacheBatch{PartitionHashes: batch.PartitionHashes, RowHashes: batch.RowHashes, RangeBounds: batch.RangeBounds}
}

// ListNewBatches returns the batches of update that follow position, which is below the update's. hasGap means that some are
// missing. An update that is not usable is malformed, or has a gap and no pairs.
func ListNewBatches(update *wire.CacheUpdate, position uint64) (batches []*wire.CacheBatch, hasGap, isUsable bool) {
	batches = update.Batches
	hasGap = position == 0 || update.Position-position > uint64(len(batches))
	if !hasGap {
		batches = batches[len(batches)-int(update.Position-position):]
	}
	isMalformed := uint64(len(batches)) > update.Position || !isValidEncoding(update.Pairs) ||
		slices.ContainsFunc(batches, func(batch *wire.CacheBatch) bool { return !IsValidBatch(batch) })
	return batches, hasGap, !isMalformed && (!hasGap || update.Pairs != nil)
}
