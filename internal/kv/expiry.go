package kv

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// maxCheckedFieldKeys bounds the keys that the deletion of one hash header examines. The header of a larger hash stays until
// compactions have dropped the tombstones of its fields.
const maxCheckedFieldKeys = 4096

// FindExpired examines about maxRows rows, or fewer large ones, from cursor on, and returns the keys of those that are
// expired by replicated time, or are dead list elements. A nil cursor is the start of the shard, and next is nil at its end.
// It may miss rows that were written after that start. It is safe to call from any goroutine.
func (sh *Shard) FindExpired(cursor []byte, maxRows int) (keys [][]byte, next []byte, err error) {
	if err := sh.store.engine.Acquire(); err != nil {
		return nil, nil, err
	}
	defer sh.store.engine.Release()
	if cursor == nil {
		if err := sh.buffer.Drain(); err != nil {
			return nil, nil, err
		}
	}
	state := sh.State()
	lower, upper := rowSegment.getBounds(state.Shard.HashRange)
	if bytes.Compare(cursor, lower) > 0 {
		lower = cursor
	}
	if bytes.Compare(lower, upper) >= 0 {
		return nil, nil, nil
	}
	rows, filter := view{db: sh.store.db}, deadRowFilter{reader: sh.store.db, state: state}
	var filterErr error
	var slice background.Slice
	next, err = rows.visitRows(lower, upper, max(maxRows, 1), limitVisitedBytes(func(key []byte, stored layout.Row) {
		slice.YieldIfUsedUp()
		if isDead, err := filter.isDead(key, stored); err != nil {
			filterErr = err
		} else if isDead {
			keys = append(keys, bytes.Clone(key))
		}
	}))
	return keys, next, rows.closeIterator(errors.Join(err, filterErr))
}

// DeleteExpired deletes those of keys, in the order of FindExpired, that are still expired. It must be called
// on the apply goroutine. It changes no result and no checksum, so it needs no replication: the
// deletions are flushed after the state whose time justifies them.
func (sh *Shard) DeleteExpired(keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	if err := sh.buffer.Drain(); err != nil {
		return err
	}
	// A field that stayed in the caches would be live again once its hash's header is gone.
	var update cache.Update
	update.Start(sh.cache)
	err := sh.store.engine.Commit(func(batch *pebble.Batch) error {
		defer update.UpdateDeadRanges()
		rows := view{db: sh.store.db}
		return rows.closeIterator(sh.selectDeadRows(&rows, keys, func(key []byte) error {
			update.ChangeRow(key, layout.Row{})
			return batch.Delete(key, nil)
		}))
	})
	if err == nil {
		update.Finish(&sh.applyBuffers)
	}
	return err
}

// CountReclaimedBytes returns the size of the values that DeleteExpired has deleted. Any goroutine may call it.
func (sh *Shard) CountReclaimedBytes() int64 {
	return sh.reclaimedBytes.Load()
}

func (sh *Shard) selectDeadRows(rows *view, keys [][]byte, deleteRow func(key []byte) error) error {
	state := sh.State()
	lower, upper := rowSegment.getBounds(state.Shard.HashRange)
	filter := deadRowFilter{reader: sh.store.db, state: state}
	for _, key := range keys {
		if bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) >= 0 {
			continue
		}
		stored, err := rows.getRow(key)
		isDead := false
		if err == nil && stored.Version != 0 {
			isDead, err = filter.isDead(key, stored)
		}
		if isDead && isHashHeaderKey(key) {
			isDead, err = isHashHeaderUnused(rows, key, stored.Version, keys)
		}
		if isDead {
			sh.reclaimedBytes.Add(int64(len(stored.Value)))
			err = deleteRow(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isHashHeaderUnused reports whether deletedKeys has every stored field that the expired header at key has ended.
func isHashHeaderUnused(rows *view, key []byte, headerVersion uint64, deletedKeys [][]byte) (bool, error) {
	prefix := getFieldPrefix(key)
	isUnused := true
	visit := limitVisitedBytes(func(fieldKey []byte, stored layout.Row) {
		if _, isDeleted := slices.BinarySearchFunc(deletedKeys, fieldKey, bytes.Compare); stored.Version < headerVersion && !isDeleted {
			isUnused = false
		}
	})
	next, err := rows.visitRows(layout.GetSuccessor(prefix), layout.GetPrefixEnd(prefix), maxCheckedFieldKeys, visit)
	return isUnused && next == nil && err == nil, err
}
