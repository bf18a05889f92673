package rowcache

import (
	"slices"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/wire"
)

// Apply takes the update of a storage response, which may be nil. It reports whether the cache has reached the sender's position, in
// the sender's generation.
func (c *Cache) Apply(update *wire.CacheUpdate) bool {
	if update.GetPosition() == 0 {
		return false
	}
	if current := c.GetPosition(); !isAhead(update, current) {
		return update.Generation == current.Generation
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.GetPosition()
	if !isAhead(update, current) {
		return update.Generation == current.Generation
	}
	position := current.Position
	if update.Generation != current.Generation {
		position = 0
	}
	batches, hasGap, isUsable := cachelog.ListNewBatches(update, position)
	if !isUsable {
		return false
	}
	if hasGap {
		if len(c.rows) > 0 {
			c.resetCount.Add(1)
		}
		c.resetLocked(update.Position)
	} else {
		for _, batch := range batches {
			position++
			c.applyBatchLocked(position, batch)
		}
	}
	if update.Pairs != nil {
		c.setPairsLocked(cachelog.DecodePairs(update.Pairs))
	}
	c.position.Store(&wire.CachePosition{Generation: update.Generation, Position: update.Position})
	return true
}

func isAhead(update *wire.CacheUpdate, current *wire.CachePosition) bool {
	return update.Generation > current.Generation || update.Generation == current.Generation && update.Position > current.Position
}

// Clear frees the rows. No result depends on it.
func (c *Cache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resetLocked(c.GetPosition().Position)
}

func (c *Cache) resetLocked(position uint64) {
	for _, invalidated := range c.partitions {
		invalidated.isInvalid = true
	}
	c.partitions = map[uint64]*partition{}
	c.rows = map[uint64]*row{}
	c.sizeBytes.Store(0)
	c.minFillPosition = position
	clear(c.invalidatedAt[:])
}

func (c *Cache) applyBatchLocked(position uint64, batch *wire.CacheBatch) {
	for index, partitionHash := range batch.PartitionHashes {
		rowHash := batch.RowHashes[index]
		if rowHash == 0 {
			c.invalidatedAt[partitionHash%invalidationSlotCount] = position
			c.invalidatePartitionLocked(partitionHash)
			continue
		}
		c.invalidatedAt[rowHash%invalidationSlotCount] = position
		if invalidated := c.rows[rowHash]; invalidated != nil {
			invalidated.isInvalid = true
		}
	}
	for bounds := range slices.Chunk(batch.RangeBounds, 2) {
		c.minFillPosition = position
		for hash, candidate := range c.partitions {
			if bounds[0] <= candidate.routingHash && candidate.routingHash <= bounds[1] {
				c.invalidatePartitionLocked(hash)
			}
		}
	}
	for _, value := range batch.Values {
		c.storePublishedLocked(value)
	}
}

// storePublishedLocked stores a row that the gateway has never read only in a nearly empty cache, where it displaces none.
func (c *Cache) storePublishedLocked(value *wire.CachedRow) {
	owner := Partition{NamespaceID: value.NamespaceId, Key: value.PartitionKey, RoutingHash: value.RoutingHash}
	previous := c.findRowLocked(owner, value.SortKey, false)
	if previous == nil && c.sizeBytes.Load() < c.capacityBytes/4 || previous != nil && !previous.isValid() {
		fill := Fill{Partition: owner, SortKey: value.SortKey, Value: value.Value, Version: value.Version}
		c.storeLocked(cachelog.NewRowKey(value), fill).isUsed.Store(previous != nil && previous.isUsed.Load())
	}
}

func (c *Cache) setPairsLocked(pairs cachelog.PairSet) {
	c.pairs = pairs
	c.partners = map[uint64][]uint64{}
	for pair := range pairs {
		c.partners[pair[0]] = append(c.partners[pair[0]], pair[1])
		c.partners[pair[1]] = append(c.partners[pair[1]], pair[0])
	}
}

// ListPartners returns the nodes that form a listed pair with nodeID. The caller must not modify them.
func (c *Cache) ListPartners(nodeID uint64) []uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.partners[nodeID]
}

// ContainsPair reports whether two of nodeIDs are a listed pair.
func (c *Cache) ContainsPair(nodeIDs []uint64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.containsPairLocked(nodeIDs)
}

func (c *Cache) containsPairLocked(nodeIDs []uint64) bool {
	for index, firstID := range nodeIDs {
		for _, secondID := range nodeIDs[:index] {
			if c.pairs[cachelog.NewPair(firstID, secondID)] {
				return true
			}
		}
	}
	return false
}
