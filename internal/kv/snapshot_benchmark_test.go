package kv

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// BenchmarkSnapshot measures both ends of a transfer, for rows of 200 B and 1 KB with a request record each.
func BenchmarkSnapshot(b *testing.B) {
	const chunkBytes = 1 << 20
	source, random := newBenchmarkFixture(b, 64<<20), rand.New(rand.NewPCG(1, 1))
	source.setEntryVersion(wire.MaxEntryVersion)
	for partitionIndex := range benchmarkPartitionCount {
		partitionKey := formatPartitionKey(partitionIndex)
		source.apply(generateOperations(benchmarkRowCount, func(index int) *wire.Operation {
			value := generateText(random, 200+index%4/3*800)
			return withRequestID(newPut(partitionKey, formatSortKey(index), value), newNativeID(source.timeMs, partitionKey))
		})...)
	}
	requireNoError(b, source.store.Flush())
	chunks := source.readChunks(chunkBytes)
	var sizeBytes int64
	for _, chunk := range chunks {
		sizeBytes += int64(len(chunk))
	}
	b.Run("send", func(b *testing.B) {
		b.SetBytes(sizeBytes)
		var buffer []byte
		for b.Loop() {
			snapshot := source.shard.NewSnapshot()
			for chunk, err := snapshot.NextChunk(buffer, chunkBytes); !errors.Is(err, io.EOF); chunk, err = snapshot.NextChunk(buffer, chunkBytes) {
				requireNoError(b, err)
				buffer = chunk
			}
			snapshot.Close()
		}
	})
	b.Run("receive", func(b *testing.B) {
		b.SetBytes(sizeBytes)
		target := newBenchmarkFixture(b, 1<<30)
		for b.Loop() {
			receiver, err := target.store.NewSnapshotReceiver(source.shard.State())
			requireNoError(b, err)
			for _, chunk := range chunks {
				requireNoError(b, receiver.Write(chunk))
			}
			requireNoError(b, receiver.Finish())
			receiver.Abort()
		}
	})
}
