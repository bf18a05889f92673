package cache

import (
	"bytes"
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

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
	// partitionOverheadBytes approximates a cachedPartition, its list element and its partitionReference.
	partitionOverheadBytes = 512
	// maxPartitionBytes is the size above which a write removes a range.
	maxPartitionBytes = 2 * MaxGetsPerLoad * LoadedBytesPerGet
	// maxSecondChances bounds the work of one eviction.
	maxSecondChances = 256
)

// A Range is what a read has learned about one partition.
type Range struct {
	// Prefix is the part of the row keys before the sort key.
	Prefix []byte
	// IsComplete means that the range is the whole partition.
	IsComplete bool
	// Rows has every row with a key from Lower up to but excluding Upper. Both are nil for no range.
	Rows         IndexedRows
	Lower, Upper []byte
	// MaxRowCount is the size above which a write removes the range.
	MaxRowCount int
	// FailedGetCount, unless 0, means that the partition is too large to load for that many gets.
	FailedGetCount int
}

func (r *Range) coversSortKey(sortKey []byte) bool {
	if r.IsComplete || r.Upper == nil {
		return r.IsComplete
	}
	// A bound without the prefix is above the whole partition.
	lower, hasLower := bytes.CutPrefix(r.Lower, r.Prefix)
	upper, hasUpper := bytes.CutPrefix(r.Upper, r.Prefix)
	return hasLower && bytes.Compare(lower, sortKey) <= 0 && (!hasUpper || bytes.Compare(sortKey, upper) < 0)
}

// A cachedPartition is guarded by the mutex of its stripe.
type cachedPartition struct {
	isReferenced atomic.Bool
	Range
	stripe       *cacheStripe
	chargedBytes int
	element      *list.Element
}

func (p *cachedPartition) markReferenced() {
	if !p.isReferenced.Load() {
		p.isReferenced.Store(true)
	}
}

// A partitionReference lets a search read no partition other than the one that it finds.
type partitionReference struct {
	id        uint64
	partition *cachedPartition
}

// getPartitionID returns a hash of the namespace and the partition of rowKey. It can collide.
func getPartitionID(rowKey []byte) uint64 {
	return makePartitionID(layout.GetPartitionHash(rowKey), layout.GetNamespaceID(rowKey))
}

func makePartitionID(partitionHash uint64, namespaceID uint32) uint64 {
	return mixHash(partitionHash + mixHash(uint64(namespaceID)))
}

// mixHash spreads the bits of a partition's hash, of which its shard and its stripe fix some.
func mixHash(hash uint64) uint64 {
	hash *= 0x9e3779b97f4a7c15
	return hash ^ hash>>32
}

func getFilterBit(partitionID uint64) uint32 {
	return 1 << (partitionID % 32)
}

// mayHavePartition does not require the stripe's mutex.
func (s *cacheStripe) mayHavePartition(partitionID uint64) bool {
	return s.partitionFilter.Load()&getFilterBit(partitionID) != 0
}

func (s *cacheStripe) searchPartitionsLocked(partitionID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(s.partitions, partitionID, func(reference partitionReference, id uint64) int {
		return cmp.Compare(reference.id, id)
	})
}

// findPartitionLocked returns the partition of prefix, or nil.
func (s *cacheStripe) findPartitionLocked(prefix []byte) *cachedPartition {
	if index, found := s.searchPartitionsLocked(getPartitionID(prefix)); found && bytes.Equal(s.partitions[index].partition.Prefix, prefix) {
		return s.partitions[index].partition
	}
	return nil
}

// A partitionCache counts the memory of the partitions of all stripes. Eviction is by second chance.
// The methods that change a partition require the mutex of its stripe, which precedes queueMutex.
type partitionCache struct {
	usedBytes  atomic.Int64
	queueMutex sync.Mutex
	// queue holds the partitions, the next one to be examined for eviction first.
	queue list.List
}

// addRangeLocked replaces the partition's range, unless that is complete or added has none.
func (c *partitionCache) addRangeLocked(stripe *cacheStripe, added Range) {
	if current := stripe.findPartitionLocked(added.Prefix); current != nil && !added.IsComplete {
		added.FailedGetCount = max(added.FailedGetCount, current.FailedGetCount)
		if current.IsComplete || added.Upper == nil {
			current.FailedGetCount = added.FailedGetCount
			return
		}
	}
	id, partition := getPartitionID(added.Prefix), &cachedPartition{Range: added, stripe: stripe}
	index, found := stripe.searchPartitionsLocked(id)
	if found {
		c.removePartitionLocked(stripe.partitions[index].partition)
	}
	stripe.partitions = slices.Insert(stripe.partitions, index, partitionReference{id, partition})
	stripe.partitionFilter.Or(getFilterBit(id))
	c.chargePartitionLocked(partition)
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	partition.element = c.queue.PushBack(partition)
}

