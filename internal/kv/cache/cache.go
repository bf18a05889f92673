// Package cache holds what reads have learned about the committed rows of a node's shards: single rows,
// key ranges of partitions, and ranges without a live row. It does no I/O, and may forget anything.
//
// A Shard states the invariant that keeps the entries current, and an Update maintains it.
package cache

import (
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// MaxValueBytes is the largest value in a Range, a quarter of the largest partition.
	MaxValueBytes = MaxGetsPerLoad * LoadedBytesPerGet / 4
	// cacheStripeCount divides a shard's partitions, so that a commit disturbs few concurrent reads.
	cacheStripeCount = 512
	// NoFill is an odd epoch, so every fill with it is rejected.
	NoFill = 1
)

// A Cache holds recently read rows, absent ones included: single ones, and whole partitions. A
// hit costs a fraction of a seek through the memtables and levels (journal/row-cache.md).
type Cache struct {
	capacityBytes  int64
	rows           *rowTable
	partitions     *partitionCache
	lastGeneration atomic.Uint64
}

// New returns an empty cache of at most cacheBytes. Single rows take up to two fifths of that, and partitions
// whatever they leave.
func New(cacheBytes int64) *Cache {
	return &Cache{capacityBytes: cacheBytes, rows: newRowTable(int(cacheBytes * 2 / 5)), partitions: &partitionCache{}}
}

// ChargeBytes takes memory from the partitions for another use, or returns it if sizeBytes is negative. The next fill or commit evicts.
func (c *Cache) ChargeBytes(sizeBytes int) {
	c.partitions.usedBytes.Add(int64(sizeBytes))
}

// A Shard is one shard's part of the Cache. Commits keep it current.
//
// Invariant: while a stripe's epoch is even, each of its entries equals the committed row. A commit
// makes the epoch odd before an uncached read can see its changes, and even again once the entries
// have them. So no read sees an older row than an earlier read did, whether either used the cache or not.
type Shard struct {
	*Cache
	// deadRangeMutex guards deadRanges; see CommittedDeadRanges. A stripe's mutex precedes it.
	deadRangeMutex sync.Mutex
	deadRanges     DeadRangeSet
	// unverifiedRange is nil, or was dead for a read that could not add it to deadRanges.
	unverifiedRange atomic.Pointer[DeadRange]
	// The padding makes the fields above one cache line, and each stripe another.
	_       [24]byte
	stripes [cacheStripeCount]cacheStripe
	// seekCounters is parallel to stripes, whose mutexes guard it.
	seekCounters [cacheStripeCount]seekCounter
}

type cacheStripe struct {
	// mutex guards partitions, and orders fills against the start of a commit.
	mutex sync.Mutex
	epoch atomic.Uint64
	// generation prefixes the keys of the stripe's single rows. Replacing it drops them all.
	generation atomic.Uint64
	// removalCount grows before a row is deleted from Pebble, unless generation changes instead.
	removalCount atomic.Uint64
	// hasDeadRanges is false until the stripe gets a dead range, and spares scans and commits deadRangeMutex.
	hasDeadRanges atomic.Bool
	// partitionFilter has the filter bit of each element of partitions.
	partitionFilter atomic.Uint32
	// partitions is sorted by ID.
	partitions []partitionReference
}

// isCurrent reports whether no commit has overlapped the time since epoch was loaded.
func (s *cacheStripe) isCurrent(epoch uint64) bool {
	return epoch%2 == 0 && s.epoch.Load() == epoch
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
