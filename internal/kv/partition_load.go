package kv

import (
	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// countPartitionGets returns how many leading steps are gets of one partition, or 1.
func countPartitionGets(steps []readStep) int {
	count := 1
	for count < len(steps) && isSamePartitionGet(steps[0].call, steps[count].call) {
		count++
	}
	return count
}

// loadPartition returns nil unless the gets, which missed the cache, justify loading their partition.
func (r *PendingRead) loadPartition(namespaceID uint32, gets []readStep, budget *responseBudget) (*cache.Range, error) {
	if len(gets) < cache.MinGetsPerLoad || gets[0].cacheEpoch%2 == 1 || budget.remainingBytes <= 0 {
		return nil, nil
	}
	call, getCount := gets[0].call, min(len(gets), cache.MaxGetsPerLoad)
	prefix := partition{hash: call.Hash, namespaceID: namespaceID, key: call.Operation.PartitionKey}.encodeRowKey(nil)
	if !call.Shard.cache.IsWorthLoading(prefix, getCount) {
		return nil, nil
	}
	return r.view.loadPartition(prefix, getCount)
}

// loadPartition reads the committed rows with prefix, in place of getCount seeks.
func (v *view) loadPartition(prefix []byte, getCount int) (*cache.Range, error) {
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	scratch, end := v.scratch.Reset(), layout.GetPrefixEnd(prefix)
	v.cursor.start(prefix, end, false, getCount*cache.LoadedRowsPerGet)
	defer v.cursor.stop()
	for remainingBytes := getCount * cache.LoadedBytesPerGet; ; {
		position, err := v.cursor.advance()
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
