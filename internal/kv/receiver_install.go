package kv

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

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
