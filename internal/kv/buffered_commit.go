package kv

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// getBufferGroup returns the position of a row key or record key, which is its group in an engine.WriteBuffer.
func getBufferGroup(key []byte) uint64 {
	if (segment{table: key[0]}).isHourly() {
		return binary.BigEndian.Uint64(key[1+hourBytes:])
	}
	return binary.BigEndian.Uint64(key[1:])
}

// isBufferable reports whether the batch is small, and changes only single keys and the counters of its state.
// Descriptors are never buffered, because the store checks new shards against those in Pebble.
func (b *Batch) isBufferable() bool {
	previous, rows := b.shard.State(), b.view.pendingRows
	if b.state.Shard != previous.Shard || b.state.RequestWatermarkMs != previous.RequestWatermarkMs || b.state.EntryVersion != previous.EntryVersion ||
		b.state.IsCorrupt != previous.IsCorrupt || b.state.PendingReconfiguration != previous.PendingReconfiguration ||
		b.state.Namespaces != previous.Namespaces || b.state.Feeds != previous.Feeds ||
		b.discard != nil || b.compactedPrefixes != nil || b.changesCursor || rows != nil && rows.deletedPrefixes != nil {
		return false
	}
	return b.shard.buffer.IsWorthBuffering(len(b.memory.encoded) + rows.getSizeBytes())
}

func (b *Batch) commitToBuffer() error {
	state := b.state
	return b.shard.buffer.Commit(b.addWritesTo, func(batch *pebble.Batch) error {
		return writeMessage(batch, encodeStateKey(state.Shard.ShardId), state)
	})
}

// addWritesTo is writeTo for a batch that isBufferable.
func (b *Batch) addWritesTo(list *engine.WriteList) {
	for key, pending := range b.view.pendingRows.listRows() {
		b.memory.cacheUpdate.ChangeRow(key, pending)
		list.AddWrite(getBufferGroup(key), key, b.encodeRowHeader(key, pending), pending.Value)
		addExpiryRequest(list, b.fileRowRequest(key, pending))
	}
	b.memory.cacheUpdate.UpdateDeadRanges()
	for key, encoded := range b.view.pendingRecords.listRecords() {
		list.AddWrite(getBufferGroup(key), key, nil, encoded)
		addExpiryRequest(list, b.fileRecordRequest(key, encoded))
	}
	b.fileDeletionRequests(func(key []byte) { addExpiryRequest(list, key) })
}

// addExpiryRequest takes a result of expiryQueue.fileRequest. Nothing looks a request up, so they all share one group.
func addExpiryRequest(list *engine.WriteList, key []byte) {
	if key != nil {
		list.AddWrite(0, key, nil, expiryRequestValue)
	}
}

// drainPartition prepares a Batch's view for a scan of the partition of rowKey.
func (v *view) drainPartition(rowKey []byte) error {
	if v.buffer == nil {
		return nil
	}
	return v.buffer.DrainGroup(getBufferGroup(rowKey))
}

// drainShard prepares a Batch's view for any seek.
func (v *view) drainShard() error {
	if v.buffer == nil {
		return nil
	}
	return v.buffer.Drain()
}

// cacheBufferedRows spares a get of a recent write the drain. It reports whether it has found any such row.
func (r *PendingRead) cacheBufferedRows() (hasFound bool) {
	v := &r.view
	for _, step := range r.steps {
		call := step.call
		if call.Operation.Type != wire.OpGet {
			continue
		}
		target := partition{hash: call.Hash, namespaceID: r.namespaceID, key: call.Operation.PartitionKey}
		v.keyBuffer = target.appendRowKey(v.keyBuffer[:0], call.Operation.SortKey)
		v.bufferedValue, _ = call.Shard.buffer.AppendValue(v.bufferedValue[:0], call.Hash, v.keyBuffer)
		if len(v.bufferedValue) == 0 {
			continue
		}
		// The read from Pebble reports a row that cannot be decoded.
		if buffered, err := layout.DecodeStoredRow(v.keyBuffer, v.bufferedValue); err == nil {
			call.Shard.cache.FillRow(v.keyBuffer, buffered, step.cacheEpoch, &v.cacheBuffers)
			hasFound = true
		}
	}
	return hasFound
}

// drainBuffers must precede the read's iterator. A read of changes has its own.
func (r *PendingRead) drainBuffers() (err error) {
	for index := 0; index < len(r.steps) && err == nil; index++ {
		if call := r.steps[index].call; call.Operation.Type == wire.OpLookup || call.Operation.Type == wire.OpListKeys {
			err = call.Shard.buffer.Drain()
		} else if call.Operation.Type != wire.OpReadChanges {
			err = call.Shard.buffer.DrainGroup(call.Hash)
		}
	}
	return err
}
