package kv

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// readsValue reports whether an operation that readsRow depends on more of the row's value than its length.
func readsValue(operation *wire.Operation) bool {
	return operation.Type != wire.OpPut && operation.Type != wire.OpDelete && operation.Type != wire.OpCheck
}

// getPreviousRow is getRow for a write that readsRow. The row may lack its value, unless the write readsValue.
func (b *Batch) getPreviousRow(key []byte, operation *wire.Operation) (previous layout.Row, valueBytes int, err error) {
	if _, isPending := b.view.pendingRows.getRow(key); !isPending {
		sh := b.shard
		// A load from the disk is left to a Prefetch.
		cached, status := sh.cache.GetRowMetadata(key, !sh.store.engine.ExceedsCache())
		if status == cache.MetadataWorthLoading {
			if err := b.view.loadRowMetadata(sh, key, sh.cache.GetEpoch(layout.GetPartitionHash(key))); err != nil {
				return previous, 0, err
			}
			cached, status = sh.cache.GetRowMetadata(key, false)
		}
		if status == cache.MetadataFound && (!cached.IsValueOmitted || !readsValue(operation)) {
			return b.view.auxiliary.resolveRowAt(key, cached.Row), cached.ValueBytes, nil
		}
	}
	previous, err = b.getRow(key)
	return previous, len(previous.Value), err
}

// loadRowMetadata caches the partition of rowKey without its values. The view has the shard's buffer, and epoch is that of
// the key's stripe from before the view's iterator was opened.
func (v *view) loadRowMetadata(sh *Shard, rowKey []byte, epoch uint64) error {
	if err := v.drainPartition(rowKey); err != nil {
		return err
	}
	prefix, _ := layout.SplitRowKey(rowKey)
	loaded, err := v.loadPartition(bytes.Clone(prefix), cache.MetadataLoadGetCount, v.scratch.ResetForMetadata())
	if err == nil {
		sh.cache.FillPartition(loaded, epoch)
	}
	return err
}
