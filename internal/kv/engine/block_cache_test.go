package engine

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// requireCachedGets fails if a repeated get of key reads a block from a file.
func requireCachedGets(t *testing.T, db *pebble.DB, key []byte) {
	t.Helper()
	countMisses := func() int64 {
		_, closer, err := db.Get(key)
		requireNoError(t, err)
		requireNoError(t, closer.Close())
		return db.Metrics().BlockCache.Misses
	}
	for range 5 {
		// Pebble reads each table's statistics in the background, which also counts.
		if previousCount := countMisses(); countMisses() == previousCount {
			return
		}
	}
	t.Error("every repeated get missed the block cache")
}

func TestBlockCacheHoldsTheLargestBloomFilter(t *testing.T) {
	const (
		// At 10 bits per key, this is the filter of the largest table if its rows take 12 bytes each.
		filterBytes = maxMemTableBytes / 12 * 10 / 8
		keyCount    = 1 << 16
	)
	for _, processorCount := range []int{1, 34, 130} {
		previousCount := runtime.GOMAXPROCS(processorCount)
		cache := newBlockCache(Options{CacheBytes: 1 << 30, DiskReserveBytes: 8 << 30})
		runtime.GOMAXPROCS(previousCount)
		// A mutable, a flushing and a recycled memtable.
		cache.Reserve(3 * maxMemTableBytes)
		options := &pebble.Options{FS: vfs.NewMem(), Cache: cache, DisableWAL: true}
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(8 * filterBytes / keyCount)
		db, err := pebble.Open("", options)
		requireNoError(t, err)
		batch := db.NewBatch()
		for index := range uint32(keyCount) {
			requireNoError(t, batch.Set(binary.BigEndian.AppendUint32(nil, index), nil, nil))
		}
		requireNoError(t, batch.Commit(pebble.NoSync))
		requireNoError(t, db.Flush())
		requireCachedGets(t, db, make([]byte, 4))
		if cache.Size() < filterBytes*9/10 {
			t.Errorf("GOMAXPROCS=%d: cached_bytes=%d, expected a filter of about %d", processorCount, cache.Size(), filterBytes)
		}
		requireNoError(t, db.Close())
		cache.Unref()
	}
}

// The replay of the Raft log grows the memtables without a flush, and Pebble subtracts them from the block cache.
func TestBlockCacheServesReadsAfterRestart(t *testing.T) {
	const valueBytes, rowCount, replayedRowCount = 16 << 10, 1024, 1800
	options := Options{FS: vfs.NewMem(), CacheBytes: 1 << 30}
	writeRows := func(table byte, count uint32) *Engine {
		store, err := Open("store", options)
		requireNoError(t, err)
		for index := range count {
			requireNoError(t, store.Commit(func(batch *pebble.Batch) error {
				return batch.Set(binary.BigEndian.AppendUint32([]byte{table}, index), make([]byte, valueBytes), nil)
			}))
		}
		return store
	}
	store := writeRows(0xfe, rowCount)
	requireNoError(t, store.Flush())
	requireNoError(t, store.Close())

	store = writeRows(0xfd, replayedRowCount)
	for index := range uint32(rowCount) {
		_, closer, err := store.db.Get(binary.BigEndian.AppendUint32([]byte{0xfe}, index))
		requireNoError(t, err)
		requireNoError(t, closer.Close())
	}
	if cachedBytes := store.db.Metrics().BlockCache.Size; cachedBytes < rowCount*valueBytes {
		t.Errorf("cached_bytes=%d, expected all %d that were read", cachedBytes, rowCount*valueBytes)
	}
	requireNoError(t, store.Close())
}
