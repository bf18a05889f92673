package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// Subdirectories of the store's directory.
const (
	databaseDirectoryName = "pebble"
	incomingDirectoryName = "incoming"
)

// Options configure a Store.
type Options = engine.Options

// ErrNoSpaceToCompact is engine.ErrNoSpaceToCompact.
var ErrNoSpaceToCompact = engine.ErrNoSpaceToCompact

// ErrSnapshotRevoked is engine.ErrSnapshotRevoked.
var ErrSnapshotRevoked = engine.ErrSnapshotRevoked

// IsOutOfSpace reports whether err means that a file system or a quota has no free block or inode.
func IsOutOfSpace(err error) bool { return engine.IsOutOfSpace(err) }

// IsCorruption reports whether err means that the store's own files are damaged.
func IsCorruption(err error) bool { return engine.IsCorruption(err) }

// A Store holds the shards of one node. Its methods are safe for concurrent use. Every Snapshot must be
// closed before the store is.
type Store struct {
	engine.Controls
	// SavedReplicas may be replaced until the first call of a method.
	SavedReplicas SavedReplicaOptions

	engine *engine.Engine
	// db may be used only while the engine is acquired.
	db                *pebble.DB
	fs                vfs.FS
	logger            *slog.Logger
	incomingDirectory string
	shards            []*Shard
	tombstones        []*wire.Tombstone
	rowCache          *cache.Cache
	changeTails       changeTails
	receiverCount     atomic.Uint64
	// scanStepCount counts the work of the scans that the cache has not answered.
	scanStepCount atomic.Uint64
	// ingestionSlot serializes ingestions, each with its check for overlapping shards. It is a channel
	// because it is held across disk writes.
	ingestionSlot chan struct{}
	// destructionCount counts the shards whose deletion may be visible but is not durable.
	destructionCount atomic.Int64
	format           storeFormat
}

// Open opens the store in directory, and creates it if necessary.
func Open(directory string, options Options) (*Store, error) {
	options, err := options.WithDefaults()
	if err != nil {
		return nil, err
	}
	options.NewBlockCollector = newPartitionCollector
	opened, err := engine.Open(options.FS.PathJoin(directory, databaseDirectoryName), options)
	if err != nil {
		return nil, fmt.Errorf("open store in directory=%q: %w", directory, err)
	}
	s := &Store{
		Controls: opened, engine: opened, db: opened.DB(), fs: options.FS, logger: options.Logger,
		incomingDirectory: options.FS.PathJoin(directory, incomingDirectoryName),
		SavedReplicas:     SavedReplicaOptions{ParentDirectory: directory, ListNamespaces: func() []*wire.Namespace { return nil }},
		rowCache:          cache.New(options.GetRowCacheBytes()),
		ingestionSlot:     make(chan struct{}, 1),
		format:            storeFormat{slot: make(chan struct{}, 1)},
	}
	s.changeTails = changeTails{capacityBytes: int(options.GetRowCacheBytes() / changeTailFraction), rowCache: s.rowCache}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load store in directory=%q: %w", directory, err), s.Close())
	}
	return s, nil
}

func (s *Store) load() error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	if err := s.fs.RemoveAll(s.incomingDirectory); err != nil {
		return err
	}
	if err := s.fs.MkdirAll(s.incomingDirectory, 0o700); err != nil {
		return err
	}
	states, err := loadMessages[wire.ShardState](s.db, makeTableBounds(tableShardState))
	if err != nil {
		return err
	}
	for _, state := range states {
		if err := validateState(state); err != nil {
			return engine.MarkCorruption(err)
		}
		shard := s.newShard(state)
		if err := shard.loadCursor(); err != nil {
			return err
		}
		if err := shard.loadFragmentPresence(); err != nil {
			return err
		}
		s.shards = append(s.shards, shard)
	}
	s.tombstones, err = loadMessages[wire.Tombstone](s.db, makeTableBounds(tableTombstone))
	return err
}

// Shards returns the shards that existed at Open, ordered by ID.
func (s *Store) Shards() []*Shard { return s.shards }

// ReadFlushedState returns the state that the shard would have after a crash, or nil.
func (s *Store) ReadFlushedState(shardID uint64) (*wire.ShardState, error) {
	if err := s.engine.Acquire(); err != nil {
		return nil, err
	}
	defer s.engine.Release()
	key := encodeStateKey(shardID)
	states, err := loadMessages[wire.ShardState](s.db, &pebble.IterOptions{LowerBound: key, UpperBound: layout.GetSuccessor(key), OnlyReadGuaranteedDurable: true})
	if err != nil || len(states) == 0 {
		return nil, err
	}
	// Pebble shows the tables of a flush whose manifest write has failed, but only after the store has failed.
	if err := s.engine.CheckOpen(); err != nil {
		return nil, err
	}
	return states[0], nil
}

// Tombstones returns the tombstones that existed at Open, ordered by shard ID and replica ID.
func (s *Store) Tombstones() []*wire.Tombstone { return s.tombstones }

// ReclaimSpace is engine.Engine.ReclaimSpace for the tables with rows or request records. One with only the
// shards' states would rewrite a whole table of rows for nothing.
func (s *Store) ReclaimSpace(ctx context.Context, isUrgent bool, skipCount int) (foundTable bool, err error) {
	return s.engine.ReclaimSpace(ctx, allRowsPrefix, isUrgent, skipCount)
}

// ReadRowAt reads the first row from hash on, and discards it.
func (s *Store) ReadRowAt(hash uint64) error {
	if err := s.engine.Acquire(); err != nil {
		return err
	}
	defer s.engine.Release()
	rows := view{db: s.db}
	stopAtRow := func([]byte, layout.Row) bool { return false }
	_, err := rows.visitRows(rowSegment.appendPosition(nil, hash), layout.GetPrefixEnd(allRowsPrefix), 1, stopAtRow)
	return rows.closeIterator(err)
}

// CountScanSteps returns the number of keys and versions, live or dead, that scans have passed.
func (s *Store) CountScanSteps() uint64 {
	return s.scanStepCount.Load()
}
