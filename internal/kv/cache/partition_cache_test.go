package cache

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// Loads and writes both grow the partitions, which exceed the capacity together.
func TestPartitionsStayWithinCapacity(t *testing.T) {
	const capacityBytes = 512 << 10
	partitions, random := newPartitionCache(capacityBytes), rand.New(rand.NewPCG(1, 2))
	peakBytes := 0
	for step := range 4000 {
		prefix := bytes.Repeat([]byte{byte(random.IntN(12))}, 1+layout.PositionBytes+layout.NamespaceBytes)
		if random.IntN(20) == 0 {
			partitions.addPartition(1, &partitionSlot{Range: Range{Prefix: prefix, IsComplete: true, MaxRowCount: MaxLoadedRows}})
		}
		partitions.updateRow(1, append(slices.Clip(prefix), byte(random.IntN(24))), layout.Row{Version: 1, Value: make([]byte, 8000)})
		usedBytes := 0
		for _, slot := range partitions.buckets[0].slots {
			usedBytes += slot.Rows.getAllocatedBytes()
		}
		if peakBytes = max(peakBytes, usedBytes); usedBytes > capacityBytes {
			t.Fatalf("step=%d: used_bytes=%d exceeds capacity_bytes=%d", step, usedBytes, capacityBytes)
		}
	}
	if peakBytes < capacityBytes*9/10 {
		t.Fatalf("peak_bytes=%d, expected about capacity_bytes=%d", peakBytes, capacityBytes)
	}
}
