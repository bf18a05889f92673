package kv

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"sync"
)

// A request that misses the caches with several gets of one partition loads the whole partition, if
// that costs about as much as their seeks (journal/row-cache.md).
const (
	minGetsPerLoad = 3
	// maxGetsPerLoad bounds a partition at 1,024 rows and 512 KiB.
	maxGetsPerLoad    = 32
	loadedRowsPerGet  = 32
	loadedBytesPerGet = 16 << 10
	maxLoadedRows     = maxGetsPerLoad * loadedRowsPerGet

	// partitionOverheadBytes approximates a slot, its list element and its map entry.
	partitionOverheadBytes = 384
	maxPartitionBuckets    = 256
	minBucketBytes         = 4 * maxGetsPerLoad * loadedBytesPerGet
)

// A partitionCache holds whole partitions, or one key range of each, so that it also knows which keys are
// absent. It follows the epochs and generations of the shardCache. Eviction is by second chance.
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

type partitionSlot struct {
	id partitionID
	// prefix is the part of the row keys before the sort key.
	prefix []byte
	// rows has every row with a key from lower up to but excluding upper. Both are nil for no range.
	rows         cachedPartition
	lower, upper []byte
	// isComplete means that the range is the whole partition.
	isComplete bool
	// maxRowCount is the size above which a write removes the slot.
	maxRowCount int
	// failedGetCount, unless 0, means that the partition is too large to load for that many gets.
	failedGetCount int
	isReferenced   bool
	chargedBytes   int
	element        *list.Element
}

func (s *partitionSlot) coversKey(rowKey []byte) bool {
	return s != nil && (s.isComplete || bytes.Compare(s.lower, rowKey) <= 0 && bytes.Compare(rowKey, s.upper) < 0)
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
	if slot := bucket.slots[id]; slot != nil && bytes.HasPrefix(rowKey, slot.prefix) {
		return bucket, slot
	}
	return bucket, nil
}

func makePartitionID(generation uint64, rowKey []byte) partitionID {
	return partitionID{binary.BigEndian.Uint64(rowKey[1:]), generation, uint64(binary.BigEndian.Uint32(rowKey[1+positionBytes:]))}
}

// getRow returns a row whose value stays valid.
func (c *partitionCache) getRow(generation uint64, rowKey []byte) (cached row, found bool) {
	bucket, slot := c.lockSlot(generation, rowKey)
	defer bucket.mutex.Unlock()
	if !slot.coversKey(rowKey) {
		return row{}, false
	}
	slot.isReferenced = true
	return slot.rows.getRow(rowKey[len(slot.prefix):])
}

// isWorthLoading reports whether the partition of prefix is not cached, and may fit the limits for getCount.
func (c *partitionCache) isWorthLoading(generation uint64, prefix []byte, getCount int) bool {
	bucket, slot := c.lockSlot(generation, prefix)
	defer bucket.mutex.Unlock()
	return slot == nil || !slot.isComplete && getCount >= min(2*slot.failedGetCount, maxGetsPerLoad) && getCount > slot.failedGetCount
}

// addPartition replaces the partition's range, unless that is complete or added has none.
func (c *partitionCache) addPartition(generation uint64, added *partitionSlot) {
	bucket, current := c.lockSlot(generation, added.prefix)
	defer bucket.mutex.Unlock()
	if current != nil && !added.isComplete {
		added.failedGetCount = max(added.failedGetCount, current.failedGetCount)
		if current.isComplete || added.upper == nil {
			current.failedGetCount = added.failedGetCount
			return
		}
	}
	added.id = makePartitionID(generation, added.prefix)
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
func (c *partitionCache) updateRow(generation uint64, rowKey []byte, changed row) {
	bucket, slot := c.lockSlot(generation, rowKey)
	defer bucket.mutex.Unlock()
	if !slot.coversKey(rowKey) {
		return
	}
	slot.rows.setRow(rowKey[len(slot.prefix):], changed)
	if len(slot.rows.entries) > slot.maxRowCount || len(slot.rows.values) > 2*maxGetsPerLoad*loadedBytesPerGet {
		bucket.removeSlot(slot)
	} else {
		bucket.chargeSlot(slot, c.bucketBytes)
	}
}

// chargeSlot accounts for the current size of slot, and evicts slots down to capacityBytes.
func (b *partitionBucket) chargeSlot(slot *partitionSlot, capacityBytes int) {
	sizeBytes := partitionOverheadBytes + len(slot.prefix) + len(slot.lower) + len(slot.upper) + slot.rows.getAllocatedBytes()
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

// loadPartition reads the committed rows with prefix, in place of getCount seeks.
func (v *view) loadPartition(prefix []byte, getCount int) (*partitionSlot, error) {
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	scratch, end := v.scratch.reset(), getPrefixEnd(prefix)
	v.cursor.start(prefix, end, false, getCount*loadedRowsPerGet)
	defer v.cursor.stop()
	for remainingBytes := getCount * loadedBytesPerGet; ; {
		position, err := v.cursor.advance()
		if err != nil {
			return nil, err
		}
		if position.state == cursorExhausted {
			return &partitionSlot{
				prefix: prefix, rows: scratch.copyCompactly(0, 0), lower: prefix, upper: end, isComplete: true, maxRowCount: maxLoadedRows,
			}, nil
		}
		remainingBytes -= len(position.key) - len(prefix) + min(len(position.row.value), maxCachedValueBytes)
		if position.state == cursorPaused || remainingBytes < 0 {
			return &partitionSlot{prefix: prefix, failedGetCount: getCount}, nil
		}
		scratch.appendRow(position.key[len(prefix):], position.row)
	}
}
