package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A view reads one consistent state of the database through one iterator, together with the
// uncommitted changes of a Batch, if any. It opens the iterator on first use.
type view struct {
	db     pebble.Reader
	cursor storedCursor
	// usesLastLevelFilters spares an absent key the read of a block. Most record checks and many gets find nothing.
	usesLastLevelFilters bool
	// buffer is nil outside a Batch, whose iterator is valid while the buffer's counter equals drainCount. Other
	// views follow a drain of what they read.
	buffer        *engine.WriteBuffer
	drainCount    uint64
	bufferedValue []byte
	// pendingRows and pendingRecords are empty outside a Batch. pendingRows is nil until its first write.
	pendingRows    *overlay
	pendingRecords *recordSet
	// hidesStoredRecords is set once the Batch has discarded them.
	hidesStoredRecords bool
	keyBuffer          []byte
	arena              arena
	cacheBuffers       cache.Buffers
	redis              *redisState
	// auxiliary is nil in a view that resolves no rows.
	auxiliary *auxiliaryReader
	// scanner is nil until the first scan.
	scanner *rowScanner
	// scratch collects rows for the partition cache.
	scratch cache.RowList
}

// selectFilters adapts the view to the size of the store. It changes no result.
func (v *view) selectFilters(source *engine.Engine) {
	v.usesLastLevelFilters = source.UsesLastLevelFilters()
	v.cursor.skipsOtherHashes = source.ExceedsCache()
}

func (v *view) openIterator() (*pebble.Iterator, error) {
	if v.buffer != nil && v.buffer.CountDrains() != v.drainCount {
		v.drainCount = v.buffer.CountDrains()
		if err := v.closeIterator(nil); err != nil {
			return nil, err
		}
	}
	if v.cursor.iterator != nil {
		return v.cursor.iterator, nil
	}
	iterator, err := v.db.NewIter(&pebble.IterOptions{UseL6Filters: v.usesLastLevelFilters, SkipPoint: v.cursor.observeKey})
	v.cursor.iterator = iterator
	return iterator, err
}

// closeIterator returns cause, joined with any error of the iterator.
func (v *view) closeIterator(cause error) error {
	if v.auxiliary != nil {
		cause = v.auxiliary.closeIterator(cause)
	}
	iterator := v.cursor.iterator
	if iterator == nil {
		return cause
	}
	cause = v.cursor.filtered.closeIterator(cause)
	v.cursor.active = nil
	if v.cursor.iterator = nil; v.scanner != nil {
		v.scanner.releaseReferences()
	}
	return errors.Join(cause, iterator.Close())
}

// getCommittedValue returns the value of key, which is valid until the view's next read. It uses the Bloom filters.
func (v *view) getCommittedValue(key []byte) (encoded []byte, found bool, err error) {
	if v.buffer != nil {
		if v.bufferedValue, found = v.buffer.AppendValue(v.bufferedValue[:0], getBufferGroup(key), key); found {
			return v.bufferedValue, len(v.bufferedValue) > 0, nil
		}
	}
	iterator, err := v.openIterator()
	if err != nil {
		return nil, false, err
	}
	// The default comparer treats a whole key as its prefix, so any match is exact.
	if !iterator.SeekPrefixGE(key) {
		return nil, false, iterator.Error()
	}
	encoded, err = iterator.ValueAndErr()
	return encoded, err == nil, err
}

// getRow returns the row of key as it is stored, expired or not. Its value is valid until the view's next read.
func (v *view) getRow(key []byte) (layout.Row, error) {
	if pending, found := v.pendingRows.getRow(key); found {
		return pending, nil
	}
	encoded, found, err := v.getCommittedValue(key)
	if !found {
		return layout.Row{}, err
	}
	return decodeStoredRow(key, encoded)
}

// getEncodedRecord returns the value of a record's key. It is valid until the view's next read.
func (v *view) getEncodedRecord(key []byte) (encoded []byte, found bool, err error) {
	if encoded, found = v.pendingRecords.getRecord(key); found || v.hidesStoredRecords {
		return encoded, found, nil
	}
	return v.getCommittedValue(key)
}

// getRecord returns the request record of key, or nil.
func (v *view) getRecord(key []byte) (*record, error) {
	encoded, found, err := v.getEncodedRecord(key)
	if !found {
		return nil, err
	}
	return v.decodeWithSharedResult(key, encoded)
}

// A rowVisitor returns false to end a traversal after its row.
type rowVisitor func(key []byte, stored layout.Row) bool

// maxVisitedBytes bounds the values that one step of a background traversal loads.
const maxVisitedBytes = 16 << 20

// limitVisitedBytes returns a visitor that calls visit, and stops at maxVisitedBytes.
func limitVisitedBytes(visit func(key []byte, stored layout.Row)) rowVisitor {
	visitedBytes := 0
	return func(key []byte, stored layout.Row) bool {
		visit(key, stored)
		visitedBytes += len(stored.Value)
		return visitedBytes < maxVisitedBytes
	}
}

// visitRows calls visit for the committed rows from lower up to but excluding upper. If it stops early, as it does
// after maxKeyCount keys, tombstones included, it returns the lower bound of the rest.
func (v *view) visitRows(lower, upper []byte, maxKeyCount int, visit rowVisitor) (next []byte, err error) {
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	v.cursor.start(lower, upper, false, maxKeyCount)
	defer v.cursor.stop()
	return visitPositions(v.cursor.readNext, visit)
}

// visitPositions calls visit for each row of a forward cursor. If that pauses or visit stops, it returns the lower bound of the rest.
func visitPositions(readNext func() (cursorPosition, error), visit rowVisitor) (next []byte, err error) {
	for {
		position, err := readNext()
		if err != nil || position.state == cursorExhausted {
			return nil, err
		}
		if position.state == cursorPaused || !visit(position.key, position.row) {
			return layout.GetSuccessor(position.key), nil
		}
	}
}

const (
	// arenaBytesPerValue underestimates the mean value, since unused arena bytes are zeroed in vain.
	arenaBytesPerValue = 256
	// maxArenaBlockBytes is the largest size that Go allocates without taking the heap lock.
	maxArenaBlockBytes = 32 << 10
)

// An arena copies the values of many results into few allocations.
type arena struct {
	// source provides the blocks. It is nil in a Batch.
	source *wire.Arena
	block  []byte
	// expectedValueCount estimates the copies to come, and sizes the next block.
	expectedValueCount int
}

func (a *arena) copyBytes(data []byte) []byte {
	if len(data) > cap(a.block)-len(a.block) {
		a.block = a.source.AllocateResultBytes(max(len(data), min(len(data)+a.expectedValueCount*arenaBytesPerValue, maxArenaBlockBytes)))[:0]
	}
	start := len(a.block)
	a.block = append(a.block, data...)
	return a.block[start:len(a.block):len(a.block)]
}
