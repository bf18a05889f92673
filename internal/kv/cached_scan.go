package kv

import (
	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// The first page of a scan leaves the rows that it passed in the partition cache, up to these limits.
// Later pages do not, because a traversal reads each of them once. Neither does a scan with a start or end key.
const (
	maxRecordedRows  = 256
	maxRecordedBytes = 256 << 10
	// recordedGrowthFactor bounds the writes that maintain a range before a scan must record it again.
	recordedGrowthFactor = 4
)

// executeCachedScan reports whether the partition cache has answered the call.
func (v *view) executeCachedScan(namespaceID uint32, step *readStep, budget *responseBudget) bool {
	call := step.call
	step.cacheEpoch = call.Shard.cache.GetEpoch(call.Hash)
	if step.cacheEpoch%2 == 1 || checkOwnership(step.state, call.Hash) != nil || budget.isCacheExhausted {
		return false
	}
	page := newScanPage(partition{hash: call.Hash, namespaceID: namespaceID, key: call.Operation.PartitionKey}, call.Operation)
	call.resetResult()
	defer page.releaseBuffer()
	v.startRead(step, sourceCache)
	err := page.fillFromCache(*step, v)
	isHit := err == nil && call.Shard.cache.GetEpoch(call.Hash) == step.cacheEpoch
	costBytes := (page.itemCount + page.skippedRowCount) * resultOverheadBytes
	if isHit {
		costBytes = resultOverheadBytes + page.measureMemory() + page.skippedRowCount*skippedKeyBytes + page.skippedBytes
	}
	// Hits never use up the budget, so the first call is served even if it is a miss.
	if costBytes >= budget.remainingBytes {
		budget.isCacheExhausted = true
		return false
	}
	budget.remainingBytes -= costBytes
	if isHit {
		page.setResult(call, &v.arena)
		budget.hasServedRead = true
		refuseIfRestoreStarted(*step)
	}
	return isHit
}

// fillFromCache returns cache.ErrNotCached unless it has completed the page.
func (p *scanPage) fillFromCache(step readStep, v *view) error {
	p.isFromCache = true
	return v.auxiliary.scanCachedRows(p.Scan, func(cursor cache.Cursor) error {
		return p.fill(func() (position cursorPosition, err error) {
			if position.key, position.row, err = cursor.ReadNextRow(); position.row.Version == 0 {
				position.state = cursorExhausted
			}
			position.row = v.auxiliary.resolveRow(p.Prefix, position.key, position.row)
			return position, err
		}, step, &v.arena)
	})
}

// A scanRecorder collects the rows that a scan passes.
type scanRecorder struct {
	// rows is nil if the scan is not recorded, or has passed a limit.
	rows        *cache.RowList
	isExhausted bool
}

// advanceScanner records the next row as it is stored, and returns it resolved. The position's key is a sort key.
func (r *scanRecorder) advanceScanner(scanner *rowScanner, partitionPrefix []byte) (cursorPosition, error) {
	position, err := scanner.readNextStored()
	if err == nil && position.state != cursorExhausted {
		position.key = position.key[len(partitionPrefix):]
	}
	r.observePosition(position)
	position.row = scanner.auxiliary.resolveRow(partitionPrefix, position.key, position.row)
	return position, err
}

func (r *scanRecorder) observePosition(position cursorPosition) {
	switch {
	case r.rows == nil:
	case position.state == cursorExhausted:
		r.isExhausted = true
	case position.state == cursorPaused || len(position.row.Value) > cache.MaxValueBytes ||
		r.rows.Len() >= maxRecordedRows || r.rows.GetSizeBytes() > maxRecordedBytes:
		r.rows = nil
	default:
		r.rows.AppendRow(position.key, position.row)
	}
}

// buildRange returns the recorded rows, with the part of keys that the scan has passed.
func (r *scanRecorder) buildRange(target partition, keys cache.Scan, limit int) *cache.Range {
	passed := &cache.Range{Prefix: keys.Prefix, Lower: keys.Lower, Upper: keys.Upper}
	if !r.isExhausted {
		if lastKey := target.encodeRowKey(r.rows.GetLastSortKey()); keys.IsReverse {
			passed.Lower = lastKey
		} else {
			passed.Upper = layout.GetSuccessor(lastKey)
		}
	}
	if keys.IsReverse {
		r.rows.Reverse()
	}
	passed.Rows = r.rows.BuildIndex()
	passed.IsComplete = r.isExhausted && len(keys.Lower) == len(keys.Prefix)
	passed.MaxRowCount = min(recordedGrowthFactor*max(r.rows.Len(), limit), cache.MaxLoadedRows)
	return passed
}
