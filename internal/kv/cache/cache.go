// Package cache holds what reads have learned about the committed rows of a node's shards: single rows,
// key ranges of partitions, and ranges without a live row. It does no I/O, and may forget anything.
//
// A Shard states the invariant that keeps the entries current, and an Update maintains it.
package cache

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// MaxValueBytes keeps a few large values from displacing many small ones.
	MaxValueBytes = 32 << 10
	// cacheStripeCount divides a shard's partitions, so that a commit disturbs few concurrent reads.
	cacheStripeCount = 256
	// NoFill is an odd epoch, so every fill with it is rejected.
	NoFill = 1
)

// A Cache holds recently read rows, absent ones included: single ones, and whole partitions. A
// hit costs a fraction of a seek through the memtables and levels (journal/row-cache.md).
type Cache struct {
	entries        *rowTable
	partitions     *partitionCache
	lastGeneration atomic.Uint64
}

// New returns an empty cache of at most cacheBytes.
func New(cacheBytes int64) *Cache {
	return &Cache{
		entries:    newRowTable(int(cacheBytes * 2 / 5)),
		partitions: newPartitionCache(int(cacheBytes * 3 / 5)),
	}
}

// A Shard is one shard's part of the Cache. Commits keep it current.
//
// Invariant: while a stripe's epoch is even, each of its entries equals the committed row. A commit
// makes the epoch odd before Pebble shows its changes, and even again once the entries do too. So
// no read sees an older row than an earlier read did, whether either used the cache or not.
type Shard struct {
	*Cache
	// mutex orders fills against the start of a commit.
	mutex   sync.Mutex
	stripes [cacheStripeCount]cacheStripe
	// deadRanges is guarded by mutex; see CommittedDeadRanges.
	deadRanges DeadRangeSet
	// unverifiedRange is nil, or was dead for a read that could not add it to deadRanges.
	unverifiedRange atomic.Pointer[DeadRange]
}

type cacheStripe struct {
	epoch atomic.Uint64
	// generation prefixes the stripe's cache keys. Replacing it drops all its entries.
	generation atomic.Uint64
	// removalCount grows before a row is deleted from Pebble, unless generation changes instead.
	removalCount atomic.Uint64
	// hasDeadRanges is false until the stripe gets a dead range, and spares scans and commits the mutex.
	hasDeadRanges atomic.Bool
}

// NewShard returns an empty part of the cache.
func (c *Cache) NewShard() *Shard {
	created := &Shard{Cache: c}
	generation := c.lastGeneration.Add(1)
	for index := range created.stripes {
		created.stripes[index].generation.Store(generation)
	}
	return created
}

// getStripe accepts a row key, or a prefix of one that includes the partition.
func (c *Shard) getStripe(rowKey []byte) *cacheStripe {
	return c.getStripeByHash(layout.GetPartitionHash(rowKey))
}

func (c *Shard) getStripeByHash(partitionHash uint64) *cacheStripe {
	return &c.stripes[partitionHash%cacheStripeCount]
}

// GetEpoch returns the epoch of the partition's stripe.
func (c *Shard) GetEpoch(partitionHash uint64) uint64 {
	return c.getStripeByHash(partitionHash).epoch.Load()
}

// GetRemovalCounters returns two values of which one changes before the removal of any row of the partition is visible.
func (c *Shard) GetRemovalCounters(partitionHash uint64) (generation, removalCount uint64) {
	stripe := c.getStripeByHash(partitionHash)
	return stripe.generation.Load(), stripe.removalCount.Load()
}

// RecordRemoval must precede the deletion of an expired row outside an Update.
func (c *Shard) RecordRemoval(rowKey []byte) {
	c.getStripe(rowKey).removalCount.Add(1)
}

// IsWorthLoading reports whether the partition of prefix is not cached, and may fit the limits for getCount.
func (c *Shard) IsWorthLoading(prefix []byte, getCount int) bool {
	return c.partitions.isWorthLoading(c.getStripe(prefix).generation.Load(), prefix, getCount)
}

// Buffers is the reusable memory of one user of the cache.
type Buffers struct {
	key, value []byte
}

// IsBuffered reports whether value, from Shard.GetRow, is valid only until the buffers are used again.
func (b *Buffers) IsBuffered(value []byte) bool {
	return len(value) > 0 && len(b.value) > 0 && &value[len(value)-1] == &b.value[len(b.value)-1]
}

func (b *Buffers) encodeKey(stripe *cacheStripe, rowKey []byte) []byte {
	b.key = append(binary.BigEndian.AppendUint64(b.key[:0], stripe.generation.Load()), rowKey...)
	return b.key
}

// GetRow returns the cached row, whose value may be in buffers. After a miss, the
// caller may pass epoch to FillRow with a row from an iterator that it opens afterwards.
func (c *Shard) GetRow(rowKey []byte, buffers *Buffers) (cached layout.Row, epoch uint64, found bool) {
	stripe := c.getStripe(rowKey)
	if epoch = stripe.epoch.Load(); epoch%2 == 1 {
		return layout.Row{}, epoch, false
	}
	if cached, found = c.partitions.getRow(stripe.generation.Load(), rowKey); found {
		return cached, epoch, true
	}
	buffers.value, found = c.entries.appendValue(buffers.value[:0], buffers.encodeKey(stripe, rowKey))
	if !found || len(buffers.value) == 0 {
		return layout.Row{}, epoch, found
	}
	cached, err := layout.DecodeRow(buffers.value)
	return cached, epoch, err == nil
}

// FillRow stores a row that was read in epoch, unless a commit may have changed it since.
func (c *Shard) FillRow(rowKey []byte, stored layout.Row, epoch uint64, buffers *Buffers) {
	stripe := c.getStripe(rowKey)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch%2 == 0 && stripe.epoch.Load() == epoch {
		c.set(buffers.encodeKey(stripe, rowKey), stored, true)
	}
}

// FillPartition is FillRow for a partition or a range of one.
func (c *Shard) FillPartition(loaded *Range, epoch uint64) {
	stripe := c.getStripe(loaded.Prefix)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch%2 == 0 && stripe.epoch.Load() == epoch {
		c.partitions.addPartition(stripe.generation.Load(), &partitionSlot{Range: *loaded})
	}
}

func (c *Shard) set(key []byte, stored layout.Row, mayAdd bool) {
	var header [layout.MaxRowHeaderBytes]byte
	switch {
	case len(stored.Value) > MaxValueBytes:
		c.entries.removeKey(key)
	case stored.Version == 0:
		c.entries.setValue(key, nil, nil, mayAdd)
	default:
		c.entries.setValue(key, stored.AppendHeader(header[:0]), stored.Value, mayAdd)
	}
}
