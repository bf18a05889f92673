package kv

import (
	"bytes"
	"errors"
	"slices"
)

// The first page of a scan leaves the rows that it passed in the partition cache, up to these limits.
// Later pages do not, because a traversal reads each of them once.
const (
	maxRecordedRows  = 256
	maxRecordedBytes = 256 << 10
	// recordedGrowthFactor bounds the writes that maintain a range before a scan must record it again.
	recordedGrowthFactor = 4
)

var errNotCached = errors.New("the scan needs a row that is not cached")

// executeCachedScan reports whether the partition cache has answered the call. The rows are of one moment
// if the stripe's epoch is even and the same before and after them.
func (v *view) executeCachedScan(namespaceID uint32, step *readStep, budget *responseBudget) bool {
	call := step.call
	stripe := call.Shard.cache.getStripeByHash(call.Hash)
	step.cacheEpoch = stripe.epoch.Load()
	if step.cacheEpoch%2 == 1 || checkOwnership(step.state, call.Hash) != nil || budget.isCacheExhausted {
		return false
	}
	page := newScanPage(partition{hash: call.Hash, namespaceID: namespaceID, key: call.Operation.PartitionKey}, call.Operation)
	call.resetResult()
	err := call.Shard.cache.partitions.fillPage(stripe.generation.Load(), &page, *step, &v.arena)
	isHit := err == nil && stripe.epoch.Load() == step.cacheEpoch
	costBytes := (len(page.detail.Items) + page.skippedRowCount) * resultOverheadBytes
	if isHit {
		costBytes = resultOverheadBytes + page.detail.SizeVT() + page.skippedRowCount*skippedKeyBytes + page.skippedBytes
	}
	// Hits never use up the budget, so the first call is served even if it is a miss.
	if costBytes >= budget.remainingBytes {
		budget.isCacheExhausted = true
		return false
	}
	budget.remainingBytes -= costBytes
	if isHit {
		call.Result.Detail, budget.hasServedRead = page.detail, true
		refuseIfRestoreStarted(*step)
	}
	return isHit
}

// fillPage returns errNotCached unless it has completed page.
func (c *partitionCache) fillPage(generation uint64, page *scanPage, step readStep, values *arena) error {
	bucket, slot := c.lockSlot(generation, page.prefix)
	defer bucket.mutex.Unlock()
	if slot == nil || slot.upper == nil {
		return errNotCached
	}
	coversLower, coversUpper := bytes.Compare(slot.lower, page.lower) <= 0, bytes.Compare(slot.upper, page.upper) >= 0
	if page.isReverse && !coversUpper || !page.isReverse && !coversLower {
		return errNotCached
	}
	slot.isReferenced, page.isFromCache = true, true
	first, end := slot.countRowsBefore(page.lower), slot.countRowsBefore(page.upper)
	cursor := cachedCursor{
		rows: &slot.rows, entries: slot.rows.entries[first:max(first, end)],
		isReverse: page.isReverse, isComplete: coversLower && coversUpper,
	}
	return page.fill(cursor.advance, step, values)
}

// countRowsBefore accepts a row key of the partition, or a bound above all of them.
func (s *partitionSlot) countRowsBefore(bound []byte) int {
	sortKey, isInPartition := bytes.CutPrefix(bound, s.prefix)
	if !isInPartition {
		return len(s.rows.entries)
	}
	index, _ := s.rows.findEntry(sortKey)
	return index
}

// A cachedCursor iterates over entries. The keys of its positions are sort keys.
type cachedCursor struct {
	rows      *cachedPartition
	entries   []partitionEntry
	isReverse bool
	// isComplete means that no row within the scan's bounds follows entries.
	isComplete bool
}

func (c *cachedCursor) advance() (cursorPosition, error) {
	var entry *partitionEntry
	switch last := len(c.entries) - 1; {
	case last < 0 && c.isComplete:
		return cursorPosition{state: cursorExhausted}, nil
	case last < 0:
		return cursorPosition{}, errNotCached
	case c.isReverse:
		entry, c.entries = &c.entries[last], c.entries[:last]
	default:
		entry, c.entries = &c.entries[0], c.entries[1:]
	}
	if entry.valueLength == omittedValue {
		return cursorPosition{}, errNotCached
	}
	return cursorPosition{state: cursorAtRow, key: slices.Clip(c.rows.getSortKey(entry)), row: c.rows.decodeEntry(entry)}, nil
}

// A scanRecorder collects the rows that a scan passes.
type scanRecorder struct {
	// rows is nil if the scan is not recorded, or has passed a limit.
	rows        *cachedPartition
	isExhausted bool
}

// observePosition takes a position whose key is a sort key.
func (r *scanRecorder) observePosition(position cursorPosition) {
	switch {
	case r.rows == nil:
	case position.state == cursorExhausted:
		r.isExhausted = true
	case position.state == cursorPaused || len(position.row.value) > maxCachedValueBytes ||
		len(r.rows.entries) >= maxRecordedRows || len(r.rows.sortKeys)+len(r.rows.values) > maxRecordedBytes:
		r.rows = nil
	default:
		r.rows.appendRow(position.key, position.row)
	}
}

// buildSlot returns the recorded rows, with the part of the page's bounds that the scan has passed.
func (r *scanRecorder) buildSlot(target partition, page *scanPage) *partitionSlot {
	slot := &partitionSlot{prefix: page.prefix, lower: page.lower, upper: page.upper, rows: r.rows.copyCompactly(0, 0)}
	entries := slot.rows.entries
	if !r.isExhausted {
		if lastKey := target.encodeRowKey(slot.rows.getSortKey(&entries[len(entries)-1])); page.isReverse {
			slot.lower = lastKey
		} else {
			slot.upper = getSuccessor(lastKey)
		}
	}
	if page.isReverse {
		slices.Reverse(entries)
	}
	slot.isComplete = r.isExhausted && len(page.lower) == len(page.prefix)
	slot.maxRowCount = min(recordedGrowthFactor*max(len(entries), page.limit), maxLoadedRows)
	return slot
}
