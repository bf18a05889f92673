package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// Rows from before wire.RuleRowChecksums get their checksum from one pass over the shard, whose position is
// ShardState.RowChecksumCursor. That changes no result and no replica checksum, so it needs no replication.

// One step of the pass ends at either limit.
const (
	maxChecksumStepRows  = 500
	maxChecksumStepBytes = 256 << 10
)

// A RowChecksumStep is the next part of the pass.
type RowChecksumStep struct {
	// keys are those of the rows without a checksum.
	keys [][]byte
	// next is nil at the end of the shard.
	next []byte
	// SizeBytes is that of the rows that the step has examined.
	SizeBytes int
}

// FindRowsWithoutChecksum returns the next step, or nil if every row has a checksum. It is safe to call from any goroutine.
func (sh *Shard) FindRowsWithoutChecksum() (step *RowChecksumStep, err error) {
	state := sh.State()
	if len(state.RowChecksumCursor) == 0 {
		return nil, nil
	}
	if err := sh.store.engine.Acquire(); err != nil {
		return nil, err
	}
	defer sh.store.engine.Release()
	lower, upper := rowSegment.getBounds(state.Shard.HashRange)
	// The change of the entry version has drained the write buffer, and later rows have a checksum.
	iterator, err := sh.store.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	step = &RowChecksumStep{}
	for rowCount, isValid := 0, iterator.SeekGE(state.RowChecksumCursor); isValid; rowCount, isValid = rowCount+1, iterator.Next() {
		if rowCount >= maxChecksumStepRows || step.SizeBytes >= maxChecksumStepBytes {
			step.next = bytes.Clone(iterator.Key())
			break
		}
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if step.SizeBytes += len(iterator.Key()) + len(stored); !layout.HasChecksum(stored) {
			step.keys = append(step.keys, bytes.Clone(iterator.Key()))
		}
	}
	return step, nil
}

// AddRowChecksums completes step. It must be called on the apply goroutine.
func (sh *Shard) AddRowChecksums(step *RowChecksumStep) error {
	if err := sh.buffer.Drain(); err != nil {
		return err
	}
	state := copyState(sh.State())
	state.RowChecksumCursor = step.next
	err := sh.store.engine.Commit(func(batch *pebble.Batch) error {
		rows := view{db: sh.store.db}
		for _, key := range step.keys {
			// After a split the row belongs to another apply goroutine, and the child has inherited the cursor.
			if !state.Shard.HashRange.Contains(layout.GetPartitionHash(key)) {
				continue
			}
			// A write may have replaced or deleted the row since the step found it.
			stored, err := rows.getRow(key)
			if err == nil && stored.Version != 0 {
				err = batch.Set(key, append(stored.AppendStoredHeader(nil, key, true), stored.Value...), nil)
			}
			if err != nil {
				return rows.closeIterator(err)
			}
		}
		return rows.closeIterator(writeMessage(batch, encodeStateKey(state.Shard.ShardId), state))
	})
	if err == nil {
		sh.state.Store(state)
	}
	return err
}
