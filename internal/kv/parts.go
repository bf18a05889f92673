package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// The sizes at which a batch ends. They are local to a replica, and change no result.
const (
	// fullBatchBytes ends a batch between two entries.
	fullBatchBytes = 16 << 20
	// fullPartBytes ends it between two operations. No entry of puts reaches it.
	fullPartBytes = 48 << 20
)

// An entryCursor is the position in an entry of which parts are committed. Each part is a batch with the previous entry's
// index, and with the cursor as the staging row that has no sort key. Batches are flushed in order, so a crash leaves whole
// parts, and the replay continues at the cursor. The last part deletes it.
type entryCursor struct {
	index    uint64
	progress entryProgress
}

// AllowParts lets Apply commit the batch so far between two operations of an entry, whenever isPartFull accepts the batch's
// memory. All its entries must be committed in the log, or belong to a pending reconfiguration.
func (b *Batch) AllowParts(isPartFull func(memoryBytes int) bool) {
	b.isPartFull = isPartFull
}

// IsPartFull is the argument of AllowParts that bounds the memory of an entry.
func IsPartFull(memoryBytes int) bool { return memoryBytes >= fullPartBytes }

// IsFull reports whether the batch should be committed before another entry is applied.
func (b *Batch) IsFull() bool {
	return b.estimateMemoryBytes()+b.resultBytes >= fullBatchBytes || b.discard != nil
}

func (b *Batch) estimateMemoryBytes() int {
	return len(b.memory.encoded) + b.view.pendingRows.estimateMemoryBytes()
}

func (sh *Shard) loadCursor() error {
	rows, key := view{db: sh.store.db}, encodeStagingKey(sh.State(), nil)
	stored, err := rows.getRow(key)
	if err == nil && stored.Version != 0 {
		sh.cursor = &entryCursor{index: stored.Version}
		if _, err = binary.Decode(stored.Value, binary.BigEndian, &sh.cursor.progress); err != nil {
			err = engine.MarkCorruption(fmt.Errorf("entry cursor with key=%x: %w", key, err))
		}
	}
	return rows.closeIterator(err)
}

// startEntry continues at the shard's cursor. That is of another index only in a forced reconfiguration whose log lacks the entry.
func (b *Batch) startEntry() {
	b.progress = entryProgress{}
	if cursor := b.shard.cursor; cursor != nil && cursor.index == b.state.AppliedIndex {
		b.progress = cursor.progress
	}
}

// finishEntry deletes what only a replay of the entry would need.
func (b *Batch) finishEntry() {
	if b.deleteTakenFragments(); b.shard.cursor != nil {
		b.setCursorRow(layout.Row{})
		b.shard.cursor = nil
	}
}

func (b *Batch) setCursorRow(row layout.Row) {
	b.getBatchRows().setRow(encodeStagingKey(b.state, nil), row)
	b.changesCursor = true
}

// commitPartIfFull must be called between two operations. No part follows a discard, which deletes the entry's fragments.
func (b *Batch) commitPartIfFull() error {
	shard := b.shard
	if b.isPartFull == nil || b.progress.OperationCount == 0 || b.discard != nil || !b.isPartFull(b.estimateMemoryBytes()) {
		return nil
	}
	kept, index, term := b.applyState, b.state.AppliedIndex, b.state.AppliedTerm
	encoded, err := binary.Append(nil, binary.BigEndian, kept.progress)
	if err = b.view.closeIterator(err); err != nil {
		return err
	}
	if err := shard.store.raiseFormatVersion(formatVersion3); err != nil {
		return err
	}
	shard.cursor = &entryCursor{index, kept.progress}
	b.setCursorRow(layout.Row{Version: index, Value: encoded})
	b.state.AppliedIndex, b.state.AppliedTerm, b.takenFragmentCount = kept.previousIndex, kept.previousTerm, 0
	err = b.Commit()
	*b = *shard.NewBatch()
	b.view.auxiliary.view = &b.view
	b.applyState, b.state.AppliedIndex, b.state.AppliedTerm = kept, index, term
	return err
}
