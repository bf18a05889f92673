package rowcache

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// The overheads cover the structs and their slots in the maps.
	rowOverheadBytes       = 144
	partitionOverheadBytes = 112
	// invalidationSlotCount is the size of the table that cancels fills. A collision cancels one more.
	invalidationSlotCount = 4096
)

// Cache is safe for concurrent use.
type Cache struct {
	capacityBytes int64
	// position is immutable, and its Position is 0 until the first update. Only a holder of the write lock replaces it.
	position atomic.Pointer[wire.CachePosition]
	// resetCount counts the gaps and generations that have emptied the cache.
	sizeBytes, resetCount atomic.Int64

	mutex sync.RWMutex
	// Both maps have the hashes of cachelog.Key as their keys.
	partitions map[uint64]*partition
	rows       map[uint64]*row
	pairs      cachelog.PairSet
	partners   map[uint64][]uint64
	// A read that was sent before minFillPosition, or before its key's slot in invalidatedAt, must not fill.
	minFillPosition uint64
	invalidatedAt   [invalidationSlotCount]uint64
}

type partition struct {
	key               []byte
	hash, routingHash uint64
	namespaceID       uint32
	rowCount          int32
	// isInvalid ends all its rows at once. Such a partition is not in Cache.partitions.
	isInvalid bool
}

// row stays in the cache after its invalidation, as the sign that the gateway can use a published value.
type row struct {
	partition      *partition
	sortKey, value []byte
	version        uint64
	isListHeader   bool
	isInvalid      bool
	// isUsed gives the row a second chance at an eviction.
	isUsed atomic.Bool
}

func (r *row) isValid() bool { return !r.isInvalid && !r.partition.isInvalid }

func (r *row) measure() int64 { return int64(rowOverheadBytes + cap(r.sortKey) + cap(r.value)) }

// Partition identifies a partition. RoutingHash depends on the namespace's shard key.
type Partition struct {
	NamespaceID uint32
	Key         []byte
	RoutingHash uint64
}

func (p *partition) isSame(other Partition) bool {
	return p.namespaceID == other.NamespaceID && bytes.Equal(p.key, other.Key)
}

// hashRow keeps the header of a list apart from the string with its sort key. Only the invalidation of a partition ends a header.
func hashRow(key cachelog.Key, isListHeader bool) uint64 {
	if isListHeader {
		return ^key.Row
	}
	return key.Row
}

// New returns an empty cache that keeps its rows within capacityBytes.
func New(capacityBytes int64) *Cache {
	c := &Cache{capacityBytes: capacityBytes, partitions: map[uint64]*partition{}, rows: map[uint64]*row{}}
	c.position.Store(&wire.CachePosition{})
	return c
}

// GetPosition returns the position for a request that is about to be sent. The caller must not modify it.
func (c *Cache) GetPosition() *wire.CachePosition { return c.position.Load() }

// GetSizeBytes returns the memory that the rows take.
func (c *Cache) GetSizeBytes() int64 { return c.sizeBytes.Load() }

// CountResets returns how often a gap or a new generation has emptied the cache.
func (c *Cache) CountResets() int64 { return c.resetCount.Load() }

// findRowLocked returns nil unless the row is in the cache, valid or not.
func (c *Cache) findRowLocked(owner Partition, sortKey []byte, isListHeader bool) *row {
	found := c.rows[hashRow(cachelog.NewPartitionKey(owner.NamespaceID, owner.Key).WithRow(sortKey), isListHeader)]
	if found == nil || found.isListHeader != isListHeader || !bytes.Equal(found.sortKey, sortKey) || !found.partition.isSame(owner) {
		return nil
	}
	return found
}

// useRowLocked returns nil unless the row is valid. It needs only the read lock.
func (c *Cache) useRowLocked(owner Partition, sortKey []byte, isListHeader bool) *row {
	found := c.findRowLocked(owner, sortKey, isListHeader)
	if found == nil || !found.isValid() {
		return nil
	}
	if !found.isUsed.Load() {
		found.isUsed.Store(true)
	}
	return found
}

// Fill is a row that a leader has found cacheable. Its version is 0 if it is absent.
type Fill struct {
	Partition      Partition
	SortKey, Value []byte
	Version        uint64
	IsListHeader   bool
}

// Store copies fills into the cache. A follower must have confirmed the term of their leader, and sentAt is the position that their
// request had.
func (c *Cache) Store(sentAt *wire.CachePosition, fills []Fill) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sentAt.Position == 0 || sentAt.Generation != c.GetPosition().Generation || sentAt.Position < c.minFillPosition {
		return
	}
	for _, fill := range fills {
		key := cachelog.NewPartitionKey(fill.Partition.NamespaceID, fill.Partition.Key).WithRow(fill.SortKey)
		invalidatedAt := max(c.invalidatedAt[key.Partition%invalidationSlotCount], c.invalidatedAt[key.Row%invalidationSlotCount])
		// A valid row stays, so that the reads which have used it are not repeated.
		if invalidatedAt <= sentAt.Position && c.useRowLocked(fill.Partition, fill.SortKey, fill.IsListHeader) == nil {
			c.storeLocked(key, fill)
		}
	}
}

// storeLocked returns the new row.
func (c *Cache) storeLocked(key cachelog.Key, fill Fill) *row {
	hash := hashRow(key, fill.IsListHeader)
	if replaced := c.rows[hash]; replaced != nil {
		c.removeRowLocked(hash, replaced)
	}
	owner := c.partitions[key.Partition]
	if owner == nil || !owner.isSame(fill.Partition) {
		c.invalidatePartitionLocked(key.Partition)
		source := fill.Partition
		owner = &partition{
			key: bytes.Clone(source.Key), hash: key.Partition, routingHash: source.RoutingHash, namespaceID: source.NamespaceID,
		}
		c.partitions[key.Partition] = owner
		c.sizeBytes.Add(int64(partitionOverheadBytes + len(owner.key)))
	}
	added := &row{
		partition: owner, sortKey: bytes.Clone(fill.SortKey), value: bytes.Clone(fill.Value),
		version: fill.Version, isListHeader: fill.IsListHeader,
	}
	owner.rowCount++
	c.rows[hash] = added
	c.sizeBytes.Add(added.measure())
	c.evictLocked()
	return added
}

// evictLocked relies on the random start of a map's iteration, which makes it a clock algorithm without a list.
func (c *Cache) evictLocked() {
	for c.sizeBytes.Load() > c.capacityBytes {
		for hash, candidate := range c.rows {
			if !candidate.isUsed.Swap(false) {
				c.removeRowLocked(hash, candidate)
				break
			}
		}
	}
}

// removeRowLocked also invalidates the row, because no later invalidation would reach a read that has used it.
func (c *Cache) removeRowLocked(hash uint64, removed *row) {
	delete(c.rows, hash)
	removed.isInvalid = true
	c.sizeBytes.Add(-removed.measure())
	owner := removed.partition
	owner.rowCount--
	if owner.rowCount == 0 {
		c.sizeBytes.Add(-int64(partitionOverheadBytes + len(owner.key)))
		if !owner.isInvalid {
			c.invalidatePartitionLocked(owner.hash)
		}
	}
}

func (c *Cache) invalidatePartitionLocked(hash uint64) {
	if invalidated := c.partitions[hash]; invalidated != nil {
		invalidated.isInvalid = true
		delete(c.partitions, hash)
	}
}
