package kv

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) isReadCached(operation *wire.Operation) bool {
	pending, err := f.store.StartRead(nil, testNamespaceID, f.newCalls(operation), wire.MaxResponseBytes)
	requireNoError(f.t, err)
	return pending == nil
}

func newReverseScan(partitionKey string, limit uint32) *wire.Operation {
	return withOptions(newOperation(wire.OpScan, partitionKey, ""), &wire.OperationOptions{Limit: limit, Reverse: true})
}

// A shard that bypasses the cache gives the expected result.
func TestCachedScansMatchUncachedScans(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	drawKey := func(maxLength int) string {
		key := make([]byte, random.IntN(maxLength+1))
		for index := range key {
			key[index] = "\x00ab\xff"[random.IntN(4)]
		}
		return string(key)
	}
	hitCounts := map[wire.OperationType]int{}
	for step := range 8000 {
		partitionKey := []string{"user", "user\xff"}[random.IntN(2)]
		read := newOperation(wire.OpGet, partitionKey, drawKey(3))
		switch choice := random.IntN(100); {
		case choice < 15:
			sizeBytes := random.IntN(20)
			if random.IntN(100) == 0 {
				sizeBytes = cache.MaxValueBytes + 1
			}
			put := newPut(partitionKey, drawKey(3), strings.Repeat(strconv.Itoa(step%10), sizeBytes))
			f.apply(withOptions(put, &wire.OperationOptions{TtlMs: uint64(random.IntN(2) * 20)}))
		case choice < 20:
			f.apply(newOperation(wire.OpDelete, partitionKey, drawKey(3)))
		case choice < 21:
			f.apply(newOperation(wire.OpDeleteRange, partitionKey, drawKey(2)))
		case choice < 23:
			f.advanceTime(time.Millisecond)
		case choice < 24:
			f.deleteExpired()
			f.shard.cache = f.store.rowCache.NewShard()
		case choice < 85:
			read = withOptions(newOperation(wire.OpScan, partitionKey, drawKey(1)), &wire.OperationOptions{Limit: uint32(1 + random.IntN(8)), Reverse: random.IntN(4) > 0})
			if random.IntN(4) == 0 {
				read.Options.ResumeAfter = []byte(drawKey(3))
			}
		}
		if f.isReadCached(read) {
			hitCounts[read.Type]++
		}
		uncached := *f
		uncached.shard = f.store.newShard(f.shard.State())
		uncached.shard.buffer = f.shard.buffer
		var unfinished cache.Update
		unfinished.Start(uncached.shard.cache)
		unfinished.DropAllRows()
		if actual, expected := f.read(read), uncached.read(read); !actual.EqualVT(expected) {
			t.Fatalf("step=%d: operation %v: result = %.300v, expected %.300v", step, read, actual, expected)
		}
	}
	if hitCounts[wire.OpScan] < 500 || hitCounts[wire.OpGet] < 500 {
		t.Fatalf("hit_counts=%v, expected at least 500 of each type", hitCounts)
	}
}

func TestNewestRowsStayCachedAcrossAppends(t *testing.T) {
	const rowCount, limit = 2 * cache.MaxLoadedRows, 20
	f, scan := newFixture(t), newReverseScan("user", limit)
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), "value") })...)
	f.read(scan)
	// Gets that fail to load the whole partition leave the range.
	f.readAll(generateOperations(cache.MinGetsPerLoad, func(index int) *wire.Operation { return newOperation(wire.OpGet, "user", formatSortKey(index)) })...)
	for index := range recordedGrowthFactor * limit {
		f.apply(newPut("user", formatSortKey(rowCount+index), "value"))
		if isCached := f.isReadCached(scan); index < limit && !isCached {
			t.Fatalf("the scan is not cached after %d appends", index+1)
		}
	}
	if f.isReadCached(scan) {
		t.Fatal("writes still maintain a range that has outgrown recordedGrowthFactor")
	}
}

// Each commit raises every row. A page must show one commit, and none older than an earlier page did.
func TestCachedScansSeeWholeCommits(t *testing.T) {
	const commitCount, rowCount = 2000, 12
	f := newFixture(t)
	writeRows := func(value int) {
		f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), strconv.Itoa(value)) })...)
	}
	writeRows(0)
	var committed atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for newest := int64(0); newest < commitCount && !t.Failed(); {
				newest = max(newest, committed.Load())
				items := f.read(newReverseScan("user", rowCount-2)).Detail.Items
				first, _ := strconv.ParseInt(string(items[0].Value), 10, 64)
				last, _ := strconv.ParseInt(string(items[len(items)-1].Value), 10, 64)
				if first != last || first < newest {
					t.Errorf("a page has values %d and %d after %d was visible", first, last, newest)
				}
				newest = first
			}
		})
	}
	for value := 1; value <= commitCount; value++ {
		writeRows(value)
		committed.Store(int64(value))
	}
	readers.Wait()
}
