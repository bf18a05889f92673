package kv

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/wire"
)

// readGroupSize is the number of calls whose memory accesses overlap. Their rows fit in the processor's first cache.
const readGroupSize = 32

// isSamePartitionGet reports whether both calls are gets of one partition.
func isSamePartitionGet(first, next *ReadCall) bool {
	return next.Hash == first.Hash && next.Shard == first.Shard && first.Operation.Type == wire.OpGet && next.Operation.Type == wire.OpGet &&
		bytes.Equal(next.Operation.PartitionKey, first.Operation.PartitionKey)
}

// prefetchRows prepares the first of each run of gets of one partition, in a group of calls.
func (r *PendingRead) prefetchRows(calls []ReadCall) {
	rowHashes := make([]uint64, 0, readGroupSize)
	for index := range calls {
		if call := &calls[index]; (index == 0 || call.Hash != calls[index-1].Hash) && call.Operation.Type == wire.OpGet {
			rowHashes = append(rowHashes, call.Shard.cache.PrefetchIndex(call.Hash, r.namespaceID, call.Operation.SortKey))
		}
	}
	for _, rowHash := range rowHashes {
		r.store.rowCache.PrefetchRow(rowHash)
	}
}

// planGets is planSteps for the leading gets of one partition in a group of calls. It returns their number.
func (r *PendingRead) planGets(calls []ReadCall, state *wire.ShardState) (count int) {
	v, first := &r.view, &calls[0]
	for ; count == 0 || count < len(calls) && isSamePartitionGet(first, &calls[count]); count++ {
		r.gets[count].SortKey = calls[count].Operation.SortKey
	}
	v.keyBuffer = partition{hash: first.Hash, namespaceID: r.namespaceID, key: first.Operation.PartitionKey}.appendRowKey(v.keyBuffer[:0], nil)
	step := readStep{call: first, state: state, cacheEpoch: first.Shard.cache.GetRows(v.keyBuffer, r.gets[:count], &v.cacheBuffers)}
	if first.Shard.mayHaveHashHeaders(r.namespaceID) {
		v.resolveCachedGets(&step, r.gets[:count])
	}
	for index := range count {
		get := &r.gets[index]
		step.call = &calls[index]
		isHit := get.IsHit && r.budget.allowsCachedGet(get.Row.Value)
		if isHit {
			if get.IsBuffered {
				get.Row.Value = v.arena.copyBytes(get.Row.Value)
			}
			step.call.resetResult()
			step.setGetResult(get.Row)
			r.budget.chargeResult(step.call.Result)
		}
		r.addStep(&step, isHit)
	}
	clear(r.gets[:count])
	return count
}

// resolveCachedGets takes gets of the partition in v.keyBuffer. A hit needs the header of its hash to be cached too.
func (v *view) resolveCachedGets(step *readStep, gets []cache.Get) {
	v.startRead(step, sourceCache)
	for index := range gets {
		if get := &gets[index]; get.IsHit {
			get.Row = v.auxiliary.resolveRow(v.keyBuffer, get.SortKey, get.Row)
			get.IsHit = !v.auxiliary.hasCacheMiss
		}
	}
}
