package kv

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// valueChangeSlotCount makes the table of a shard 16 KiB.
const valueChangeSlotCount = 2048

// valueChangeSeed is secret, so that a collision shows nothing about a key of another namespace.
var valueChangeSeed = maphash.MakeSeed()

// valueChanges has, for each partition, an upper bound on the index of the last entry that created a key or changed
// a value in it. Partitions share slots. It is safe for concurrent use.
type valueChanges struct {
	// initialIndex is the applied index at which the table was empty.
	initialIndex uint64
	indexes      [valueChangeSlotCount]atomic.Uint64
}

func (c *valueChanges) getSlot(target partition) *atomic.Uint64 {
	return &c.indexes[maphash.Comparable(valueChangeSeed, [2]uint64{target.hash, uint64(target.namespaceID)})%valueChangeSlotCount]
}

// recordWrite must precede the commit of the entry at index.
func (c *valueChanges) recordWrite(target partition, operation *wire.Operation, index uint64) {
	if operation.Type != wire.OpSetTTL && (operation.Type != wire.OpRedisWrite || rediscmd.MayStoreValue(operation)) {
		c.getSlot(target).Store(index)
	}
}

// computeValueFingerprint implements wire.Result.ValueFingerprint, and must follow the read of the rows.
func (r *redisRows) computeValueFingerprint() uint64 {
	// A later operation of a batch's entry has the same index as an earlier one.
	if r.step.batch != nil || !rediscmd.ReadsOnlyValues(r.step.call.Operation) {
		return 0
	}
	changes := &r.shard.valueChanges
	index := max(changes.getSlot(r.target).Load(), changes.initialIndex)
	// The rows can be from before or after that entry's commit.
	if index > r.step.state.AppliedIndex {
		return 0
	}
	return r.mixHistory(wire.MixFingerprint(0, index))
}
