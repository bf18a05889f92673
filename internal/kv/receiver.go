package kv

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// ErrNoSpaceToInstall means that Install could not write its own tables. The store is unchanged, and still works.
var ErrNoSpaceToInstall = errors.New("kv: no space to install the snapshot")

var errReceiverClosed = errors.New("the snapshot is already installed or aborted")

// A SnapshotReceiver turns a snapshot's chunks into SSTables and installs them. One goroutine at a
// time may use it. After an error only Abort is useful. An invalid chunk is never reported as
// corruption, which is reserved for the store's own files.
//
// The tables of a segment tile its bounds, and each holds a range tombstone over its part. An
// ingested tombstone deletes older keys but not the keys of its own table.
type SnapshotReceiver struct {
	store     *Store
	state     *wire.ShardState
	stream    chunkStream
	directory string
	paths     []string
	err       error
	// hasAllTables is set before Install starts to change the store.
	hasAllTables bool

	// table is the open table, or nil. It belongs to segment and starts at tableLower.
	table      *sstable.Writer
	tableLower []byte
	segment    segment
	// receivedSegments holds the segments that have a table.
	receivedSegments map[segment]bool
	lastKey          []byte
	slice            background.Slice
}

// NewSnapshotReceiver starts to receive a snapshot with state. The caller must end with Install or Abort.
func (s *Store) NewSnapshotReceiver(state *wire.ShardState) (*SnapshotReceiver, error) {
	if err := validateState(state); err != nil {
		return nil, err
	}
	// Install checks again. This check saves the transfer.
	if _, err := s.loadReplacedState(state); err != nil {
		return nil, err
	}
	directory := s.fs.PathJoin(s.incomingDirectory, strconv.FormatUint(s.receiverCount.Add(1), 10))
	if err := s.fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	state = state.CloneVT()
	return &SnapshotReceiver{
		store: s, state: state, stream: chunkStream{state: state},
		directory: directory, receivedSegments: make(map[segment]bool),
	}, nil
}

func (s *Store) loadReplacedState(state *wire.ShardState) (*wire.ShardState, error) {
	if err := s.engine.Acquire(); err != nil {
		return nil, err
	}
	defer s.engine.Release()
	existing, err := loadMessages[wire.ShardState](s.db, makeTableBounds(tableShardState))
	if err != nil {
		return nil, err
	}
	return findReplacedState(existing, state)
}

// runStep executes step unless an earlier one failed, and makes its error permanent.
func (r *SnapshotReceiver) runStep(step func() error) error {
	if r.err == nil {
		r.err = step()
	}
	if r.err != nil {
		return fmt.Errorf("receive snapshot of shard_id=%d: %w", r.state.Shard.ShardId, r.err)
	}
	return nil
}

// Write adds the next chunk from Snapshot.NextChunk, and does not retain it. It ignores an empty chunk.
func (r *SnapshotReceiver) Write(chunk []byte) error {
	return r.runStep(func() error {
		if len(chunk) == 0 {
			return nil
		}
		entries, err := r.stream.openChunk(chunk)
		for err == nil && len(entries) > 0 {
			var key, value []byte
			if key, value, entries, err = cutChunkEntry(entries); err == nil {
				r.slice.ChargeBytes(len(key) + len(value))
				err = r.addEntry(key, value)
			}
		}
		return err
	})
}

func (r *SnapshotReceiver) addEntry(key, value []byte) error {
	keySegment, err := r.validateEntry(key, value)
	if err != nil {
		return err
	}
	r.lastKey = append(r.lastKey[:0], key...)
	switch {
	case r.table == nil || keySegment != r.segment:
		if err = r.finishSegment(); err == nil {
			err = r.startSegment(keySegment)
		}
	case r.store.engine.IsTableFull(r.table):
		if err = r.finishRange(key); err == nil {
			err = r.startTable(bytes.Clone(key))
		}
	}
	if err != nil {
		return err
	}
	return r.table.Set(key, value)
}

func (r *SnapshotReceiver) validateEntry(key, value []byte) (segment, error) {
	decoded, err := decodeDataKey(key)
	switch {
	case err != nil:
	case !r.state.Shard.HashRange.Contains(decoded.position):
		err = fmt.Errorf("key=%x is outside hash_range=%v", key, r.state.Shard.HashRange)
	case bytes.Compare(key, r.lastKey) <= 0:
		err = fmt.Errorf("key=%x does not follow key=%x", key, r.lastKey)
	case decoded.segment == rowSegment:
		_, err = layout.DecodeStoredRow(key, value)
	case decoded.segment.table == tableChanges:
		_, err = decodeChangeRecord(key, value)
	case decoded.segment.isKeyed():
		err = verifyKeyedRecord(key, value)
	default:
		_, err = decodeRecord(key, value)
	}
	return decoded.segment, err
}

func (r *SnapshotReceiver) startSegment(next segment) error {
	r.segment, r.receivedSegments[next] = next, true
	lower, _ := next.getBounds(r.state.Shard.HashRange)
	return r.startTable(lower)
}

func (r *SnapshotReceiver) finishSegment() error {
	if r.table == nil {
		return nil
	}
	_, upper := r.segment.getBounds(r.state.Shard.HashRange)
	return r.finishRange(upper)
}

func (r *SnapshotReceiver) startTable(lower []byte) (err error) {
	path := r.store.fs.PathJoin(r.directory, strconv.Itoa(len(r.paths))+".sst")
	r.table, err = r.store.engine.CreateTable(path)
	r.tableLower, r.paths = lower, append(r.paths, path)
	return err
}

// finishRange completes the open table, which replaces the keys from tableLower up to upper.
func (r *SnapshotReceiver) finishRange(upper []byte) error {
	return errors.Join(r.table.DeleteRange(r.tableLower, upper), r.closeTable())
}

// closeTable syncs and closes the open table.
func (r *SnapshotReceiver) closeTable() error {
	table := r.table
	r.table = nil
	return table.Close()
}

// Finish checks that the last chunk has arrived and syncs the tables.
func (r *SnapshotReceiver) Finish() error {
	return r.runStep(r.finishStream)
}

func (r *SnapshotReceiver) finishStream() error {
	if !r.stream.isComplete {
		return fmt.Errorf("the stream is incomplete after %d chunks", r.stream.sequence)
	}
	return r.finishSegment()
}

// Abort deletes the temporary files. It is idempotent, and harmless after Install.
func (r *SnapshotReceiver) Abort() {
	if errors.Is(r.err, errReceiverClosed) {
		return
	}
	r.err = errReceiverClosed
	if r.table != nil {
		_ = r.closeTable() // The file is deleted next.
	}
	if err := r.store.fs.RemoveAll(r.directory); err != nil {
		r.store.logger.Warn("temporary snapshot files remain until the next start", "directory", r.directory, "error", err)
	}
}
