package engine

import (
	"bytes"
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
// takes no more puts never does. A table whose keys are all below minKey is ignored.
//
// Unless isUrgent is set, the compaction is paced, and only a table that mayFreeSpace qualifies.
func (e *Engine) ReclaimSpace(ctx context.Context, minKey []byte, isUrgent bool, skipCount int) (foundTable bool, err error) {
	if err := e.Acquire(); err != nil {
		return false, err
	}
	defer e.Release()
	defer func() {
		if isOutOfResources(err) {
			err = ErrNoSpaceToCompact
		}
	}()
	if isUrgent {
		if err := e.markUnpinnedTables(); err != nil {
			return false, err
		}
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return false, err
	}
	var tables []pebble.SSTableInfo
	for level, levelTables := range levels[:len(levels)-1] {
		for _, table := range levelTables {
			if bytes.Compare(table.Largest.UserKey, minKey) >= 0 && (isUrgent || mayFreeSpace(level, table)) {
				tables = append(tables, table)
			}
		}
	}
	if len(tables) == 0 {
		return false, nil
	}
	slices.SortStableFunc(tables, func(a, b pebble.SSTableInfo) int {
		return cmp.Compare(estimateDeletedBytes(b), estimateDeletedBytes(a))
	})
	// One key selects one table per level, so the space that the compactions need does not grow with the store.
	key := tables[skipCount%len(tables)].Smallest.UserKey
	if isUrgent {
		e.pacer.compactionWaiterCount.Add(1)
		defer e.pacer.compactionWaiterCount.Add(-1)
	}
	return true, e.db.Compact(ctx, key, append(slices.Clip(key), 0), false)
}

// RecordExpiredBytes notes that a commit has deleted expired keys and values of sizeBytes.
func (e *Engine) RecordExpiredBytes(sizeBytes int) {
	e.expiredSurplusBytes.Add(int64(sizeBytes))
}

// TakeExpiredSurplus reports whether expiry has outpaced the writes by a 16th of the tables since it last did so. Only writes
// start compactions, so that space then needs ReclaimSpace.
func (e *Engine) TakeExpiredSurplus() bool {
	const tableBytesPerSurplusByte = 16
	surplusBytes := e.expiredSurplusBytes.Load()
	return surplusBytes > max(int64(e.Statistics().DiskBytes/tableBytesPerSurplusByte), minMemTableBytes) &&
		e.expiredSurplusBytes.CompareAndSwap(surplusBytes, 0)
}

// markUnpinnedTables gives each table with many keys that were kept for a closed snapshot something to be
// compacted with, because a manual compaction never starts in the last level. The marker deletes a range
// key. The store has none, so it changes no content.
func (e *Engine) markUnpinnedTables() error {
	const maxBytesPerPinnedByte = 10
	unpinnedBytes := e.getUnpinnedBytes()
	if marked := e.markedUnpinnedBytes.Load(); marked != nil && *marked == unpinnedBytes {
		return nil
	}
	levels, err := e.db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		properties := table.Properties
		if (properties.SnapshotPinnedKeySize+properties.SnapshotPinnedValueSize)*maxBytesPerPinnedByte > properties.RawKeySize+properties.RawValueSize {
			if err := e.markTable(table); err != nil {
				return err
			}
		}
	}
	e.markedUnpinnedBytes.Store(&unpinnedBytes)
	return nil
}

func (e *Engine) markTable(table pebble.SSTableInfo) error {
	key := table.Smallest.UserKey
	return e.db.RangeKeyDelete(key, append(slices.Clip(key), 0), pebble.NoSync)
}

// mayFreeSpace reports whether table frees more than its own size. Pebble's estimate omits the rows of level 0, so a table
// of that level also qualifies if it mainly comes from deletes, each of which writes a tombstone and a request record.
func mayFreeSpace(level int, table pebble.SSTableInfo) bool {
	stats := table.TableStats
	return estimateDeletedBytes(table) > table.Size || level == 0 && 3*stats.NumDeletions > stats.NumEntries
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
		if usage, err := fs.GetDiskUsage(fs.PathDir(name)); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < fs.minFreeBytes {
			return nil, syscall.ENOSPC
		}
	}
	return fs.FS.Create(name, category)
}

func (fs *compactionSpaceFS) Unwrap() vfs.FS { return fs.FS }
