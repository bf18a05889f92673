package kv

import (
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/wire"
)

// Readers alternate between cached gets of two keys and an uncached scan, while a writer raises both
// keys in one commit. No read may be older than the read or the commit before it.
func TestCachedReadsNeverGoBackwards(t *testing.T) {
	const commitCount, readerCount = 3000, 3
	f := newFixture(t)
	writeBoth := func(value int) {
		f.apply(newPut("user", "a", strconv.Itoa(value)), newPut("user", "b", strconv.Itoa(value)))
	}
	writeBoth(0)
	var committed atomic.Int64
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			operations := []*wire.Operation{
				newOperation(wire.OpGet, "user", "a"), newOperation(wire.OpGet, "user", "b"), newOperation(wire.OpScan, "user", "a"),
			}
			for newest, step := int64(0), 0; newest < commitCount; step++ {
				newest = max(newest, committed.Load())
				result := f.read(operations[step%len(operations)])
				value := result.Value
				if result.Detail != nil {
					value = result.Detail.Items[0].Value
				}
				observed, _ := strconv.ParseInt(string(value), 10, 64)
				if observed < newest {
					t.Errorf("read %d returned %d after %d was visible", step, observed, newest)
					return
				}
				newest = observed
			}
		})
	}
	for value := 1; value <= commitCount; value++ {
		writeBoth(value)
		committed.Store(int64(value))
	}
	readers.Wait()
}

func TestRangeDeleteDropsCachedRows(t *testing.T) {
	for _, rowCount := range []int{3, 2 * maxPointDeletions} {
		f := newFixture(t)
		f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), "value") })...)
		get := newOperation(wire.OpGet, "user", formatSortKey(rowCount-1))
		requireCode(t, f.read(get), wire.CodeOK)
		f.apply(newOperation(wire.OpDeleteRange, "user", ""))
		requireCode(t, f.read(get), wire.CodeNotFound)
	}
}

func TestValueTooLargeToCacheReplacesCachedRow(t *testing.T) {
	f := newFixture(t)
	get := newOperation(wire.OpGet, "user", "a")
	requireCode(t, f.read(get), wire.CodeNotFound)
	f.apply(newPut("user", "a", string(make([]byte, cache.MaxValueBytes+1))))
	if size := len(f.read(get).Value); size != cache.MaxValueBytes+1 {
		t.Fatalf("value has %d bytes, expected %d", size, cache.MaxValueBytes+1)
	}
}

// Only gateways check key sizes. A write that panics here would do so on every replica, at every replay.
func TestKeyLargerThanRowTableSegmentIsServed(t *testing.T) {
	f, sortKey := newFixture(t), strings.Repeat("k", 1<<20)
	requireCode(t, f.apply(newIncrement(sortKey))[0], wire.CodeOK)
	if result := f.read(newOperation(wire.OpGet, "user", sortKey)); string(result.Value) != "1" {
		t.Fatalf("get returned code=%s and value=%q, expected 1", result.Code.Name(), result.Value)
	}
}

func newIncrement(sortKey string) *wire.Operation {
	return withOptions(newOperation(wire.OpIncrement, "user", sortKey), &wire.OperationOptions{Delta: 1})
}
