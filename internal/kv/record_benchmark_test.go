package kv

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// BenchmarkRecords applies small writes in batches of 16, including their construction. It also reports the
// table bytes per request record after a compaction, which needs about -benchtime 100000x to settle.
func BenchmarkRecords(b *testing.B) {
	const batchSize = 16
	for _, kind := range []string{"native", "uuid7", "uuid4"} {
		for _, operationType := range []wire.OperationType{wire.OpPut, wire.OpIncrement} {
			for _, entryVersion := range []uint32{wire.EntryVersion4, wire.MaxEntryVersion} {
				b.Run(fmt.Sprintf("%s/%s/entry_version=%d", kind, operationType, entryVersion), func(b *testing.B) {
					random, f := rand.New(rand.NewPCG(1, 1)), newBenchmarkFixture(b, 1<<30).setEntryVersion(entryVersion)
					b.ReportAllocs()
					for b.Loop() {
						f.timeMs++
						f.apply(generateOperations(batchSize, func(int) *wire.Operation {
							partitionKey := formatPartitionKey(random.IntN(100_000))
							write := withRequestID(newOperation(operationType, partitionKey, "key"), drawRequestID(random, kind, f.timeMs, partitionKey))
							// Equal operations would have equal digests, which compress.
							if operationType == wire.OpPut {
								write.Value = binary.BigEndian.AppendUint64(make([]byte, 200), random.Uint64())
								return write
							}
							return withOptions(write, &wire.OperationOptions{Delta: random.Int64N(1 << 30)})
						})...)
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/write")
					b.ReportMetric(float64(f.measureRecordBytes(b))/float64(b.N*batchSize), "B/record")
				})
			}
		}
	}
}

func drawRequestID(random *rand.Rand, kind string, timeMs uint64, partitionKey string) string {
	switch kind {
	case "native":
		return newNativeID(timeMs, partitionKey)
	case "uuid7":
		return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", timeMs>>16, timeMs&0xffff, random.IntN(1<<12), random.IntN(1<<12), random.Uint64()>>16)
	}
	return fmt.Sprintf("%08x-%04x-4%03x-8%03x-%012x",
		random.Uint32(), random.IntN(1<<16), random.IntN(1<<12), random.IntN(1<<12), random.Uint64()>>16)
}

func (f *fixture) measureRecordBytes(b *testing.B) uint64 {
	lower, upper := []byte{tableNativeRecords}, []byte{math.MaxUint8}
	requireNoError(b, f.store.Flush())
	requireNoError(b, f.store.db.Compact(b.Context(), lower, upper, true))
	sizeBytes, err := f.store.engine.EstimateDiskUsage(lower, upper)
	requireNoError(b, err)
	return sizeBytes
}
