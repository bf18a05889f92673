package kv

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBlockCacheLimitFollowsTheTables(t *testing.T) {
	const tableBytes = 2 * minBlockCacheBytes
	blocks := newBlockCache(defaultCacheBytes)
	defer blocks.cache.Unref()
	options := &pebble.Options{FS: vfs.NewMem(), Cache: blocks.cache, DisableWAL: true}
	db, err := pebble.Open("", options)
	requireNoError(t, err)
	defer func() { requireNoError(t, db.Close()) }()
	value := make([]byte, tableBytes/1024)
	for index := range 1024 {
		requireNoError(t, db.Set([]byte{byte(index >> 8), byte(index)}, value, pebble.NoSync))
	}
	requireNoError(t, db.Flush())
	readAll := func(reportedTableBytes int64) int64 {
		metrics := db.Metrics()
		metrics.Levels[6].TablesSize = reportedTableBytes
		blocks.adjustLimit(metrics)
		iterator, err := db.NewIter(nil)
		requireNoError(t, err)
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			iterator.Value()
		}
		requireNoError(t, iterator.Close())
		return blocks.cache.Size()
	}
	if cachedBytes := readAll(0); cachedBytes > minBlockCacheBytes*5/4 {
		t.Errorf("small tables: cached_bytes=%d, expected about %d", cachedBytes, minBlockCacheBytes)
	}
	if cachedBytes := readAll(1 << 40); cachedBytes < tableBytes*3/4 {
		t.Errorf("large tables: cached_bytes=%d, expected about %d", cachedBytes, tableBytes)
	}
}
