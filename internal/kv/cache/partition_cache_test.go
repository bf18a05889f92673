package cache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// Loads and writes both grow the partitions, which exceed the capacity together. Later single rows take their share.
func TestPartitionsStayWithinCapacity(t *testing.T) {
	const capacityBytes = 1 << 20
	shard, random := New(capacityBytes).NewShard(), rand.New(rand.NewPCG(1, 2))
	peakBytes := 0
	for step := range 4000 {
		prefix := append(bytes.Repeat([]byte{byte(random.IntN(12))}, 1+layout.PositionBytes+layout.NamespaceBytes), 0)
		if random.IntN(20) == 0 {
			loaded := &Range{Prefix: prefix, IsComplete: true, Rows: new(RowList).BuildIndex(), MaxRowCount: MaxLoadedRows}
			shard.FillPartition(loaded, shard.GetEpoch(layout.GetPartitionHash(prefix)))
		}
		var update Update
		update.Start(shard)
		update.ChangeRow(append(slices.Clip(prefix), byte(random.IntN(24))), layout.Row{Version: 1, Value: make([]byte, 8000)})
		update.Finish(&Buffers{})
		if step > 2000 {
			shard.FillRow(strconv.AppendInt(slices.Clip(prefix), int64(step), 10), layout.Row{Version: 1, Value: make([]byte, 1000)}, shard.GetEpoch(layout.GetPartitionHash(prefix)), &Buffers{})
		}
		usedBytes := 0
		for index := range shard.rows.pages {
			if shard.rows.pages[index].Load() != nil {
				usedBytes += ringPageBytes
			}
		}
		for index := range shard.stripes {
			for _, reference := range shard.stripes[index].partitions {
				usedBytes += reference.partition.Rows.getAllocatedBytes()
			}
		}
		if peakBytes = max(peakBytes, usedBytes); usedBytes > capacityBytes {
			t.Fatalf("step=%d: used_bytes=%d exceeds capacity_bytes=%d", step, usedBytes, capacityBytes)
		}
	}
	if peakBytes < capacityBytes*9/10 {
		t.Fatalf("peak_bytes=%d, expected about capacity_bytes=%d", peakBytes, capacityBytes)
	}
}

// The partitions differ only in their namespace, so they share a stripe.
func TestStripeHoldsLimitedNumberOfPartitions(t *testing.T) {
	shard := New(64 << 20).NewShard()
	var prefixes [][]byte
	for namespaceID := range uint32(3 * maxPartitionsPerStripe) {
		prefix := append(binary.BigEndian.AppendUint32(make([]byte, 1+layout.PositionBytes), namespaceID), 0)
		shard.FillPartition(&Range{Prefix: prefix, IsComplete: true, Rows: new(RowList).BuildIndex()}, 0)
		prefixes = append(prefixes, prefix)
	}
	cached := slices.DeleteFunc(prefixes, func(prefix []byte) bool { return shard.IsWorthLoading(prefix, MinGetsPerLoad) })
	if len(cached) != maxPartitionsPerStripe {
		t.Fatalf("cached_count=%d, expected %d", len(cached), maxPartitionsPerStripe)
	}
}
