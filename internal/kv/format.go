package kv

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The versions of keys, values and snapshot chunks. A store has the lowest one that its shards allow, so that earlier
// releases open it as long as they can.
const (
	formatVersion1 = 1
	// formatVersion2 is for a shard of wire.EntryVersion2.
	formatVersion2 = 2
	// formatVersion3 is for a shard of wire.EntryVersion4, whose state an earlier release would take for damage. It is also
	// for a shard with part of an entry, which such a release would apply again, or with a pending reconfiguration, whose
	// entries it would take for committed. No chunk has it.
	formatVersion3 = 3
	// formatVersion4 is for a shard of wire.EntryVersion5.
	formatVersion4   = 4
	maxFormatVersion = formatVersion4
)

// storeFormat tracks the format version of a store.
type storeFormat struct {
	// slot guards the other fields. It is a channel because it is held across commits.
	slot chan struct{}
	// stateVersion is the version that the shards' states need. It never decreases.
	stateVersion byte
	// partialShardIDs has the shards that have committed part of an entry.
	partialShardIDs  map[uint64]struct{}
	committedVersion byte
	// durableVersion is at most the stateVersion on disk.
	durableVersion atomic.Uint32
}

func getFormatVersion(state *wire.ShardState) byte {
	switch {
	case state.EntryVersion >= wire.EntryVersion5:
		return formatVersion4
	case state.EntryVersion >= wire.EntryVersion4 || state.PendingReconfiguration != nil:
		return formatVersion3
	case state.EntryVersion >= wire.EntryVersion2:
		return formatVersion2
	}
	return formatVersion1
}

func getChunkFormatVersion(state *wire.ShardState) byte {
	return min(getFormatVersion(state), formatVersion2)
}

// checkFormat writes the format version to a new store, where it precedes every other write.
func (s *Store) checkFormat() error {
	version, err := s.loadFormatVersion()
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return s.updateFormat(func(format *storeFormat) { format.stateVersion = formatVersion1 })
	case err == nil && (version < formatVersion1 || version > maxFormatVersion):
		return fmt.Errorf("format_version=%d is not supported, expected %d to %d; use the release that wrote it or a later one",
			version, formatVersion1, maxFormatVersion)
	}
	s.format.committedVersion = byte(version)
	return err
}

// initializeFormat follows the loading of the shards. formatVersion3 ends if nothing needs it.
func (s *Store) initializeFormat() error {
	return s.updateFormat(func(format *storeFormat) {
		if format.stateVersion = format.committedVersion; format.stateVersion == formatVersion3 {
			format.stateVersion = formatVersion1
		}
		for _, shard := range s.shards {
			if format.stateVersion = max(format.stateVersion, getFormatVersion(shard.State())); shard.cursor != nil {
				format.partialShardIDs[shard.State().Shard.ShardId] = struct{}{}
			}
		}
		format.durableVersion.Store(uint32(format.stateVersion))
	})
}

func (s *Store) loadFormatVersion() (uint64, error) {
	encoded, closer, err := s.db.Get([]byte{tableFormat})
	if err != nil {
		return 0, err
	}
	defer closer.Close()
	version, _, _ := layout.CutUvarint(encoded)
	return version, nil
}

// updateFormat calls change, and commits the resulting version. That is durable no later than any commit that follows.
func (s *Store) updateFormat(change func(*storeFormat)) error {
	format := &s.format
	format.slot <- struct{}{}
	defer func() { <-format.slot }()
	change(format)
	version := format.stateVersion
	if len(format.partialShardIDs) > 0 {
		version = max(version, formatVersion3)
	}
	if version == format.committedVersion {
		return nil
	}
	err := s.engine.Commit(func(batch *pebble.Batch) error { return batch.Set([]byte{tableFormat}, []byte{version}, nil) })
	if err == nil {
		format.committedVersion = version
	}
	return err
}

// raiseFormatVersion must precede the commit of state.
func (s *Store) raiseFormatVersion(state *wire.ShardState) error {
	return s.updateFormat(func(format *storeFormat) { format.stateVersion = max(format.stateVersion, getFormatVersion(state)) })
}

// setPartialEntry must precede the commit of a shard's cursor, and follow that of its deletion.
func (s *Store) setPartialEntry(shardID uint64, isPartial bool) error {
	return s.updateFormat(func(format *storeFormat) {
		if delete(format.partialShardIDs, shardID); isPartial {
			format.partialShardIDs[shardID] = struct{}{}
		}
	})
}

// finishPartialEntry follows the commit of an entry's last part. While an earlier release could still replace this one, it
// flushes: the earlier parts are large, so they are on disk long before the last.
func (s *Store) finishPartialEntry(state *wire.ShardState) error {
	if err := s.setPartialEntry(state.Shard.ShardId, false); err != nil || getFormatVersion(state) >= formatVersion3 {
		return err
	}
	return s.engine.Flush()
}

// persistFormatVersion is raiseFormatVersion for an ingestion, which can be durable before earlier batches are.
func (s *Store) persistFormatVersion(state *wire.ShardState) error {
	version := uint32(getFormatVersion(state))
	if version <= s.format.durableVersion.Load() {
		return nil
	}
	if err := s.raiseFormatVersion(state); err != nil {
		return err
	}
	err := s.engine.Flush()
	if err == nil {
		s.format.durableVersion.Store(version)
	}
	return err
}
