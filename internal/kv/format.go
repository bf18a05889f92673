package kv

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The versions of keys, values and snapshot chunks. A store rises to one only when a shard needs it, so that the
// previous release opens it until then.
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
	// slot guards committedVersion. It is a channel because it is held across commits.
	slot chan struct{}
	// committedVersion never decreases.
	committedVersion byte
	// durableVersion is at most the version on disk.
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
		return s.raiseFormatVersion(formatVersion1)
	case err == nil && (version < formatVersion1 || version > maxFormatVersion):
		return fmt.Errorf("format_version=%d is not supported, expected %d to %d; use the release that wrote it or a later one",
			version, formatVersion1, maxFormatVersion)
	}
	s.format.committedVersion = byte(version)
	s.format.durableVersion.Store(uint32(version))
	return err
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

// raiseFormatVersion must precede the commit of anything that needs version. It is durable no later than that commit.
func (s *Store) raiseFormatVersion(version byte) error {
	format := &s.format
	format.slot <- struct{}{}
	defer func() { <-format.slot }()
	if version <= format.committedVersion {
		return nil
	}
	err := s.engine.Commit(func(batch *pebble.Batch) error { return batch.Set([]byte{tableFormat}, []byte{version}, nil) })
	if err == nil {
		format.committedVersion = version
	}
	return err
}

// persistFormatVersion is raiseFormatVersion for an ingestion, which can be durable before earlier batches are.
func (s *Store) persistFormatVersion(state *wire.ShardState) error {
	version := uint32(getFormatVersion(state))
	if version <= s.format.durableVersion.Load() {
		return nil
	}
	if err := s.raiseFormatVersion(byte(version)); err != nil {
		return err
	}
	err := s.engine.Flush()
	if err == nil {
		s.format.durableVersion.Store(version)
	}
	return err
}
