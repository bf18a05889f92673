package kv

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The versions of keys, values and snapshot chunks. A store keeps formatVersion1, which earlier releases
// open, until it holds a shard of wire.EntryVersion2.
const (
	formatVersion1   = 1
	formatVersion2   = 2
	maxFormatVersion = formatVersion2
)

func getFormatVersion(state *wire.ShardState) byte {
	if state.EntryVersion >= wire.EntryVersion2 {
		return formatVersion2
	}
	return formatVersion1
}

// checkFormat writes the format version to a new store, where it precedes every other write.
func (s *Store) checkFormat() error {
	version, err := s.loadFormatVersion()
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return s.engine.Commit(func(batch *pebble.Batch) error {
			return batch.Set([]byte{tableFormat}, []byte{formatVersion1}, nil)
		})
	case err == nil && (version < formatVersion1 || version > maxFormatVersion):
		return fmt.Errorf("format_version=%d is not supported, expected %d to %d; use the release that wrote it or a later one",
			version, formatVersion1, maxFormatVersion)
	}
	s.durableFormatVersion.Store(version)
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

// writeFormatVersion raises the store's format version to that of state, in the batch that stores state.
func writeFormatVersion(batch *pebble.Batch, state *wire.ShardState) error {
	if version := getFormatVersion(state); version > formatVersion1 {
		return batch.Set([]byte{tableFormat}, []byte{version}, nil)
	}
	return nil
}

// persistFormatVersion is writeFormatVersion for an ingestion, which can be durable before earlier batches are.
func (s *Store) persistFormatVersion(state *wire.ShardState) error {
	version := uint64(getFormatVersion(state))
	if version <= max(s.durableFormatVersion.Load(), formatVersion1) {
		return nil
	}
	err := s.engine.CommitDurably(func(batch *pebble.Batch) error { return writeFormatVersion(batch, state) })
	if err == nil {
		s.durableFormatVersion.Store(version)
	}
	return err
}
