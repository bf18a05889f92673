package cache

import (
	"bytes"
	"errors"
	"slices"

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
	bucket, slot := c.partitions.lockSlot(c.getStripe(scan.Prefix).generation.Load(), scan.Prefix)
	defer bucket.mutex.Unlock()
	if slot == nil || slot.Upper == nil {
		return ErrNotCached
	}
	coversLower, coversUpper := bytes.Compare(slot.Lower, scan.Lower) <= 0, bytes.Compare(slot.Upper, scan.Upper) >= 0
	if scan.IsReverse && !coversUpper || !scan.IsReverse && !coversLower {
		return ErrNotCached
	}
	slot.isReferenced = true
	first, end := slot.countRowsBefore(scan.Lower), slot.countRowsBefore(scan.Upper)
	return visit(Cursor{
		rows: &slot.Rows, entries: slot.Rows.entries[first:max(first, end)],
		isReverse: scan.IsReverse, isComplete: coversLower && coversUpper,
	})
}

// countRowsBefore accepts a row key of the partition, or a bound above all of them.
func (s *partitionSlot) countRowsBefore(bound []byte) int {
	sortKey, isInPartition := bytes.CutPrefix(bound, s.Prefix)
	if !isInPartition {
		return s.Rows.Len()
	}
	index, _ := s.Rows.findEntry(sortKey)
	return index
}

// A Cursor iterates over the cached rows of a Scan.
type Cursor struct {
	rows      *SortedRows
	entries   []partitionEntry
	isReverse bool
	// isComplete means that no row within the scan's bounds follows entries.
	isComplete bool
}

// Advance returns the next row, or an absent one at the end. Sort keys and values stay valid.
func (c *Cursor) Advance() (sortKey []byte, next layout.Row, err error) {
	var entry *partitionEntry
	switch last := len(c.entries) - 1; {
	case last < 0 && c.isComplete:
		return nil, layout.Row{}, nil
	case last < 0:
		return nil, layout.Row{}, ErrNotCached
	case c.isReverse:
		entry, c.entries = &c.entries[last], c.entries[:last]
	default:
		entry, c.entries = &c.entries[0], c.entries[1:]
	}
	if entry.valueLength == omittedValue {
		return nil, layout.Row{}, ErrNotCached
	}
	return slices.Clip(c.rows.getSortKey(entry)), c.rows.decodeEntry(entry), nil
}
