package kv

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	// maxCachedValueBytes keeps a few large values from displacing many small ones.
	maxCachedValueBytes = 32 << 10
	// cacheStripeCount divides a shard's partitions, so that a commit disturbs few concurrent reads.
	cacheStripeCount = 256
)

// A rowCache holds recently read rows, absent ones included: single ones, and whole partitions. A
// hit costs a fraction of a seek through the memtables and levels (journal/row-cache.md).
type rowCache struct {
	entries        *rowTable
	partitions     *partitionCache
	lastGeneration atomic.Uint64
	// scanStepCount counts the work of the scans that the cache has not answered.
	scanStepCount atomic.Uint64
}

func newRowCache(cacheBytes int64) *rowCache {
	return &rowCache{
		entries:    newRowTable(int(getRowCacheBytes(cacheBytes))),
		partitions: newPartitionCache(int(getPartitionCacheBytes(cacheBytes))),
	}
}

// A shardCache is one shard's part of the rowCache. Commits keep it current.
//
// Invariant: while a stripe's epoch is even, each of its entries equals the committed row. A commit
// makes the epoch odd before Pebble shows its changes, and even again once the entries do too. So
// no read sees an older row than an earlier read did, whether either used the cache or not.
type shardCache struct {
	*rowCache
	// mutex orders fills against the start of a commit.
	mutex   sync.Mutex
	stripes [cacheStripeCount]cacheStripe
	// deadRanges is guarded by mutex; see committedDeadRanges.
	deadRanges deadRangeSet
	// unverifiedRange is nil, or was dead for a read that could not add it to deadRanges.
	unverifiedRange atomic.Pointer[deadRange]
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

func (c *rowCache) newShardCache() *shardCache {
	created := &shardCache{rowCache: c}
	generation := c.lastGeneration.Add(1)
	for index := range created.stripes {
		created.stripes[index].generation.Store(generation)
	}
	return created
}

// getStripe accepts a row key, or a prefix of one that includes the partition.
func (c *shardCache) getStripe(rowKey []byte) *cacheStripe {
	return c.getStripeByHash(binary.BigEndian.Uint64(rowKey[1:]))
}

func (c *shardCache) getStripeByHash(partitionHash uint64) *cacheStripe {
	return &c.stripes[partitionHash%cacheStripeCount]
}

// cacheBuffers is the reusable memory of one user of the cache.
type cacheBuffers struct {
	key, value []byte
}

// isBuffered reports whether value, from shardCache.get, is valid only until the buffers are used again.
func (b *cacheBuffers) isBuffered(value []byte) bool {
	return len(value) > 0 && len(b.value) > 0 && &value[len(value)-1] == &b.value[len(b.value)-1]
}

func (b *cacheBuffers) encodeKey(stripe *cacheStripe, rowKey []byte) []byte {
	b.key = append(binary.BigEndian.AppendUint64(b.key[:0], stripe.generation.Load()), rowKey...)
	return b.key
}

// get returns the cached row, whose value may be in buffers. After a miss, the
// caller may pass epoch to fill with a row from an iterator that it opens afterwards.
func (c *shardCache) get(rowKey []byte, buffers *cacheBuffers) (cached row, epoch uint64, found bool) {
	stripe := c.getStripe(rowKey)
	if epoch = stripe.epoch.Load(); epoch%2 == 1 {
		return row{}, epoch, false
	}
	if cached, found = c.partitions.getRow(stripe.generation.Load(), rowKey); found {
		return cached, epoch, true
	}
	buffers.value, found = c.entries.appendValue(buffers.value[:0], buffers.encodeKey(stripe, rowKey))
	if !found || len(buffers.value) == 0 {
		return row{}, epoch, found
	}
	cached, err := decodeRow(buffers.value)
	return cached, epoch, err == nil
}

// fill stores a row that was read in epoch, unless a commit may have changed it since.
func (c *shardCache) fill(rowKey []byte, stored row, epoch uint64, buffers *cacheBuffers) {
	stripe := c.getStripe(rowKey)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch%2 == 0 && stripe.epoch.Load() == epoch {
		c.set(buffers.encodeKey(stripe, rowKey), stored, true)
	}
}

// fillPartition is fill for a partition or a range of one.
func (c *shardCache) fillPartition(loaded *partitionSlot, epoch uint64) {
	stripe := c.getStripe(loaded.prefix)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch%2 == 0 && stripe.epoch.Load() == epoch {
		c.partitions.addPartition(stripe.generation.Load(), loaded)
	}
}

func (c *shardCache) set(key []byte, stored row, mayAdd bool) {
	var header [maxRowHeaderBytes]byte
	switch {
	case len(stored.value) > maxCachedValueBytes:
		c.entries.removeKey(key)
	case stored.version == 0:
		c.entries.setValue(key, nil, nil, mayAdd)
	default:
		c.entries.setValue(key, stored.appendHeader(header[:0]), stored.value, mayAdd)
	}
}

// A cacheUpdate is the effect of one commit on the cache.
type cacheUpdate struct {
	cache   *shardCache
	stripes []*cacheStripe
	rows    []changedRow
	// deletedRanges are those of range tombstones. They precede rows.
	deletedRanges []deadRange
}

type changedRow struct {
	key []byte
	row row
}

// suspendStripe makes reads of the stripe of rowKey bypass the cache until finish.
func (u *cacheUpdate) suspendStripe(rowKey []byte) *cacheStripe {
	stripe := u.cache.getStripe(rowKey)
	if stripe.epoch.Load()%2 == 0 {
		u.cache.mutex.Lock()
		stripe.epoch.Add(1)
		u.cache.mutex.Unlock()
		u.stripes = append(u.stripes, stripe)
	}
	return stripe
}

// changeRow must precede the commit.
func (u *cacheUpdate) changeRow(rowKey []byte, changed row) {
	if stripe := u.suspendStripe(rowKey); changed.version == 0 {
		stripe.removalCount.Add(1)
	}
	u.rows = append(u.rows, changedRow{rowKey, changed})
}

// dropPrefix must precede the commit. It drops more than prefix, since entries cannot be listed.
func (u *cacheUpdate) dropPrefix(prefix []byte) {
	u.suspendStripe(prefix).generation.Store(u.cache.lastGeneration.Add(1))
}

// finish follows a successful commit. It updates only rows that are cached, so that writes which
// nobody reads here, as on a follower, displace nothing.
func (u *cacheUpdate) finish(buffers *cacheBuffers) {
	for _, changed := range u.rows {
		stripe := u.cache.getStripe(changed.key)
		u.cache.partitions.updateRow(stripe.generation.Load(), changed.key, changed.row)
		u.cache.set(buffers.encodeKey(stripe, changed.key), changed.row, false)
	}
	for _, stripe := range u.stripes {
		stripe.epoch.Add(1)
	}
}
