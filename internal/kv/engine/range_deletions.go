package engine

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// maxMemTableTombstones bounds the range tombstones of a memtable. After each new one, the next read fragments them all.
const maxMemTableTombstones = 1024

// A deletionMeter decides when range tombstones are worth a flush. A tombstone frees no disk space while it is in the
// memtable, but each flush deepens level 0, whose compaction rewrites the next level. So a tombstone is charged as a
// write of the bytes that it deletes, and the memtable is flushed once those would have filled it
// (journal/bugs/range-deletes-flush-every-second.md).
type deletionMeter struct {
	memTableBytes uint64
	// uncharged has the ranges of committed tombstones. An estimate of their size can read from disk.
	uncharged chan pebble.KeyRange
	// chargedBytes is the cost of the tombstones since the last flush began.
	chargedBytes atomic.Uint64
}

func newDeletionMeter(memTableBytes int64) *deletionMeter {
	return &deletionMeter{memTableBytes: uint64(memTableBytes), uncharged: make(chan pebble.KeyRange, maxMemTableTombstones)}
}

// findRangeDeletions must precede the commit of batch, which takes the content of a large one.
func findRangeDeletions(batch *pebble.Batch) (ranges []pebble.KeyRange, err error) {
	for reader := batch.Reader(); ; {
		kind, start, end, hasNext, err := reader.Next()
		if !hasNext {
			return ranges, err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			ranges = append(ranges, pebble.KeyRange{Start: bytes.Clone(start), End: bytes.Clone(end)})
		}
	}
}

// addRanges follows the commit of their tombstones. It drops those that do not fit, since a full queue causes a flush.
func (m *deletionMeter) addRanges(ranges []pebble.KeyRange) {
	for _, deleted := range ranges {
		select {
		case m.uncharged <- deleted:
		default:
		}
	}
}

// flushDeletions charges the committed tombstones and starts the flushes that they pay for, until the engine closes.
func (e *Engine) flushDeletions() {
	meter := e.deletions
	for {
		select {
		case <-e.closed:
			return
		case deleted := <-meter.uncharged:
			deletedBytes, err := e.EstimateDiskUsage(deleted.Start, deleted.End)
			if meter.chargedBytes.Add(max(deletedBytes, meter.memTableBytes/maxMemTableTombstones)) >= meter.memTableBytes && err == nil {
				meter.chargedBytes.Store(0)
				_, err = e.db.AsyncFlush()
			}
			if err != nil {
				e.health.handleBackgroundError(err)
			}
		}
	}
}
