package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// Before wire.RuleWatchRows, watches are in the list ShardState.Watches, and end early at these limits.
const (
	maxListedWatchCount   = 256
	listedWatchLifetimeMs = 60_000
)

// hashWatchedPrefix ignores wire.ListNamespaceBit, so that a watch covers the rows of a list too.
func hashWatchedPrefix(rowKeyPrefix []byte) uint64 {
	namespaceID := layout.GetNamespaceID(rowKeyPrefix) &^ wire.ListNamespaceBit
	return wire.MixFingerprint(xxhash.Sum64(rowKeyPrefix[1+layout.PositionBytes+layout.NamespaceBytes:]), uint64(namespaceID))
}

// findListedWatch returns the token of the watch on the key with rowKeyPrefix, or 0.
func (b *Batch) findListedWatch(rowKeyPrefix []byte) (token uint64) {
	prefixHash := hashWatchedPrefix(rowKeyPrefix)
	if index := slices.IndexFunc(b.state.Watches, func(watch *wire.Watch) bool { return watch.PrefixHash == prefixHash }); index >= 0 {
		return b.state.Watches[index].Token
	}
	return 0
}

func (b *Batch) addListedWatch(rowKeyPrefix []byte, token uint64) {
	state, prefixHash := b.state, hashWatchedPrefix(rowKeyPrefix)
	b.endListedWatches(func(watch *wire.Watch) bool { return watch.PrefixHash == prefixHash })
	kept := state.Watches[max(len(state.Watches)+1-maxListedWatchCount, 0):]
	state.Watches = append(slices.Clip(kept), &wire.Watch{
		PrefixHash: prefixHash, PrefixBytes: uint32(len(rowKeyPrefix)), Token: token, ExpiresAtMs: state.TimeMs + listedWatchLifetimeMs,
	})
}

// endListedWatches copies the list, which published states share.
func (b *Batch) endListedWatches(isEnded func(*wire.Watch) bool) {
	if slices.ContainsFunc(b.state.Watches, isEnded) {
		b.state.Watches = slices.DeleteFunc(slices.Clone(b.state.Watches), isEnded)
	}
}

func (b *Batch) endListedWatchesOfRow(rowKey []byte) {
	var hashedBytes uint32
	var prefixHash uint64
	b.endListedWatches(func(watch *wire.Watch) bool {
		if int(watch.PrefixBytes) > len(rowKey) {
			return false
		}
		if watch.PrefixBytes != hashedBytes {
			hashedBytes, prefixHash = watch.PrefixBytes, hashWatchedPrefix(rowKey[:watch.PrefixBytes])
		}
		return watch.PrefixHash == prefixHash
	})
}
