package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// A RowSink receives the rows of one snapshot, in key order.
type RowSink interface {
	// AddRows buffers rows until the next Commit.
	AddRows(rows []*wire.BackupRow) error
	// Commit outputs the buffered rows, which are whole partitions.
	Commit() error
	// Close discards the rows that are not committed.
	Close()
}

// VisitRows commits every row that has not expired, once, to one of several concurrent sinks. All rows of a
// partition are from one snapshot, which is at least as recent as the call. names has the namespaces that the sinks
// need, by ID; they can also get rows of others. It fails if one of names is dropped meanwhile.
func (c *Cluster) VisitRows(ctx context.Context, names map[uint32]string, progress *Progress, newSink func() RowSink) error {
	return c.visitSnapshots(ctx, names, func(ctx context.Context, source *snapshot) error {
		return source.copyRows(ctx, newSink(), progress)
	})
}

// visitSnapshots calls copyRows for each of the snapshots that tile the rows of names.
func (c *Cluster) visitSnapshots(ctx context.Context, names map[uint32]string, copyRows func(context.Context, *snapshot) error) error {
	if err := c.checkReadable(); err != nil {
		return err
	}
	readable, _ := c.excludeAbandonedShards([]*wire.HashRange{newFullRange()})
	namespaces := wire.NewNamespaceSet(slices.Collect(maps.Keys(names))...)
	visit := func(ctx context.Context, source *snapshot) error {
		if err := source.checkRestored(namespaces); err != nil {
			return err
		}
		for id, name := range names {
			if source.State.Namespaces.GetDropped().Contains(id) {
				return fmt.Errorf("%w: namespace=%q was dropped after the start of the command", ErrConflict, name)
			}
		}
		return copyRows(ctx, source)
	}
	return c.traverseRanges(ctx, readable, traversal{targetBytes: partBytes, rowsOnly: true, namespaces: namespaces, visit: visit})
}

// copyRows leaves the last partition of each read uncommitted, because the next read may continue it. It closes sink.
func (s *snapshot) copyRows(ctx context.Context, sink RowSink, progress *Progress) error {
	defer sink.Close()
	commitRows := func(rows []*wire.BackupRow, endHash uint64) error {
		if err := sink.AddRows(rows); err != nil {
			return err
		}
		progress.finishRange(&wire.HashRange{First: s.resumeHash, Last: endHash})
		s.resumeHash = endHash
		return sink.Commit()
	}
	for {
		rows, err := s.readLiveRows(ctx, messageBytes)
		if err != nil {
			return err
		}
		if s.isRead {
			return commitRows(rows, s.HashRange.Last)
		}
		if start, hash := findLastPartition(rows); hash > s.resumeHash {
			if err := commitRows(rows[:start], hash); err != nil {
				return err
			}
			rows = rows[start:]
		}
		if err := sink.AddRows(rows); err != nil {
			return err
		}
	}
}

// findLastPartition returns the partition hash of the last row, and the index of the first row with that hash.
// Rows are in hash order, so those also include the partition's lists. Without rows, both results are 0.
func findLastPartition(rows []*wire.BackupRow) (start int, hash uint64) {
	if len(rows) == 0 {
		return 0, 0
	}
	start, hash = len(rows)-1, rows[len(rows)-1].RoutingHash()
	for start > 0 && rows[start-1].RoutingHash() == hash {
		start--
	}
	return start, hash
}
