package kv

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/kv/engine"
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

// Install atomically and durably replaces whatever the store holds for the shard, and returns the
// new Shard. It must be called on the apply goroutine.
func (r *SnapshotReceiver) Install() (*Shard, error) {
	defer r.Abort()
	if err := r.runStep(r.ingestTables); engine.IsOutOfSpace(err) && !r.hasAllTables {
		return nil, fmt.Errorf("%w: %w", ErrNoSpaceToInstall, err)
	} else if err != nil {
		return nil, err
	}
	return r.store.newShard(r.state), nil
}

func (r *SnapshotReceiver) ingestTables() error {
	if err := r.finishStream(); err != nil {
		return err
	}
	if err := r.store.engine.Acquire(); err != nil {
		return err
	}
	defer r.store.engine.Release()
	if err := r.store.engine.DrainBuffers(); err != nil {
		return err
	}
	replaced, err := r.store.loadReplacedState(r.state)
	if err != nil {
		return err
	}
	if err := r.writeDeletionTables(); err != nil {
		return err
	}
	if err := r.writeSplitDeletionTables(replaced); err != nil {
		return err
	}
	// The sender's verdict reaches the receiver through the controller, which gives none if no correct replica is left.
	savesRows := replaced != nil && (replaced.IsCorrupt || r.state.IsCorrupt)
	r.state.IsCorrupt = replaced.GetIsCorrupt()
	if err := r.writeStateTable(); err != nil {
		return err
	}
	r.hasAllTables = true
	if err := r.store.persistFormatVersion(r.state); err != nil {
		return err
	}
	// An ingestion that overlaps a memtable waits for its flush, uninterruptibly, while it blocks the
	// commits of all shards.
	if replaced != nil {
		if err := r.prepareReplacement(replaced); err != nil {
			return err
		}
	}
	r.store.ingestionSlot <- struct{}{}
	defer func() { <-r.store.ingestionSlot }()
	if err := r.checkRangeUnchanged(replaced); err != nil {
		return err
	}
	if savesRows {
		if err := r.store.saveReplica(replaced); err != nil {
			return err
		}
	}
	return r.store.engine.Ingest(r.paths)
}

// prepareReplacement flushes. It also deletes the shard's index cursor, because the snapshot's keys have no expiry requests.
func (r *SnapshotReceiver) prepareReplacement(replaced *wire.ShardState) error {
	return r.store.engine.CommitDurably(func(batch *pebble.Batch) error {
		return errors.Join(batch.Delete(encodeIndexCursorKey(r.state.Shard.ShardId), nil), r.store.requestErasure(batch, replaced, r.state.TimeMs))
	})
}

// checkRangeUnchanged requires ingestionSlot. It makes the deletion of an overlapping shard durable,
// because a crash after the ingestion would otherwise leave both shards.
func (r *SnapshotReceiver) checkRangeUnchanged(replaced *wire.ShardState) error {
	current, err := r.store.loadReplacedState(r.state)
	if err != nil {
		return err
	}
	if !current.GetShard().GetHashRange().EqualVT(replaced.GetShard().GetHashRange()) {
		return fmt.Errorf("%w: the stored shard changed during the installation", ErrRangeConflict)
	}
	if r.store.destructionCount.Load() > 0 {
		return r.store.Flush()
	}
	return nil
}

// writeSplitDeletionTables covers the hashes that replaced has and the snapshot lacks. Their keys precede
// a split, so the child needs its own snapshot. replaced may be nil.
func (r *SnapshotReceiver) writeSplitDeletionTables(replaced *wire.ShardState) error {
	lastHash := r.state.Shard.HashRange.Last
	if replaced == nil || replaced.Shard.HashRange.Last == lastHash {
		return nil
	}
	released := &wire.HashRange{First: lastHash + 1, Last: replaced.Shard.HashRange.Last}
	segments, err := listSegments(r.store.db, released)
	for index := 0; err == nil && index < len(segments); index++ {
		lower, upper := segments[index].getBounds(released)
		if err = r.startTable(lower); err == nil {
			err = r.finishRange(upper)
		}
	}
	return err
}

// writeDeletionTables covers the stored segments for which the snapshot has no key.
func (r *SnapshotReceiver) writeDeletionTables() error {
	segments, err := listSegments(r.store.db, r.state.Shard.HashRange)
	if err != nil {
		return err
	}
	for _, stored := range segments {
		if r.receivedSegments[stored] {
			continue
		}
		if err := r.startSegment(stored); err != nil {
			return err
		}
		if err := r.finishSegment(); err != nil {
			return err
		}
	}
	return nil
}

func (r *SnapshotReceiver) writeStateTable() error {
	encoded, err := r.state.MarshalVT()
	if err != nil {
		return err
	}
	key := encodeStateKey(r.state.Shard.ShardId)
	if err := r.startTable(key); err != nil {
		return err
	}
	return errors.Join(r.table.Set(key, encoded), r.closeTable())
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
