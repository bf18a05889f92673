package cache

import (
	"bytes"
	"container/list"
	"sync"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// A request that misses the caches with several gets of one partition loads the whole partition, if
// that costs about as much as their seeks (journal/row-cache.md).
const (
	MinGetsPerLoad = 3
	// MaxGetsPerLoad bounds a partition at 1,024 rows and 512 KiB.
	MaxGetsPerLoad    = 32
	LoadedRowsPerGet  = 32
	LoadedBytesPerGet = 16 << 10
	MaxLoadedRows     = MaxGetsPerLoad * LoadedRowsPerGet
)

const (
	// partitionOverheadBytes approximates a slot, its list element and its map entry.
	partitionOverheadBytes = 384
	maxPartitionBuckets    = 256
	minBucketBytes         = 4 * MaxGetsPerLoad * LoadedBytesPerGet
)

// A partitionCache holds whole partitions, or one key range of each, so that it also knows which keys are
// absent. It follows the epochs and generations of the Shard. Eviction is by second chance.
type partitionCache struct {
	buckets     []partitionBucket
	bucketBytes int
}

type partitionBucket struct {
	mutex sync.Mutex
	slots map[partitionID]*partitionSlot
	// queue holds the slots, the next one to be examined for eviction first.
	queue     list.List
	usedBytes int
}

// A partitionID can collide, so a slot also holds the partition's key.
type partitionID struct {
	hash, generation, namespaceID uint64
}

// A Range is what a read has learned about one partition.
type Range struct {
	// Prefix is the part of the row keys before the sort key.
	Prefix []byte
	// Rows has every row with a key from Lower up to but excluding Upper. Both are nil for no range.
	Rows         SortedRows
	Lower, Upper []byte
	// IsComplete means that the range is the whole partition.
	IsComplete bool
	// MaxRowCount is the size above which a write removes the range.
	MaxRowCount int
	// FailedGetCount, unless 0, means that the partition is too large to load for that many gets.
	FailedGetCount int
}

type partitionSlot struct {
	Range
	id           partitionID
	isReferenced bool
	chargedBytes int
	element      *list.Element
}

func (s *partitionSlot) coversKey(rowKey []byte) bool {
	return s != nil && (s.IsComplete || bytes.Compare(s.Lower, rowKey) <= 0 && bytes.Compare(rowKey, s.Upper) < 0)
}

func newPartitionCache(capacityBytes int) *partitionCache {
	bucketCount := min(max(capacityBytes/minBucketBytes, 1), maxPartitionBuckets)
	return &partitionCache{buckets: make([]partitionBucket, bucketCount), bucketBytes: capacityBytes / bucketCount}
}

// lockSlot locks the bucket of the partition of rowKey, and returns it with the partition's slot or nil.
func (c *partitionCache) lockSlot(generation uint64, rowKey []byte) (*partitionBucket, *partitionSlot) {
	id := makePartitionID(generation, rowKey)
	bucket := &c.buckets[uint32(id.hash>>8)%uint32(len(c.buckets))]
	bucket.mutex.Lock()
	if slot := bucket.slots[id]; slot != nil && bytes.HasPrefix(rowKey, slot.Prefix) {
		return bucket, slot
	}
	return bucket, nil
}

func makePartitionID(generation uint64, rowKey []byte) partitionID {
	return partitionID{layout.GetPartitionHash(rowKey), generation, uint64(layout.GetNamespaceID(rowKey))}
}

// getRow returns a row whose value stays valid.
func (c *partitionCache) getRow(generation uint64, rowKey []byte) (cached layout.Row, found bool) {
	bucket, slot := c.lockSlot(generation, rowKey)
	defer bucket.mutex.Unlock()
	if !slot.coversKey(rowKey) {
		return layout.Row{}, false
	}
	slot.isReferenced = true
	return slot.Rows.GetRow(rowKey[len(slot.Prefix):])
}

func (c *partitionCache) isWorthLoading(generation uint64, prefix []byte, getCount int) bool {
	bucket, slot := c.lockSlot(generation, prefix)
	defer bucket.mutex.Unlock()
	return slot == nil || !slot.IsComplete && getCount >= min(2*slot.FailedGetCount, MaxGetsPerLoad) && getCount > slot.FailedGetCount
}

// addPartition replaces the partition's range, unless that is complete or added has none.
func (c *partitionCache) addPartition(generation uint64, added *partitionSlot) {
	bucket, current := c.lockSlot(generation, added.Prefix)
	defer bucket.mutex.Unlock()
	if current != nil && !added.IsComplete {
		added.FailedGetCount = max(added.FailedGetCount, current.FailedGetCount)
		if current.IsComplete || added.Upper == nil {
			current.FailedGetCount = added.FailedGetCount
			return
		}
	}
	added.id = makePartitionID(generation, added.Prefix)
	if replaced := bucket.slots[added.id]; replaced != nil {
		bucket.removeSlot(replaced)
	}
	if bucket.slots == nil {
		bucket.slots = make(map[partitionID]*partitionSlot)
	}
	bucket.slots[added.id], added.element = added, bucket.queue.PushBack(added)
	bucket.chargeSlot(added, c.bucketBytes)
}

// updateRow changes a row if its partition is cached.
func (c *partitionCache) updateRow(generation uint64, rowKey []byte, changed layout.Row) {
	bucket, slot := c.lockSlot(generation, rowKey)
	defer bucket.mutex.Unlock()
	if !slot.coversKey(rowKey) {
		return
	}
	slot.Rows.setRow(rowKey[len(slot.Prefix):], changed)
	if len(slot.Rows.entries) > slot.MaxRowCount || len(slot.Rows.values) > 2*MaxGetsPerLoad*LoadedBytesPerGet {
		bucket.removeSlot(slot)
	} else {
		bucket.chargeSlot(slot, c.bucketBytes)
	}
}

// chargeSlot accounts for the current size of slot, and evicts slots down to capacityBytes.
func (b *partitionBucket) chargeSlot(slot *partitionSlot, capacityBytes int) {
	sizeBytes := partitionOverheadBytes + len(slot.Prefix) + len(slot.Lower) + len(slot.Upper) + slot.Rows.getAllocatedBytes()
	b.usedBytes, slot.chargedBytes = b.usedBytes+sizeBytes-slot.chargedBytes, sizeBytes
	for b.usedBytes > capacityBytes {
		if oldest := b.queue.Front().Value.(*partitionSlot); oldest.isReferenced {
			oldest.isReferenced = false
			b.queue.MoveToBack(oldest.element)
		} else {
			b.removeSlot(oldest)
		}
	}
}

func (b *partitionBucket) removeSlot(slot *partitionSlot) {
	b.usedBytes -= slot.chargedBytes
	b.queue.Remove(slot.element)
	delete(b.slots, slot.id)
}
