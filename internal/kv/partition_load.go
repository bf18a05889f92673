package kv

import (
	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// countPartitionGets returns how many leading steps are gets of one partition, or 1.
func countPartitionGets(steps []readStep) int {
	count := 1
	for count < len(steps) && isSamePartitionGet(steps[0].call, steps[count].call) {
		count++
	}
	return count
}

// A partitionLoad is the number of seeks that a load of the partition in one namespace would replace.
type partitionLoad struct {
	namespaceID uint32
	getCount    int
}

// loadPartition returns nil unless steps, which missed the cache, justify loading their partition. They are gets, or one other read.
func (r *PendingRead) loadPartition(namespaceID uint32, steps []readStep, budget *responseBudget) (*cache.Range, error) {
	call, load := steps[0].call, steps[0].load
	if call.Operation.Type == wire.OpGet {
		load = partitionLoad{namespaceID, len(steps)}
	}
	if load.getCount < cache.MinGetsPerLoad || steps[0].cacheEpoch%2 == 1 || budget.remainingBytes <= 0 {
		return nil, nil
	}
	getCount := min(load.getCount, cache.MaxGetsPerLoad)
	prefix := partition{hash: call.Hash, namespaceID: load.namespaceID, key: call.Operation.PartitionKey}.encodeRowKey(nil)
	if !call.Shard.cache.IsWorthLoading(prefix, getCount) {
		return nil, nil
	}
	return r.view.loadPartition(prefix, getCount, r.view.scratch.Reset())
}

// loadPartition reads the committed rows with prefix into scratch, which is empty, in place of getCount seeks.
func (v *view) loadPartition(prefix []byte, getCount int, scratch *cache.RowList) (*cache.Range, error) {
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	end := layout.GetPrefixEnd(prefix)
	v.cursor.start(prefix, end, false, getCount*cache.LoadedRowsPerGet)
	defer v.cursor.stop()
	for remainingBytes := getCount * cache.LoadedBytesPerGet; ; {
		position, err := v.cursor.readNext()
		if err != nil {
			return nil, err
		}
		if position.state == cursorExhausted {
			return &cache.Range{
				Prefix: prefix, Rows: scratch.BuildIndex(), Lower: prefix, Upper: end, IsComplete: true, MaxRowCount: cache.MaxLoadedRows,
			}, nil
		}
		remainingBytes -= len(position.key) - len(prefix) + min(len(position.row.Value), cache.MaxValueBytes)
		if position.state == cursorPaused || remainingBytes < 0 {
			return &cache.Range{Prefix: prefix, FailedGetCount: getCount}, nil
		}
		scratch.AppendRow(position.key[len(prefix):], position.row)
	}
}
