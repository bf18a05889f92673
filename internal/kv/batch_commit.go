package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// maxPointDeletions is the largest range that is deleted key by key. Each range tombstone makes
	// Pebble refragment all those in the memtable on the next read, so they must stay rare.
	maxPointDeletions = 256
	// maxPointDeletionBytes bounds the rows that one commit loads for that.
	maxPointDeletionBytes = 16 << 20
)

// Commit makes the batch visible and then publishes its state. It is durable after the next
// Store.Flush. Commit waits during a write stall. The batch cannot be used again.
func (b *Batch) Commit() error {
	b.deleteTakenFragments()
	sh, state := b.shard, b.state
	b.memory.cacheUpdate.Start(sh.cache)
	b.prepareChangeIndex()
	err := b.commitChanges()
	if err == nil {
		b.memory.cacheUpdate.Finish(&sh.applyBuffers)
		sh.state.Store(state)
		sh.changes.wakeWaiters(b.memory.addedChanges)
		b.memory.release()
		sh.expiry.publishRequests()
	}
	b.view.pendingRows.release()
	*b = Batch{}
	if err != nil {
		return fmt.Errorf("commit index=%d of shard_id=%d: %w", state.AppliedIndex, state.Shard.ShardId, err)
	}
	return nil
}

func (b *Batch) commitChanges() error {
	b.shard.commitTimeMs.Store(b.state.TimeMs)
	if err := b.verifyDeadRange(); err != nil {
		return err
	}
	if b.isBufferable() {
		return b.commitToBuffer()
	}
	if err := b.shard.buffer.Drain(); err != nil {
		return err
	}
	if getFormatVersion(b.state) != getFormatVersion(b.shard.State()) {
		if err := b.shard.store.raiseFormatVersion(getFormatVersion(b.state)); err != nil {
			return err
		}
	}
	return b.shard.store.engine.Commit(func(batch *pebble.Batch) error {
		return b.view.closeIterator(b.writeTo(batch))
	})
}

func (b *Batch) writeTo(batch *pebble.Batch) error {
	if err := b.writeDiscard(batch); err != nil {
		return err
	}
	if err := b.writeOverlay(batch, b.view.pendingRows); err != nil {
		return err
	}
	b.memory.cacheUpdate.UpdateDeadRanges()
	if err := b.writeChangeTrim(batch); err != nil {
		return err
	}
	// In key order, the memtable inserts share most of their search path.
	b.view.pendingRecords.sortRecords()
	for key, encoded := range b.view.pendingRecords.listRecords() {
		if err := errors.Join(batch.Set(key, encoded, nil), writeExpiryRequest(batch, b.fileRecordRequest(key, encoded))); err != nil {
			return err
		}
	}
	var err error
	b.fileDeletionRequests(func(key []byte) { err = errors.Join(err, writeExpiryRequest(batch, key)) })
	if err := errors.Join(err, b.writeRecordExpiry(batch)); err != nil {
		return err
	}
	if err := b.writeConvertedDeletion(batch); err != nil {
		return err
	}
	if err := b.writeCompactionRequests(batch); err != nil {
		return err
	}
	if err := b.writeChildStates(batch); err != nil {
		return err
	}
	return writeMessage(batch, encodeStateKey(b.state.Shard.ShardId), b.state)
}

func (b *Batch) writeOverlay(batch *pebble.Batch, changes *overlay) error {
	return changes.replay(
		func(prefix []byte) error { return b.writePrefixDeletion(batch, prefix) },
		func(key []byte, pending layout.Row) error { return b.writeRow(batch, key, pending) })
}

func (b *Batch) writeRow(batch *pebble.Batch, key []byte, pending layout.Row) error {
	b.memory.cacheUpdate.ChangeRow(key, pending)
	return errors.Join(b.writeRowTo(batch, key, pending), writeExpiryRequest(batch, b.fileRowRequest(key, pending)))
}

func (b *Batch) writePrefixDeletion(batch *pebble.Batch, prefix []byte) error {
	if bytes.Equal(prefix, allRowsPrefix) {
		return nil // writeDiscard has deleted this shard's part of them.
	}
	var keys [][]byte
	end := layout.GetPrefixEnd(prefix)
	// The deletion can include a hash's header, without which its expired fields would be live again.
	deleted := scanRange{lower: prefix, upper: end, maxKeyCount: maxPointDeletions}
	// A purge also deletes expired rows, because a compaction drops only what has a tombstone.
	deleted.includesExpiredRows = b.shard.mayHaveHashHeaders(layout.GetNamespaceID(prefix)) || b.purgedHashes[layout.GetPartitionHash(prefix)]
	// Past the limit on bytes, only an empty range needs no range tombstone.
	next, err := b.visitCommittedRows(deleted, func(key []byte, stored layout.Row) bool {
		keys = append(keys, bytes.Clone(key))
		b.pointDeletionBytes += len(key) + len(stored.Value)
		return b.pointDeletionBytes <= maxPointDeletionBytes
	})
	if err != nil {
		return err
	}
	if next != nil {
		b.memory.cacheUpdate.DeletePrefix(prefix)
		return batch.DeleteRange(prefix, end, nil)
	}
	for _, key := range keys {
		if err := b.writeRow(batch, key, layout.Row{}); err != nil {
			return err
		}
	}
	return nil
}

// writeRecordExpiry deletes the hours that the watermark has passed.
func (b *Batch) writeRecordExpiry(batch *pebble.Batch) error {
	watermarkMs := b.state.RequestWatermarkMs
	if watermarkMs == b.shard.State().RequestWatermarkMs {
		return nil
	}
	b.shard.deletionWatermarkMs.Store(watermarkMs)
	// A batch that replays a long log can expire records that it created itself.
	for key := range b.view.pendingRecords.listRecords() {
		if (segment{table: key[0], hour: binary.BigEndian.Uint32(key[1:])}).isExpired(watermarkMs) {
			if err := batch.Delete(key, nil); err != nil {
				return err
			}
		}
	}
	return b.deleteHours(batch, func(current segment) bool { return current.isExpired(watermarkMs) })
}

// deleteHours deletes the leading hours of each table for which isSelected is true, and requests their compaction.
func (b *Batch) deleteHours(batch *pebble.Batch, isSelected func(segment) bool) error {
	deleted, err := b.shard.store.deleteSegments(batch, b.state.Shard.HashRange, isSelected)
	for _, current := range deleted {
		b.compactedPrefixes = append(b.compactedPrefixes, current.appendPrefix(nil))
	}
	return err
}