// updateRowLocked changes a row if a cached range covers it.
func (c *partitionCache) updateRowLocked(stripe *cacheStripe, rowKey []byte, changed layout.Row) {
	prefix, sortKey := layout.SplitRowKey(rowKey)
	partition := stripe.findPartitionLocked(prefix)
	if partition == nil || !partition.coversSortKey(sortKey) {
		return
	}
	partition.Rows.setRow(sortKey, changed)
	if partition.Rows.rowCount > partition.MaxRowCount || partition.Rows.rowBytes > maxPartitionBytes {
		c.removePartitionLocked(partition)
	} else {
		c.chargePartitionLocked(partition)
	}
}

// chargePartitionLocked accounts for the current size of partition. evictPartitions must follow.
func (c *partitionCache) chargePartitionLocked(partition *cachedPartition) {
	sizeBytes := partitionOverheadBytes + len(partition.Prefix) + len(partition.Lower) + len(partition.Upper) + partition.Rows.getAllocatedBytes()
	c.usedBytes.Add(int64(sizeBytes - partition.chargedBytes))
	partition.chargedBytes = sizeBytes
}

// removePartitionLocked is idempotent.
func (c *partitionCache) removePartitionLocked(partition *cachedPartition) {
	c.removePartitionsLocked(partition.stripe, func(candidate *cachedPartition) bool { return candidate == partition })
}

func (c *partitionCache) removePartitionsLocked(stripe *cacheStripe, isSelected func(*cachedPartition) bool) {
	var filter uint32
	stripe.partitions = slices.DeleteFunc(stripe.partitions, func(reference partitionReference) bool {
		if !isSelected(reference.partition) {
			filter |= getFilterBit(reference.id)
			return false
		}
		c.usedBytes.Add(-int64(reference.partition.chargedBytes))
		c.queueMutex.Lock()
		defer c.queueMutex.Unlock()
		c.queue.Remove(reference.partition.element)
		return true
	})
	stripe.partitionFilter.Store(filter)
	if len(stripe.partitions) < cap(stripe.partitions)/4 {
		// Spare capacity is not charged.
		stripe.partitions = slices.Clone(stripe.partitions)
	}
}

// evictPartitions returns to the capacity. The caller must hold no stripe's mutex.
func (c *Cache) evictPartitions() {
	for c.partitions.usedBytes.Load()+c.rows.allocatedBytes.Load() > c.capacityBytes {
		evicted := c.partitions.selectEvictedPartition()
		if evicted == nil {
			return
		}
		evicted.stripe.mutex.Lock()
		c.partitions.removePartitionLocked(evicted)
		evicted.stripe.mutex.Unlock()
	}
}

func (c *partitionCache) selectEvictedPartition() *cachedPartition {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	for chanceCount := 0; c.queue.Len() > 0; chanceCount++ {
		oldest := c.queue.Front().Value.(*cachedPartition)
		if !oldest.isReferenced.Swap(false) || chanceCount == maxSecondChances {
			return oldest
		}
		c.queue.MoveToBack(oldest.element)
	}
	return nil
}

// IsWorthLoading reports whether the partition of prefix is not cached, and may fit the limits for getCount.
func (c *Shard) IsWorthLoading(prefix []byte, getCount int) bool {
	stripe := c.getStripe(prefix)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	known := stripe.findPartitionLocked(prefix)
	return known == nil || !known.IsComplete && getCount >= min(2*known.FailedGetCount, MaxGetsPerLoad) && getCount > known.FailedGetCount
}

// FillPartition is FillRow for a partition or a range of one. It retains the memory of loaded.
func (c *Shard) FillPartition(loaded *Range, epoch uint64) {
	stripe := c.getStripe(loaded.Prefix)
	stripe.mutex.Lock()
	if stripe.isCurrent(epoch) {
		c.partitions.addRangeLocked(stripe, *loaded)
	}
	stripe.mutex.Unlock()
	c.evictPartitions()
}
