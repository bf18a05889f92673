package cache

import (
	"bytes"
	"cmp"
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
	// partitionOverheadBytes approximates a cachedPartition and its partitionReference.
	partitionOverheadBytes = 576
	// maxPartitionBytes is the size above which a write removes a range.
	maxPartitionBytes = 2 * MaxGetsPerLoad * LoadedBytesPerGet
	// maxPartitionsPerStripe bounds the work of an insert or a removal, whatever the distribution of the hashes.
	maxPartitionsPerStripe = 512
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

func (r *Range) hasAllValues() bool {
	return r.IsComplete && !r.Rows.isMetadata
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
	// keyMemory holds short keys of the Range, which saves lookups a cache miss and collections two objects.
	keyMemory [124]byte
	Range
	stripe       *cacheStripe
	chargedBytes int
	// previous and next link the partitions in a ring. partitionCache.queueMutex guards them.
	previous, next *cachedPartition
}

func newCachedPartition(stripe *cacheStripe, added Range) *cachedPartition {
	partition := &cachedPartition{Range: added, stripe: stripe}
	keys := partition.keyMemory[:0]
	for _, key := range []*[]byte{&partition.Prefix, &partition.Lower, &partition.Upper} {
		if start := len(keys); *key != nil && len(*key) <= cap(keys)-start {
			keys = append(keys, *key...)
			*key = slices.Clip(keys[start:])
		}
	}
	return partition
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
	if index, found := s.searchPartitionsLocked(getPartitionID(prefix)); found {
		partition := s.partitions[index].partition
		prefetch(partition)
		if bytes.Equal(partition.Prefix, prefix) {
			return partition
		}
	}
	return nil
}

// A partitionCache counts the memory of the partitions of all stripes. Eviction is by second chance.
// The methods that change a partition require the mutex of its stripe, which precedes queueMutex.
type partitionCache struct {
	usedBytes  atomic.Int64
	queueMutex sync.Mutex
	// oldest is the next partition to be examined for eviction, or nil if there is none.
	oldest *cachedPartition
}

// addRangeLocked replaces the partition's range, unless that has all its values or added has no range. Metadata replaces nothing.
func (c *partitionCache) addRangeLocked(stripe *cacheStripe, added Range) {
	current := stripe.findPartitionLocked(added.Prefix)
	if current != nil && added.Rows.isMetadata {
		return
	}
	if current != nil && !added.IsComplete {
		added.FailedGetCount = max(added.FailedGetCount, current.FailedGetCount)
		if current.hasAllValues() || added.Upper == nil {
			current.FailedGetCount = added.FailedGetCount
			return
		}
	}
	id, partition := getPartitionID(added.Prefix), newCachedPartition(stripe, added)
	if len(stripe.partitions) == maxPartitionsPerStripe {
		c.removePartitionLocked(stripe.partitions[id%maxPartitionsPerStripe].partition)
	}
	index, found := stripe.searchPartitionsLocked(id)
	if found {
		c.removePartitionLocked(stripe.partitions[index].partition)
	}
	stripe.partitions = slices.Insert(stripe.partitions, index, partitionReference{id, partition})
	stripe.partitionFilter.Or(getFilterBit(id))
	c.chargePartitionLocked(partition)
	c.enqueuePartition(partition)
}

func (c *partitionCache) enqueuePartition(added *cachedPartition) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if c.oldest == nil {
		c.oldest, added.previous = added, added
	}
	added.previous, added.next = c.oldest.previous, c.oldest
	added.previous.next, added.next.previous = added, added
}

func (c *partitionCache) dequeuePartition(removed *cachedPartition) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	removed.previous.next, removed.next.previous = removed.next, removed.previous
	if removed.next == removed {
		c.oldest = nil
	} else if c.oldest == removed {
		c.oldest = removed.next
	}
}

// updateRowLocked changes a row if a cached range covers it.
func (c *partitionCache) updateRowLocked(stripe *cacheStripe, rowKey []byte, changed layout.Row) {
	prefix, sortKey := layout.SplitRowKey(rowKey)
	partition := stripe.findPartitionLocked(prefix)
	if partition == nil || !partition.coversSortKey(sortKey) {
		return
	}
	if partition.Rows.rowBytes+len(sortKey) > maxPartitionBytes {
		c.removePartitionLocked(partition)
		return
	}
	partition.Rows.setRow(sortKey, changed)
	if partition.Rows.rowCount > partition.MaxRowCount {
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
		c.dequeuePartition(reference.partition)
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
	for chanceCount := 0; c.oldest != nil; chanceCount++ {
		if !c.oldest.isReferenced.Swap(false) || chanceCount == maxSecondChances {
			return c.oldest
		}
		c.oldest = c.oldest.next
	}
	return nil
}

// IsWorthLoading reports whether the partition of prefix is not cached, and may fit the limits for getCount.
func (c *Shard) IsWorthLoading(prefix []byte, getCount int) bool {
	stripe := c.getStripe(prefix)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	known := stripe.findPartitionLocked(prefix)
	return known == nil || !known.hasAllValues() && getCount >= min(2*known.FailedGetCount, MaxGetsPerLoad) && getCount > known.FailedGetCount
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
