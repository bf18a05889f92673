package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// An auxiliarySource is where an auxiliaryReader finds committed rows that are of the same moment as the view's.
type auxiliarySource uint8

const (
	// sourceLatest is for a Batch, with which no commit is concurrent.
	sourceLatest auxiliarySource = iota
	// sourceIterator is the cache within the read's epoch, and otherwise a clone of the view's iterator.
	sourceIterator
	sourceCache
	// sourceNone is for a scan of the partition cache, which holds the lock that a lookup would need.
	sourceNone
)

// An auxiliaryReader looks up auxiliary rows for a view. It moves neither the view's iterator nor its buffers, so it can be
// used in the middle of a scan.
type auxiliaryReader struct {
	view   *view
	shard  *Shard
	source auxiliarySource
	epoch  uint64
	// hasCacheMiss voids the results since startRead. Only sourceCache and sourceNone set it.
	hasCacheMiss bool
	// err voids all results, and view.closeIterator returns it.
	err error

	// committed is the row at committedKey, unless that is empty.
	committedKey []byte
	committed    layout.Row

	// In a Batch, iterator is valid while the counter of the shard's write buffer equals drainCount.
	iterator         *pebble.Iterator
	drainCount       uint64
	headerKey, value []byte
	buffers          cache.Buffers
}

// mayHaveHashHeaders must follow the read of the rows that it is asked about.
func (sh *Shard) mayHaveHashHeaders(namespaceID uint32) bool {
	return sh.hashHeaderNamespaces.Load()&getNamespaceBit(namespaceID) != 0
}

// startRead must precede each read outside a Batch.
func (v *view) startRead(step *readStep, source auxiliarySource) {
	if v.auxiliary == nil {
		v.auxiliary = &auxiliaryReader{}
	}
	v.auxiliary.start(v, step.call.Shard, source, step.cacheEpoch)
}

func (r *auxiliaryReader) start(v *view, shard *Shard, source auxiliarySource, epoch uint64) {
	r.view = v
	r.shard = shard
	r.source = source
	r.epoch = epoch
	r.hasCacheMiss = false
	r.committedKey = r.committedKey[:0]
}

// releaseReferences must precede the reader's return to a pool.
func (r *auxiliaryReader) releaseReferences() {
	r.view = nil
	r.shard = nil
	r.committed = layout.Row{}
}

// resolveRow returns a stored row of a partition with its effective version and expiry time.
func (r *auxiliaryReader) resolveRow(partitionPrefix, sortKey []byte, stored layout.Row) layout.Row {
	if stored.Version == 0 || !r.shard.mayHaveHashHeaders(layout.GetNamespaceID(partitionPrefix)) {
		return stored
	}
	if header, isField, _ := r.findHashHeader(partitionPrefix, sortKey); isField {
		return header.resolveField(stored)
	}
	return stored
}

// resolveRowAt is resolveRow for a whole row key.
func (r *auxiliaryReader) resolveRowAt(rowKey []byte, stored layout.Row) layout.Row {
	if stored.Version == 0 || !r.shard.mayHaveHashHeaders(layout.GetNamespaceID(rowKey)) {
		return stored
	}
	partitionPrefix, sortKey := layout.SplitRowKey(rowKey)
	return r.resolveRow(partitionPrefix, sortKey, stored)
}

// findFinalExpiry returns the expiry time by which a dead range may include a stored row, or 0 if it may not. Dead ranges are
// shared with readers that do not see a pending header.
func (r *auxiliaryReader) findFinalExpiry(rowKey []byte, stored layout.Row) uint64 {
	if stored.Version == 0 || !r.shard.mayHaveHashHeaders(layout.GetNamespaceID(rowKey)) {
		return stored.ExpiresAtMs
	}
	switch header, isField, isPending := r.findHashHeader(layout.SplitRowKey(rowKey)); {
	case !isField:
		return stored.ExpiresAtMs
	case isPending || r.err != nil:
		return 0
	default:
		return header.resolveField(stored).ExpiresAtMs
	}
}

