package kv

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) readAll(operations ...*wire.Operation) []ReadCall {
	calls := f.newCalls(operations...)
	requireNoError(f.t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	return calls
}

func (f *fixture) isPartitionCached(partitionKey string) bool {
	target := partition{hash: wire.HashKey([]byte(partitionKey)), namespaceID: testNamespaceID, key: []byte(partitionKey)}
	_, _, found := f.shard.cache.GetRow(target.encodeRowKey([]byte("never read")), &cache.Buffers{})
	return found
}

// The partitions exceed the cache together, and some values are too large for it.
func TestCachedPartitionsMatchModel(t *testing.T) {
	const partitionCount, keyCount = 12, 24
	f, random, expected := newFixture(t), rand.New(rand.NewPCG(1, 2)), map[[2]string]string{}
	hitCount := 0
	for step := range 4000 {
		partitionKey := "user" + strconv.Itoa(random.IntN(partitionCount))
		drawKey := func() [2]string { return [2]string{partitionKey, strconv.Itoa(random.IntN(keyCount))} }
		switch key, choice := drawKey(), random.IntN(100); {
		case choice < 45:
			expected[key] = strings.Repeat(strconv.Itoa(step%10), []int{0, 10, 100, 8000, 8000, cache.MaxValueBytes + 1}[random.IntN(6)])
			f.apply(newPut(key[0], key[1], expected[key]))
		case choice < 55:
			delete(expected, key)
			f.apply(newOperation(wire.OpDelete, key[0], key[1]))
		case choice < 56:
			for index := range keyCount {
				delete(expected, [2]string{partitionKey, strconv.Itoa(index)})
			}
			f.apply(newOperation(wire.OpDeleteRange, partitionKey, ""))
		default:
			if f.isPartitionCached(partitionKey) {
				hitCount++
			}
			gets := generateOperations(1+random.IntN(20), func(int) *wire.Operation { return newOperation(wire.OpGet, partitionKey, drawKey()[1]) })
			for _, call := range f.readAll(gets...) {
				value, isPresent := expected[[2]string{partitionKey, string(call.Operation.SortKey)}]
				if string(call.Result.Value) != value || isPresent != (call.Result.Code == wire.CodeOK) {
					t.Fatalf("step=%d: sort_key=%s has code=%s and %d bytes, expected is_present=%v and %d bytes",
						step, call.Operation.SortKey, call.Result.Code, len(call.Result.Value), isPresent, len(value))
				}
			}
		}
	}
	if hitCount < 100 {
		t.Fatalf("hit_count=%d, expected at least 100", hitCount)
	}
}

func TestPartitionIsLoadedOnlyForEnoughGets(t *testing.T) {
	const rowCount = 10 * cache.LoadedRowsPerGet
	f, nextIndex := newFixture(t), 0
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), "value") })...)
	for _, getCount := range []int{cache.MinGetsPerLoad - 1, 5, 20} {
		f.readAll(generateOperations(getCount, func(int) *wire.Operation {
			nextIndex++
			return newOperation(wire.OpGet, "user", formatSortKey(nextIndex))
		})...)
		if isCached := f.isPartitionCached("user"); isCached != (getCount == 20) {
			t.Fatalf("is_cached=%v after get_count=%d in a partition of %d rows", isCached, getCount, rowCount)
		}
	}
	f.apply(newOperation(wire.OpDeleteRange, "user", ""))
	requireCode(t, f.read(newOperation(wire.OpGet, "user", formatSortKey(0))), wire.CodeNotFound)
}

// Each commit raises every key of a new partition, so that loads race with commits. Within a request and
// across requests, no get may be older than the one before it.
func TestPartitionLoadsNeverGoBackwards(t *testing.T) {
	const commitCount, commitsPerPartition, keyCount = 3000, 4, 2 * cache.MinGetsPerLoad
	f := newFixture(t)
	var committed atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for newest := int64(0); newest < commitCount && !t.Failed(); {
				newest = max(newest, committed.Load())
				partitionKey := strconv.FormatInt(newest/commitsPerPartition, 10)
				for _, call := range f.readAll(generateOperations(keyCount, func(index int) *wire.Operation {
					return newOperation(wire.OpGet, partitionKey, formatSortKey(0)+strconv.Itoa(index))
				})...) {
					observed, _ := strconv.ParseInt(string(call.Result.Value), 10, 64)
					if observed < newest {
						t.Errorf("a get returned %d after %d was visible", observed, newest)
					}
					newest = observed
				}
			}
		})
	}
	for value := 1; value <= commitCount; value++ {
		f.apply(generateOperations(keyCount, func(index int) *wire.Operation {
			return newPut(strconv.Itoa(value/commitsPerPartition), formatSortKey(0)+strconv.Itoa(index), strconv.Itoa(value))
		})...)
		committed.Store(int64(value))
	}
	readers.Wait()
}
