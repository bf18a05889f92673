package kv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoSpaceToCompact means that a compaction of ReclaimSpace did not fit on the disk. Another one may.
var ErrNoSpaceToCompact = errors.New("kv: the compaction does not fit on the disk")

// ReclaimSpace compacts one table into the last level, where the rows that it deletes or overwrites are
// dropped. It prefers the tables that delete the most, after skipping skipCount of them, and reports
// whether it found one. Pebble alone compacts only when a level outgrows its size, which a store that
// takes no more puts never does.
//
// Unless isUrgent is set, the compaction is paced, and only a table that frees more than its own size qualifies.
func (s *Store) ReclaimSpace(ctx context.Context, isUrgent bool, skipCount int) (foundTable bool, err error) {
	if err := s.acquire(); err != nil {
		return false, err
	}
	defer s.release()
	levels, err := s.db.SSTables()
	if err != nil {
		return false, err
	}
	tables := slices.DeleteFunc(slices.Concat(levels[:len(levels)-1]...), func(table pebble.SSTableInfo) bool {
		// A table with only the shards' states would rewrite a whole table of rows for nothing.
		return table.Largest.UserKey[0] < tableRows || !isUrgent && estimateDeletedBytes(table) <= table.Size
	})
	if len(tables) == 0 {
		return false, nil
	}
	slices.SortStableFunc(tables, func(a, b pebble.SSTableInfo) int {
		return cmp.Compare(estimateDeletedBytes(b), estimateDeletedBytes(a))
	})
	// One key selects one table per level, so the space that the compactions need does not grow with the store.
	key := tables[skipCount%len(tables)].Smallest.UserKey
	if isUrgent {
		s.pacer.compactionWaiterCount.Add(1)
		defer s.pacer.compactionWaiterCount.Add(-1)
	}
	if err = s.db.Compact(ctx, key, getSuccessor(key), false); isOutOfResources(err) {
		err = ErrNoSpaceToCompact
	}
	return true, err
}

func estimateDeletedBytes(table pebble.SSTableInfo) uint64 {
	return table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
}

// A compactionSpaceFS fails a compaction before it takes the last of the disk, which the Raft log and the
// flushes need. Pebble deletes the output of a failed compaction, and tries again.
type compactionSpaceFS struct {
	vfs.FS
	minFreeBytes uint64
	// hasOutput means that a compaction has created a table since the last one ended. The first table is
	// always allowed, because a compaction that drops nearly everything needs no more.
	hasOutput atomic.Bool
}

func (fs *compactionSpaceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWriteCategory && fs.hasOutput.Swap(true) {
		if usage, err := fs.GetDiskUsage(fs.PathDir(name)); err == nil && usage.AvailBytes < fs.minFreeBytes {
			return nil, syscall.ENOSPC
		}
	}
	return fs.FS.Create(name, category)
}

func (fs *compactionSpaceFS) Unwrap() vfs.FS { return fs.FS }
