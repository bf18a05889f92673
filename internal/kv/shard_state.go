package kv

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// copyState returns a shallow copy of state. A generated message cannot be copied by assignment, and CloneVT would
// allocate for every nested message of every batch. TestCopyStateKeepsEveryField fails if a field is missing here.
func copyState(state *wire.ShardState) *wire.ShardState {
	return &wire.ShardState{
		Shard:                  state.Shard,
		AppliedIndex:           state.AppliedIndex,
		AppliedTerm:            state.AppliedTerm,
		LastVersion:            state.LastVersion,
		TimeMs:                 state.TimeMs,
		RequestWatermarkMs:     state.RequestWatermarkMs,
		RequestIdEndMs:         state.RequestIdEndMs,
		Watches:                state.Watches,
		Intents:                state.Intents,
		Restore:                state.Restore,
		Namespaces:             state.Namespaces,
		DropCursor:             state.DropCursor,
		EntryVersion:           state.EntryVersion,
		RecordMigrationCursor:  state.RecordMigrationCursor,
		CanonicalIdStartMs:     state.CanonicalIdStartMs,
		IsCorrupt:              state.IsCorrupt,
		PendingReconfiguration: state.PendingReconfiguration,
		LastLegacyRecordHour:   state.LastLegacyRecordHour,
		RowChecksumCursor:      state.RowChecksumCursor,
		HashHeaderNamespaces:   state.HashHeaderNamespaces,
		WatchNamespaces:        state.WatchNamespaces,
		CacheGrants:            state.CacheGrants,
		CacheLog:               state.CacheLog,
		WatchEndMs:             state.WatchEndMs,
		Feeds:                  state.Feeds,
		LastChangeVersion:      state.LastChangeVersion,
		ChangeHourBytes:        state.ChangeHourBytes,
		Roles:                  state.Roles,
	}
}

// addStateToChecksum adds the fields of state that are equal on all replicas at one applied index.
func addStateToChecksum(digest *xxhash.Digest, state *wire.ShardState) error {
	addIntegers(digest, state.Shard.ShardId, state.Shard.ConfigIndex)
	if !wire.RuleChecksummedState.IsActive(state.EntryVersion) {
		addVersion4StateToChecksum(digest, state)
		return nil
	}
	replicated := copyState(state)
	replicated.Shard, replicated.RequestIdEndMs, replicated.IsCorrupt, replicated.PendingReconfiguration = nil, 0, false, nil
	replicated.RowChecksumCursor = nil
	replicated.DropCursor = nil
	// The encoding is deterministic, because a ShardState contains no map.
	encoded, err := replicated.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode the state of shard_id=%d: %w", state.Shard.ShardId, err)
	}
	addBytes(digest, encoded)
	return nil
}

// addVersion4StateToChecksum adds the fields that replicas compare up to entry version 4.
func addVersion4StateToChecksum(digest *xxhash.Digest, state *wire.ShardState) {
	addIntegers(digest, state.AppliedIndex, state.AppliedTerm, state.LastVersion, state.TimeMs, state.RequestWatermarkMs)
	for _, watch := range state.Watches {
		addIntegers(digest, watch.PrefixHash, watch.Token, watch.ExpiresAtMs)
	}
	if wire.RuleChecksummedVersion.IsActive(state.EntryVersion) {
		addIntegers(digest, uint64(state.EntryVersion), state.CanonicalIdStartMs)
		addBytes(digest, state.RecordMigrationCursor)
	}
}
