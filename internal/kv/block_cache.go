package kv

import "github.com/cockroachdb/pebble/v2"

const (
	minBlockCacheBytes = 32 << 20
	// tableBytesPerCachedByte leaves room for every index and filter block, which are about 2% of the tables.
	tableBytesPerCachedByte = 24
)

// A blockCache is Pebble's cache, limited to what the size of the tables needs. Hot rows are in the row and
// partition caches, and data blocks in the system's page cache. A cached block saves only its
// decompression, and lengthens every garbage collection by three objects (journal/pacing.md).
type blockCache struct {
	cache         *pebble.Cache
	releaseUnused func()
}

func newBlockCache(cacheBytes int64) *blockCache {
	sizeBytes := cacheBytes - getRowCacheBytes(cacheBytes) - getPartitionCacheBytes(cacheBytes)
	return &blockCache{cache: pebble.NewCache(sizeBytes), releaseUnused: func() {}}
}

// adjustLimit reserves the part of the cache that neither the memtables nor the tables need.
func (c *blockCache) adjustLimit(metrics *pebble.Metrics) {
	memTableBytes := int64(metrics.MemTable.Size + metrics.MemTable.ZombieSize)
	limitBytes := minBlockCacheBytes + metrics.Total().TablesSize/tableBytesPerCachedByte
	c.releaseUnused()
	c.releaseUnused = c.cache.Reserve(int(max(c.cache.MaxSize()-memTableBytes-limitBytes, 0)))
}