func (r *auxiliaryReader) findHashHeader(partitionPrefix, sortKey []byte) (header hashHeader, isField, isPending bool) {
	if r.headerKey, isField = appendHashHeaderKey(r.headerKey[:0], partitionPrefix, sortKey); !isField {
		return hashHeader{}, false, false
	}
	row, isPending := r.getRow(r.headerKey)
	return hashHeader(row), true, isPending
}

// scanCachedRows is cache.Shard.ScanRows for a visit that resolves rows. It knows only the header of the scan's first key.
func (r *auxiliaryReader) scanCachedRows(keys cache.Scan, visit func(cache.Cursor) error) error {
	if r.shard.mayHaveHashHeaders(layout.GetNamespaceID(keys.Prefix)) {
		r.findHashHeader(keys.Prefix, layout.GetSuccessor(keys.Lower[len(keys.Prefix):]))
	}
	r.source = sourceNone
	err := r.shard.cache.ScanRows(keys, visit)
	if r.source = sourceCache; r.hasCacheMiss {
		return cache.ErrNotCached
	}
	return err
}

// getRow returns the row at key, expired or not. Its value is valid until the next call.
func (r *auxiliaryReader) getRow(key []byte) (row layout.Row, isPending bool) {
	if pending, found := r.view.pendingRows.getRow(key); found {
		return pending, true
	}
	if !bytes.Equal(key, r.committedKey) {
		r.committed = r.loadCommittedRow(key)
		r.committedKey = append(r.committedKey[:0], key...)
	}
	return r.committed, false
}

func (r *auxiliaryReader) loadCommittedRow(key []byte) layout.Row {
	if r.source == sourceNone {
		r.hasCacheMiss = true
		return layout.Row{}
	}
	stored, epoch, found := r.shard.cache.GetRow(key, &r.buffers)
	if r.source == sourceLatest {
		r.epoch = epoch
	}
	if found && epoch == r.epoch {
		return stored
	}
	var err error
	switch r.source {
	case sourceLatest:
		found, err = r.readLatestValue(key)
	case sourceIterator:
		found, err = r.readIteratorValue(key)
	default:
		r.hasCacheMiss = true
		return layout.Row{}
	}
	if stored = (layout.Row{}); found {
		stored, err = decodeStoredRow(key, r.value)
	}
	if err != nil {
		r.err = err
		return layout.Row{}
	}
	r.shard.cache.FillRow(key, stored, r.epoch, &r.buffers)
	return stored
}

func (r *auxiliaryReader) readLatestValue(key []byte) (found bool, err error) {
	if r.value, found = r.shard.buffer.AppendValue(r.value[:0], getBufferGroup(key), key); found {
		return len(r.value) > 0, nil
	}
	if drainCount := r.shard.buffer.CountDrains(); r.iterator == nil || drainCount != r.drainCount {
		if err := r.closeIterator(nil); err != nil {
			return false, err
		}
		r.drainCount = drainCount
		if r.iterator, err = r.view.db.NewIter(r.newIteratorOptions()); err != nil {
			return false, err
		}
	}
	return r.seekValue(key)
}

// newIteratorOptions can spare an absent row the read of a block, which pebble.DB.Get does not in the last level.
func (r *auxiliaryReader) newIteratorOptions() *pebble.IterOptions {
	return &pebble.IterOptions{UseL6Filters: r.view.usesLastLevelFilters}
}

func (r *auxiliaryReader) readIteratorValue(key []byte) (found bool, err error) {
	if r.iterator == nil {
		if r.iterator, err = r.view.cursor.iterator.Clone(pebble.CloneOptions{IterOptions: r.newIteratorOptions()}); err != nil {
			return false, err
		}
	}
	return r.seekValue(key)
}

func (r *auxiliaryReader) seekValue(key []byte) (found bool, err error) {
	if !r.iterator.SeekPrefixGE(key) {
		return false, r.iterator.Error()
	}
	encoded, err := r.iterator.ValueAndErr()
	r.value = append(r.value[:0], encoded...)
	return err == nil, err
}

// closeIterator returns cause, joined with any error of the reader.
func (r *auxiliaryReader) closeIterator(cause error) error {
	if r.err != nil {
		cause = errors.Join(cause, r.err)
		r.err = nil
	}
	if r.iterator != nil {
		cause = errors.Join(cause, r.iterator.Close())
		r.iterator = nil
	}
	return cause
}
