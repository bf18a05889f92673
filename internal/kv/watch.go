package kv

import (
	"bytes"
	"time"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A watch is an auxiliary row whose version is its token. All clients that watch a Redis key share it, and the first write of
// one of the key's rows deletes it. See journal/bugs/watch-aborts-without-write.md.
const watchLifetimeMs = uint64(rediscmd.WatchLifetime / time.Millisecond)

// GetWatchToken implements the watches of package rediscmd. A read outside the log finds none,
// because its rows may be newer than its state.
func (r *redisRows) GetWatchToken(prefix []byte, startsWatch bool) (token uint64) {
	b := r.step.batch
	if b == nil {
		return 0
	}
	rowKeyPrefix, key := r.target.encodeRowKey(prefix), r.target.encodeAuxiliaryKey(prefix, auxiliaryWatch)
	if token = b.findListedWatch(rowKeyPrefix); token == 0 && b.mayHaveWatchRows(key) {
		token = b.findWatchRow(key)
	}
	if !startsWatch {
		return token
	}
	if token == 0 {
		b.state.LastVersion++
		token = b.state.LastVersion
	}
	if !wire.RuleWatchRows.IsActive(b.state.EntryVersion) {
		b.addListedWatch(rowKeyPrefix, token)
	} else if r.meter.ChargeWrite(len(key)) {
		b.state.WatchNamespaces |= getNamespaceBit(r.target.namespaceID)
		b.state.WatchEndMs = b.state.TimeMs + watchLifetimeMs
		b.view.pendingRows.setRow(key, layout.Row{Version: token, ExpiresAtMs: b.state.WatchEndMs})
	}
	return token
}

// EndWatch implements the watches of package rediscmd.
func (r *redisRows) EndWatch(sortKey []byte) {
	if r.step.batch != nil {
		r.step.batch.endWatchesOfRow(r.target.encodeRowKey(sortKey))
	}
}

func (b *Batch) mayHaveWatchRows(rowKey []byte) bool {
	return b.state.WatchNamespaces&getNamespaceBit(layout.GetNamespaceID(rowKey)) != 0
}

// findWatchRow returns the token of the live watch at key, or 0. No scan is open, so it can share the batch's iterator.
func (b *Batch) findWatchRow(key []byte) (token uint64) {
	watch, err := b.getRow(key)
	if err != nil {
		b.view.auxiliary.err = err
	} else if watch.IsLive(b.state.TimeMs) {
		return watch.Version
	}
	return 0
}

// endWatchesOfRow must be called for each row that is created or changed.
func (b *Batch) endWatchesOfRow(rowKey []byte) {
	b.endListedWatchesOfRow(rowKey)
	b.endWatchRow(rowKey)
}

// endWatchRow must also be called for each row or prefix that is deleted, unless that leaves its Redis key without rows.
// A stamp counts only the first rows of a key.
func (b *Batch) endWatchRow(rowKey []byte) {
	if !b.mayHaveWatchRows(rowKey) {
		return
	}
	partitionPrefix, sortKey := layout.SplitRowKey(rowKey)
	prefixBytes, found := findRedisPrefix(partitionPrefix, sortKey)
	if !found {
		return
	}
	b.memory.watchKey = appendAuxiliaryKey(b.memory.watchKey[:0], partitionPrefix, sortKey[:prefixBytes], auxiliaryWatch)
	if b.findWatchRow(b.memory.watchKey) != 0 {
		b.view.pendingRows.setRow(bytes.Clone(b.memory.watchKey), layout.Row{})
	}
}

func (b *Batch) endExpiredWatches() {
	for len(b.state.Watches) > 0 && b.state.Watches[0].ExpiresAtMs <= b.state.TimeMs {
		b.state.Watches = b.state.Watches[1:]
	}
	if b.state.WatchEndMs <= b.state.TimeMs {
		b.state.WatchNamespaces = 0
	}
}
