package kv

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/wire"
)

// getRowMetadata looks up a row of the partition "user".
func (f *fixture) getRowMetadata(sortKey string) (cache.RowMetadata, bool) {
	target := partition{hash: wire.HashKey([]byte("user")), namespaceID: testNamespaceID, key: []byte("user")}
	metadata, status := f.shard.cache.GetRowMetadata(target.encodeRowKey([]byte(sortKey)), false)
	return metadata, status == cache.MetadataFound
}

func newPutIfPresent(partitionKey, sortKey, value string) *wire.Operation {
	return withOptions(newPut(partitionKey, sortKey, value), &wire.OperationOptions{IfPresent: true})
}

func (f *fixture) prefetchRows(operation *wire.Operation) {
	prefetch := f.shard.NewPrefetch()
	defer prefetch.Release()
	prefetch.AddRows(&wire.Request{NamespaceId: testNamespaceID, Operations: []*wire.Operation{operation}}, false)
	_, err := prefetch.Run()
	requireNoError(f.t, err)
}

func TestWritesLoadMetadataAndReadsReplaceIt(t *testing.T) {
	const rowCount, valueBytes = 100, 300
	value := strings.Repeat("v", valueBytes)
	for _, isPrefetched := range []bool{false, true} {
		f := newVersionedFixture(t, wire.MaxEntryVersion)
		// These rows are still in the write buffer.
		f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), value) })...)
		for index := range cache.MinGetsPerLoad {
			if f.isPartitionCached("user") {
				t.Fatalf("the partition is cached after %d writes", index)
			}
			if write := newPutIfPresent("user", formatSortKey(index), value); isPrefetched {
				f.prefetchRows(write)
				// The apply's own lookup must leave the load to the next prefetch.
				f.getRowMetadata("")
			} else {
				f.apply(write)
			}
		}
		lastKey := formatSortKey(rowCount - 1)
		if metadata, found := f.getRowMetadata(lastKey); !found || !metadata.IsValueOmitted || metadata.ValueBytes != valueBytes {
			t.Fatalf("is_prefetched=%v: found=%v and metadata=%+v, expected only the length %d", isPrefetched, found, metadata, valueBytes)
		}
		gets := generateOperations(20, func(index int) *wire.Operation { return newOperation(wire.OpGet, "user", formatSortKey(10+index)) })
		for _, call := range f.readAll(gets...) {
			if string(call.Result.Value) != value {
				t.Fatalf("sort_key=%s has %d bytes, expected %d", call.Operation.SortKey, len(call.Result.Value), valueBytes)
			}
		}
		if metadata, _ := f.getRowMetadata(lastKey); string(metadata.Row.Value) != value {
			t.Errorf("is_prefetched=%v: metadata=%+v after the gets, expected the value", isPrefetched, metadata)
		}
	}
}

func TestFollowerPrefetchesNoRead(t *testing.T) {
	request := &wire.Request{NamespaceId: testNamespaceID, Operations: []*wire.Operation{newOperation(wire.OpGet, "user", "key")}}
	for _, needResults := range []bool{false, true} {
		prefetch := newFixture(t).shard.NewPrefetch()
		if prefetch.AddRows(request, needResults); prefetch.IsEmpty() == needResults {
			t.Errorf("is_empty=%v with need_results=%v", prefetch.IsEmpty(), needResults)
		}
		prefetch.Release()
	}
}

// One replica loses its cache before each write. The other has the metadata of most rows.
func TestCachedMetadataChangesNoResult(t *testing.T) {
	const keyCount = 16
	cached, uncached := newVersionedFixture(t, wire.MaxEntryVersion), newVersionedFixture(t, wire.MaxEntryVersion)
	random, omittedCount := rand.New(rand.NewPCG(1, 2)), 0
	versions := map[string]uint64{}
	for step := range 600 {
		sortKey := strconv.Itoa(random.IntN(keyCount))
		value := strings.Repeat("1", []int{0, 5, 24, 25, 5000}[random.IntN(5)])
		operation := []*wire.Operation{
			withTTL(newPut("user", sortKey, value), time.Duration(1+random.IntN(100))*time.Second),
			newPutIfPresent("user", sortKey, value),
			withOptions(newPut("user", sortKey, value), &wire.OperationOptions{IfVersion: max(versions[sortKey], 1)}),
			withOptions(newPut("user", sortKey, value), &wire.OperationOptions{IfAbsent: true}),
			withOptions(newOperation(wire.OpIncrement, "user", sortKey), &wire.OperationOptions{Delta: 1}),
			withTTL(newOperation(wire.OpSetTTL, "user", sortKey), time.Minute),
			newOperation(wire.OpDelete, "user", sortKey),
			newOperation(wire.OpGet, "user", sortKey),
		}[random.IntN(8)]
		if cached.isPartitionCached("user") {
			if metadata, _ := cached.getRowMetadata(sortKey); metadata.IsValueOmitted {
				omittedCount++
			}
		}
		uncached.shard.cache = uncached.store.rowCache.NewShard()
		cached.advanceTime(time.Second)
		uncached.advanceTime(time.Second)
		actual, expected := cached.apply(operation)[0], uncached.apply(operation)[0]
		if !actual.EqualVT(expected) {
			t.Fatalf("step=%d: operation=%v has result=%v, expected %v", step, operation, actual, expected)
		}
		versions[sortKey] = actual.Version
	}
	if omittedCount < 50 {
		t.Errorf("omitted_count=%d, expected at least 50", omittedCount)
	}
}
