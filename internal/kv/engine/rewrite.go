package engine

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// RewriteRanges removes from the tables every key in ranges that was deleted or overwritten before the call. It first waits
// until the snapshots that are open have closed, since they can pin such keys. It may reorder ranges.
func (e *Engine) RewriteRanges(ctx context.Context, ranges []pebble.KeyRange) error {
	if err := e.waitForOpenSnapshots(ctx); err != nil {
		return err
	}
	if err := e.Acquire(); err != nil {
		return err
	}
	defer e.Release()
	ranges, err := e.mergeCloseRanges(ranges)
	if err != nil {
		return err
	}
	for _, keys := range ranges {
		if err := e.db.Compact(ctx, keys.Start, keys.End, true); err != nil {
			return err
		}
		if err := e.rewriteRemainingTables(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

// rewriteRemainingTables compacts the tables that still have a deleted key after a compaction of keys: one that was kept for a
// snapshot, or a tombstone in a table that was moved without a rewrite. Only a marker lets a compaction reach those in the
// last level; see markUnpinnedTables. Level 0 has only later writes.
func (e *Engine) rewriteRemainingTables(ctx context.Context, keys pebble.KeyRange) error {
	levels, err := e.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(keys.Start, keys.End))
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Concat(levels[1:]...), func(table pebble.SSTableInfo) bool {
		return table.Properties.SnapshotPinnedKeys == 0 && table.Properties.NumDeletions == 0
	})
	// The first compaction flushes all markers at once.
	for _, table := range tables {
		if err := e.markTable(table); err != nil {
			return err
		}
	}
	for _, table := range tables {
		if err := e.db.Compact(ctx, table.Smallest.UserKey, append(slices.Clip(table.Smallest.UserKey), 0), false); err != nil {
			return err
		}
	}
	return nil
}

// mergeCloseRanges joins the ranges that have less than a table between them. While writes arrive, each compaction of a range
// rewrites its tables again, even if the previous range had the same ones.
func (e *Engine) mergeCloseRanges(ranges []pebble.KeyRange) (merged []pebble.KeyRange, err error) {
	slices.SortFunc(ranges, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	maxTableBytes := uint64(slices.Max(e.pebbleOptions.TargetFileSizes[:]))
	for _, next := range ranges {
		if len(merged) == 0 {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		var gapBytes uint64
		if bytes.Compare(last.End, next.Start) < 0 {
			if gapBytes, err = e.EstimateDiskUsage(last.End, next.Start); err != nil {
				return nil, err
			}
		}
		if gapBytes > maxTableBytes {
			merged = append(merged, next)
		} else if bytes.Compare(last.End, next.End) < 0 {
			last.End = next.End
		}
	}
	return merged, nil
}
