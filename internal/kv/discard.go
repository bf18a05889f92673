package kv

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// allRowsPrefix is the prefix of every row key. As a deletion in an overlay, it hides the stored rows.
var allRowsPrefix = rowSegment.appendPrefix(nil)

// A discard is the deletion of a shard's rows and records by a restore that replaces an unfinished one.
// Any entry may precede or follow it in its Batch.
type discard struct {
	// hashRange is the shard's at the batch's first discard, so it covers the children of later splits.
	hashRange *wire.HashRange
	// childRows has the batch's changes to the children that were split off before a discard.
	childRows *overlay
}

// discardEntries empties the shard for the rest of the batch.
func (b *Batch) discardEntries() error {
	hashRange := b.state.Shard.HashRange
	if b.discard == nil {
		b.discard = &discard{hashRange: hashRange, childRows: newOverlay(nil)}
	}
	isChildKey := func(rowKey []byte) bool {
		return len(rowKey) > len(allRowsPrefix) && !hashRange.Contains(binary.BigEndian.Uint64(rowKey[len(allRowsPrefix):]))
	}
	err := b.view.pendingRows.replay(func(prefix []byte) error {
		if isChildKey(prefix) {
			b.discard.childRows.deletePrefix(prefix)
		}
		return nil
	}, func(key []byte, pending layout.Row) error {
		if isChildKey(key) {
			b.discard.childRows.setRow(key, pending)
		}
		return nil
	})
	if err != nil {
		return err
	}
	records := b.view.pendingRecords.sortRecords()
	for key := range (&recordSet{sorted: records.Clone()}).listRecords() {
		decoded, err := decodeDataKey(key)
		if err != nil {
			return err
		}
		if hashRange.Contains(decoded.position) {
			records.Delete(key)
		}
	}
	b.view.pendingRows, b.view.hidesStoredRecords = newOverlay(nil), true
	b.view.pendingRows.deletePrefix(allRowsPrefix)
	return nil
}

// writeDiscard must precede the batch's other changes.
func (b *Batch) writeDiscard(batch *pebble.Batch) error {
	if b.discard == nil {
		return nil
	}
	b.memory.cacheUpdate.DropAllRows()
	if _, err := b.shard.store.deleteSegments(batch, b.discard.hashRange, func(segment) bool { return true }); err != nil {
		return err
	}
	return b.writeOverlay(batch, b.discard.childRows)
}
