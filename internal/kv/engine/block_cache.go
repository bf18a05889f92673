package engine

import (
	"runtime"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2"
)

// newBlockCache returns Pebble's cache, from which Pebble also subtracts the memtables.
//
// A block that is larger than its cache shard is read again at every use, and a table's Bloom filter is
// one block. So a shard has at least half the size of a memtable, which no table exceeds, whatever the
// number of CPUs.
func newBlockCache(options Options) *pebble.Cache {
	sizeBytes := options.getBlockCacheBytes()
	shardCount := min(4*runtime.GOMAXPROCS(0), int(sizeBytes/(options.getMemTableBytes()/2)))
	return newCacheWithShards(sizeBytes, max(shardCount, 1))
}

// newCacheWithShards is the constructor behind pebble.NewCache, which always takes the shard count from
// GOMAXPROCS. TestBlockCacheHoldsTheLargestBloomFilter fails if a release of Pebble changes it.
//
//go:linkname newCacheWithShards github.com/cockroachdb/pebble/v2/internal/cache.NewWithShards
func newCacheWithShards(sizeBytes int64, shardCount int) *pebble.Cache
