package engine

import "github.com/cockroachdb/pebble/v2"

// Statistics describes the LSM tree.
type Statistics struct {
	DiskBytes, CompactionDebtBytes uint64
	// MemTableBytes is the capacity of one memtable.
	MemTableBytes       uint64
	Level0SublevelCount int
	// PinnedBytes counts, since Open, the dead keys and values that flushes and compactions kept for a snapshot.
	PinnedBytes uint64
}

// Statistics returns the sample of the most recent flush or compaction. Unlike Pebble's own metrics
// it takes no lock, so it also answers while the disk is stalled.
func (e *Engine) Statistics() Statistics {
	statistics := *e.pressure.statistics.Load()
	statistics.MemTableBytes = uint64(e.pressure.memTableBytes)
	return statistics
}

// ExceedsCache reports whether the tables are larger than Options.CacheBytes, so that reads may wait for the disk.
func (e *Engine) ExceedsCache() bool {
	return e.pressure.statistics.Load().DiskBytes > uint64(e.cacheBytes)
}

func newStatistics(metrics *pebble.Metrics, sublevelCount int64) *Statistics {
	return &Statistics{
		DiskBytes:           metrics.DiskSpaceUsage(),
		CompactionDebtBytes: metrics.Compact.EstimatedDebt,
		Level0SublevelCount: int(sublevelCount),
		PinnedBytes:         metrics.Snapshots.PinnedSize,
	}
}
