package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	benchmarkPartitionCount = 5000
	benchmarkRowCount       = 50
)

// newBenchmarkFixture returns a shard on the real file system.
func newBenchmarkFixture(b *testing.B, cacheBytes int64) *fixture {
	store, err := Open(b.TempDir(), Options{CacheBytes: cacheBytes})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	return fixture{t: b, store: store, timeMs: startTimeMs, namespace: testNamespace}.withShard(1, 1, math.MaxUint64)
}

// generateText returns a value that compresses about as well as text.
func generateText(random *rand.Rand, sizeBytes int) string {
	text := make([]byte, 0, sizeBytes+16)
	for len(text) < sizeBytes {
		text = append(strconv.AppendUint(text, uint64(random.ExpFloat64()*30+1)*2654435761, 36), ' ')
	}
	return string(text[:sizeBytes])
}

func formatPartitionKey(index int) string { return "user-" + strconv.Itoa(index) }

// loadPartitions writes about 150 MB: values of 200 B and 1 KB, alternately.
func loadPartitions(f *fixture, random *rand.Rand) {
	for partitionIndex := range benchmarkPartitionCount {
		f.apply(generateOperations(benchmarkRowCount, func(index int) *wire.Operation {
			return newPut(formatPartitionKey(partitionIndex), formatSortKey(index), generateText(random, 200+index%2*800))
		})...)
	}
	requireNoError(f.t, f.store.Flush())
}

// drawGets returns 50 gets, 90% of them in 3 partitions, of which 15% find nothing.
func drawGets(random *rand.Rand) []*wire.Operation {
	firstPartition := random.IntN(benchmarkPartitionCount - 2)
	return generateOperations(50, func(int) *wire.Operation {
		partitionIndex, sortKey := firstPartition+random.IntN(3), formatSortKey(random.IntN(benchmarkRowCount))
		if random.IntN(100) < 10 {
			partitionIndex = random.IntN(benchmarkPartitionCount)
		}
		if random.IntN(100) < 15 {
			sortKey += "-absent"
		}
		return newOperation(wire.OpGet, formatPartitionKey(partitionIndex), sortKey)
	})
}

func drawScan(random *rand.Rand) []*wire.Operation {
	scan := newOperation(wire.OpScan, formatPartitionKey(random.IntN(benchmarkPartitionCount)), "")
	return []*wire.Operation{withOptions(scan, &wire.OperationOptions{Limit: 20, Reverse: true})}
}

func BenchmarkRead(b *testing.B) {
	for _, cacheMiB := range []int64{1024, 64} {
		random, f := rand.New(rand.NewPCG(1, 1)), newBenchmarkFixture(b, cacheMiB<<20)
		loadPartitions(f, random)
		b.Run(fmt.Sprintf("cache=%dMiB/gets", cacheMiB), func(b *testing.B) { measureReads(b, f, random, drawGets) })
		b.Run(fmt.Sprintf("cache=%dMiB/scan", cacheMiB), func(b *testing.B) { measureReads(b, f, random, drawScan) })
	}
}

func measureReads(b *testing.B, f *fixture, random *rand.Rand, draw func(*rand.Rand) []*wire.Operation) {
	requests := make([][]ReadCall, 4096)
	for index := range requests {
		requests[index] = f.newCalls(draw(random)...)
		requireNoError(b, f.store.Read(nil, testNamespaceID, requests[index], wire.MaxResponseBytes))
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if err := f.store.Read(nil, testNamespaceID, requests[index%len(requests)], wire.MaxResponseBytes); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(requests[0])), "ns/call")
}

// BenchmarkApply includes the construction of each put and its request ID.
func BenchmarkApply(b *testing.B) {
	for _, putCount := range []int{1, 16} {
		b.Run(fmt.Sprintf("puts=%d", putCount), func(b *testing.B) {
			random, f := rand.New(rand.NewPCG(1, 1)), newBenchmarkFixture(b, 1<<30)
			loadPartitions(f, random)
			values := generateOperations(1024, func(int) *wire.Operation { return newPut("", "", generateText(random, 1000)) })
			b.ReportAllocs()
			for b.Loop() {
				f.timeMs++
				f.apply(generateOperations(putCount, func(int) *wire.Operation {
					partitionKey := formatPartitionKey(random.IntN(benchmarkPartitionCount))
					put := newOperation(wire.OpPut, partitionKey, strconv.Itoa(random.IntN(1<<20)))
					put.Value = values[random.IntN(len(values))].Value
					return withRequestID(put, newNativeID(f.timeMs, partitionKey))
				})...)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*putCount), "ns/put")
			total := f.store.db.Metrics().Total()
			b.ReportMetric(total.WriteAmp(), "write-amp")
		})
	}
}

// BenchmarkDeleteRange alternates a put and a range deletion that removes it.
func BenchmarkDeleteRange(b *testing.B) {
	for _, partitionCount := range []int{1, 1_000_000} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 1<<30)
			for index := 0; b.Loop(); index++ {
				partitionKey := formatPartitionKey(index % partitionCount)
				f.apply(newPut(partitionKey, formatSortKey(index), "value"))
				f.apply(newOperation(wire.OpDeleteRange, partitionKey, ""))
			}
		})
	}
}

func BenchmarkSearchOpaqueID(b *testing.B) {
	f := newBenchmarkFixture(b, 1<<30)
	for batchIndex := range 500 {
		f.apply(generateOperations(1000, func(index int) *wire.Operation {
			partitionKey := formatPartitionKey(batchIndex*1000 + index)
			return withRequestID(newPut(partitionKey, "key", "value"), "id-"+partitionKey)
		})...)
	}
	requireNoError(b, f.store.Flush())
	for b.Loop() {
		if outcome := f.read(newSearch("id-user-77", f.shard.State().Shard.HashRange)).Detail.Outcome; !outcome.Applied {
			b.Fatalf("outcome = %v, expected applied", outcome)
		}
	}
}
