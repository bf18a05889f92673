package cache

import (
	"bytes"
	"errors"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// ErrNotCached means that a scan needs a row that is not cached.
var ErrNotCached = errors.New("the scan needs a row that is not cached")

// A Scan selects the row keys from Lower up to but excluding Upper, in the partition of Prefix.
type Scan struct {
	Prefix, Lower, Upper []byte
	IsReverse            bool
}

// ScanRows returns ErrNotCached or the result of visit, which runs under a lock. The rows are of one moment if the
// partition's epoch is even and the same before and after the call.
func (c *Shard) ScanRows(scan Scan, visit func(Cursor) error) error {
	stripe := c.getStripe(scan.Prefix)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	partition := stripe.findPartitionLocked(scan.Prefix)
	if partition == nil || partition.Upper == nil {
		return ErrNotCached
	}
	coversLower, coversUpper := bytes.Compare(partition.Lower, scan.Lower) <= 0, bytes.Compare(partition.Upper, scan.Upper) >= 0
	if scan.IsReverse && !coversUpper || !scan.IsReverse && !coversLower {
		return ErrNotCached
	}
	partition.markReferenced()
	first, end := partition.searchBound(scan.Lower), partition.searchBound(scan.Upper)
	return visit(Cursor{
		rows: &partition.Rows, order: partition.Rows.order[first:max(first, end)],
		isReverse: scan.IsReverse, isComplete: coversLower && coversUpper,
	})
}

// searchBound is IndexedRows.searchOrder for a row key of the partition, or a bound above all of them.
func (r *Range) searchBound(bound []byte) int {
	sortKey, isInPartition := bytes.CutPrefix(bound, r.Prefix)
	switch {
	case !isInPartition:
		return len(r.Rows.order)
	case len(sortKey) == 0:
		return 0
	}
	return r.Rows.searchOrder(sortKey)
}

// cursorPrefetchDistance is the number of rows by which a Cursor's memory accesses run ahead.
const cursorPrefetchDistance = 8

// A Cursor iterates over the cached rows of a Scan.
type Cursor struct {
	rows *IndexedRows
	// order is the part of IndexedRows.order within the scan's bounds.
	order                         []uint32
	visitedCount, prefetchedCount int
	isReverse                     bool
	// isComplete means that no row within the scan's bounds follows order.
	isComplete bool
}

// getRecord counts index in the cursor's direction.
func (c *Cursor) getRecord(index int) record {
	if c.isReverse {
		index = len(c.order) - 1 - index
	}
	return c.rows.getRecord(c.rows.slots[c.order[index]])
}

// ReadNextRow returns the next row, or an absent one at the end. Sort keys and values stay valid.
func (c *Cursor) ReadNextRow() (sortKey []byte, next layout.Row, err error) {
	for c.visitedCount < len(c.order) {
		for ; c.prefetchedCount < min(c.visitedCount+cursorPrefetchDistance, len(c.order)); c.prefetchedCount++ {
			prefetch(&c.getRecord(c.prefetchedCount)[keyLengthOffset])
		}
		current := c.getRecord(c.visitedCount)
		if c.visitedCount++; !current.decodeRow(&next) {
			return nil, layout.Row{}, ErrNotCached
		}
		if next.Version != 0 {
			return current.getSortKey(), next, nil
		}
	}
	if !c.isComplete {
		err = ErrNotCached
	}
	return nil, layout.Row{}, err
}
