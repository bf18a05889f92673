package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A watch ends with the first write of a row of its Redis key. Ending one early only aborts a transaction.
const (
	maxWatchCount   = 256
	watchLifetimeMs = 60_000
)

// hashWatchedPrefix ignores wire.ListNamespaceBit, so that a watch covers the rows of a list too.
func hashWatchedPrefix(rowKeyPrefix []byte) uint64 {
	namespaceID := layout.GetNamespaceID(rowKeyPrefix) &^ wire.ListNamespaceBit
	return mixFingerprint(xxhash.Sum64(rowKeyPrefix[1+layout.PositionBytes+layout.NamespaceBytes:]), uint64(namespaceID))
}

// GetWatchToken implements the watches of package rediscmd. A read outside the log finds none,
// because its rows may be newer than its state.
func (r *redisRows) GetWatchToken(prefix []byte, startsWatch bool) (token uint64) {
	if r.step.batch == nil {
		return 0
	}
	state, rowKeyPrefix := r.step.batch.state, r.target.encodeRowKey(prefix)
	prefixHash := hashWatchedPrefix(rowKeyPrefix)
	if index := slices.IndexFunc(state.Watches, func(watch *wire.Watch) bool { return watch.PrefixHash == prefixHash }); index >= 0 {
		token = state.Watches[index].Token
	}
	if !startsWatch {
		return token
	}
	if token == 0 {
		state.LastVersion++
		token = state.LastVersion
	}
	r.step.batch.endWatches(func(watch *wire.Watch) bool { return watch.PrefixHash == prefixHash })
	kept := state.Watches[max(len(state.Watches)+1-maxWatchCount, 0):]
	state.Watches = append(slices.Clip(kept), &wire.Watch{
		PrefixHash: prefixHash, PrefixBytes: uint32(len(rowKeyPrefix)), Token: token, ExpiresAtMs: state.TimeMs + watchLifetimeMs,
	})
	return token
}

// EndWatch implements the watches of package rediscmd.
func (r *redisRows) EndWatch(sortKey []byte) {
	if r.step.batch != nil {
		r.step.batch.endWatchesOfRow(r.target.encodeRowKey(sortKey))
	}
}

// endWatches copies the list, which published states share.
func (b *Batch) endWatches(isEnded func(*wire.Watch) bool) {
	if slices.ContainsFunc(b.state.Watches, isEnded) {
		b.state.Watches = slices.DeleteFunc(slices.Clone(b.state.Watches), isEnded)
	}
}

// endWatchesOfRow must be called for each row that is created or changed.
func (b *Batch) endWatchesOfRow(rowKey []byte) {
	var hashedBytes uint32
	var prefixHash uint64
	b.endWatches(func(watch *wire.Watch) bool {
		if int(watch.PrefixBytes) > len(rowKey) {
			return false
		}
		if watch.PrefixBytes != hashedBytes {
			hashedBytes, prefixHash = watch.PrefixBytes, hashWatchedPrefix(rowKey[:watch.PrefixBytes])
		}
		return watch.PrefixHash == prefixHash
	})
}

func (b *Batch) endExpiredWatches() {
	for len(b.state.Watches) > 0 && b.state.Watches[0].ExpiresAtMs <= b.state.TimeMs {
		b.state.Watches = b.state.Watches[1:]
	}
}
