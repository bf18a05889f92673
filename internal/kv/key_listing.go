package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A page reads up to maxListingSteps rows of its namespace.
	maxListingSteps = 4096
	// listingSegmentKeys is the mean number of tombstones that the cursor passes between two pauses.
	listingSegmentKeys = 256
	// maxListingPageBytes bounds the keys of one page.
	maxListingPageBytes = 128 << 10
)

// A keyListing builds one page of wire.OpListKeys. The rows of all namespaces are interleaved by hash, and the
// caller chooses the start, so any exact effect of a foreign row on the result would let it find that row's key
// by bisection. Foreign rows and tombstones therefore only spend a skipBudget, and nothing depends on a clock.
// See journal/bugs/late-listing-reveals-hash.md.
type keyListing struct {
	step        readStep
	namespaceID uint32
	cursor      *shardSegments
	auxiliary   *auxiliaryReader
	// partitionQuery is nil in a listing of Redis keys.
	partitionQuery *wire.PartitionQuery
	// lastHash ends the whole listing, and hashRange the page.
	lastHash  uint64
	hashRange *wire.HashRange
	// rows and lists keep their buffers between calls of listHash.
	rows, lists keyRange

	page             *wire.ResultDetail
	limit, sizeBytes int
	// stepCount is for the namespace's rows.
	stepCount   int
	lastOwnHash uint64
	skipped     skipBudget
	// These counts are for the hashes below skipped.checkpoint.
	checkpointItemCount, checkpointStepCount int
}

func (v *view) executeKeyListing(namespaceID uint32, step readStep, budget *responseBudget) error {
	call := step.call
	suffix := call.Operation.Value
	if len(suffix) > 0 && (len(suffix) < layout.NamespaceBytes || binary.BigEndian.Uint32(suffix)&^wire.ListNamespaceBit != namespaceID) {
		setResult(call.Result, wire.NewFailure(wire.CodeInvalidArgument, "position=%.32x is not from a listing of this namespace", suffix))
		return nil
	}
	query := call.Operation.GetOptions().GetPartitionQuery()
	if share := query.GetHashRange(); !share.Contains(call.Hash) {
		setResult(call.Result, wire.NewFailure(wire.CodeInvalidArgument, "position=%x is outside the worker's share %v", call.Hash, share))
		return nil
	}
	if query != nil {
		call.Result.Value = []byte(wire.PartitionListingMark)
	}
	// Nothing interrupts a page, so a request gets one. A batch would delay the shard's writes, so it only commits the time.
	if budget.hasListedKeys || step.batch != nil {
		call.Result.Detail = &wire.ResultDetail{ResumeAfter: slices.Concat(call.Operation.PartitionKey, suffix)}
		return nil
	}
	budget.hasListedKeys = true
	if _, err := v.openIterator(); err != nil {
		return err
	}
	defer v.cursor.stop()
	listing := newKeyListing(v, namespaceID, step)
	err := listing.fillPage(call.Hash, suffix[min(len(suffix), layout.NamespaceBytes):])
	call.Result.Detail, call.Result.Version, call.LastHash = listing.page, uint64(listing.stepCount), step.state.Shard.HashRange.Last
	return err
}

func newKeyListing(v *view, namespaceID uint32, step readStep) *keyListing {
	query, shardRange := step.call.Operation.GetOptions().GetPartitionQuery(), step.state.Shard.HashRange
	lastHash := query.GetHashRange().Last
	hashRange := &wire.HashRange{First: shardRange.First, Last: min(shardRange.Last, lastHash)}
	segments := &shardSegments{storedSegments: storedSegments{&v.cursor}}
	segments.shardLower, segments.shardUpper = rowSegment.getBounds(hashRange)
	return &keyListing{
		partitionQuery: query, lastHash: lastHash, hashRange: hashRange,
		step: step, namespaceID: namespaceID, cursor: segments, auxiliary: v.auxiliary, page: &wire.ResultDetail{},
		limit:   int(min(cmp.Or(step.call.Operation.GetOptions().GetLimit(), wire.DefaultScanLimit), wire.MaxScanLimit)),
		skipped: newSkipBudget(step.call.Hash),
	}
}

func (l *keyListing) isPageFull() bool {
	return len(l.page.Items) >= l.limit || l.sizeBytes >= maxListingPageBytes
}

// fillPage starts at firstHash, at the part of a row key that follows the namespace ID.
func (l *keyListing) fillPage(firstHash uint64, start []byte) error {
	hashRange := l.hashRange
	lower := rowSegment.appendPosition(nil, firstHash)
	_, upper := rowSegment.getBounds(hashRange)
	if len(start) > 0 {
		if err := l.listHash(firstHash, start); err != nil {
			return err
		}
		lower = layout.GetPrefixEnd(lower)
	}
	// foreignPrefix is the hash and namespace of the previous foreign row, which has spent foreignSteps.
	foreignPrefix, foreignSteps := []byte(nil), 0
	for l.page.ResumeAfter == nil && !l.step.call.NeedsLog {
		if lower != nil {
			l.cursor.startSegment(lower, upper, false)
		} else {
			l.cursor.restartKeyCount()
		}
		position, err := l.cursor.readNext()
		if err != nil {
			return err
		}
		hash, isOwn := hashRange.Last, false
		if position.state != cursorExhausted {
			hash, isOwn = layout.GetPartitionHash(position.key), layout.GetNamespaceID(position.key)&^wire.ListNamespaceBit == l.namespaceID
		}
		if l.pauseBefore(hash, isOwn) {
			return nil
		}
		if position.state == cursorExhausted {
			if hash != l.lastHash {
				l.pauseAtHash(hash + 1)
			}
			return nil
		}
		stepCount, prefix := min(countListingSteps(position), maxRowSkipSteps), position.key[:1+layout.PositionBytes+layout.NamespaceBytes]
		if !isOwn {
			// Most partitions have one row, and a step is cheaper than a seek.
			isRepeated := bytes.Equal(prefix, foreignPrefix)
			if isRepeated {
				stepCount = min(stepCount, maxRowSkipSteps-foreignSteps)
			}
			if lower = nil; isRepeated || position.state == cursorPaused {
				lower = layout.GetPrefixEnd(prefix)
			}
			l.skipped.addSteps(stepCount)
			foreignPrefix, foreignSteps = append(foreignPrefix[:0], prefix...), stepCount
			continue
		}
		if position.state == cursorPaused {
			l.skipped.addSteps(stepCount)
		}
		// Whatever foreign rows precede position, the namespace has no earlier row with this hash.
		l.cursor.retainPosition(position.key[:1+layout.PositionBytes], position)
		lower = layout.GetPrefixEnd(position.key[:1+layout.PositionBytes])
		if err := l.listHash(hash, nil); err != nil {
			return err
		}
	}
	return nil
}

func countListingSteps(position cursorPosition) int {
	if position.state == cursorPaused {
		return listingSegmentKeys
	}
	return 1 + len(position.row.Value)/valueBytesPerStep
}

// pauseBefore reports whether it has ended the page at or below hash. The next position is a checkpoint, or derives
// from a key of the namespace: a full page ends at the next hash that a Redis cursor can hold.
func (l *keyListing) pauseBefore(hash uint64, isOwn bool) bool {
	isFull, last := l.isPageFull() || l.stepCount >= maxListingSteps, hash
	if isFull {
		last = min(hash, l.lastOwnHash|math.MaxUint64>>wire.ListingCursorBits)
	}
	previousCheckpoint := l.skipped.checkpoint
	isWithinBudget := l.skipped.advanceTo(last)
	if l.skipped.checkpoint != previousCheckpoint {
		l.checkpointItemCount, l.checkpointStepCount = len(l.page.Items), l.stepCount
	}
	switch {
	case !isWithinBudget:
		// A key above the checkpoint would show how far the budget has reached.
		l.page.Items, l.stepCount = l.page.Items[:l.checkpointItemCount], l.checkpointStepCount
		l.pauseAtHash(l.skipped.checkpoint)
	case last < hash:
		l.pauseAtHash(last + 1)
	case isFull && isOwn:
		l.pauseAtHash(hash)
	}
	return l.page.ResumeAfter != nil
}

func (l *keyListing) pauseAtHash(hash uint64) {
	l.page.ResumeAfter = binary.BigEndian.AppendUint64(nil, hash)
}

// listHash adds the namespace's keys that have hash, from start on. Lists and the other rows are two ranges with
// the same order. Both advance together, because a key moves between them when a write changes its type.
func (l *keyListing) listHash(hash uint64, start []byte) error {
	l.lastOwnHash = hash
	rows, lists := &l.rows, &l.lists
	rows.reset(l, hash, l.namespaceID)
	lists.reset(l, hash, l.namespaceID|wire.ListNamespaceBit)
	if err := rows.collectKeys(start, nil); err != nil {
		return err
	}
	if err := lists.collectKeys(rows.findKeyStart(start), rows.findKeyStart(rows.next)); err != nil {
		return err
	}
	l.stepCount += rows.stepCount + lists.stepCount
	l.skipped.addSteps((rows.pauseCount + lists.pauseCount) * listingSegmentKeys)
	rows.keys = append(rows.keys, lists.keys...)
	next, keys := rows.next, rows.keys
	if lists.next != nil {
		next = lists.next
	}
	slices.SortStableFunc(keys, func(left, right listedKey) int { return bytes.Compare(left.start, right.start) })
	for index, key := range keys {
		if next != nil && bytes.Compare(key.start, next) >= 0 {
			break
		}
		if l.partitionQuery != nil && index > 0 && bytes.Equal(key.start, keys[index-1].start) {
			continue // The partition has both rows and lists.
		}
		if l.isPageFull() && !bytes.Equal(key.start, keys[index-1].start) {
			next = key.start
			break
		}
		l.page.Items = append(l.page.Items, key.item)
		l.sizeBytes += getListedBytes(key.item)
	}
	if next != nil {
		l.page.ResumeAfter = slices.Concat(rows.prefix[1:], next)
	}
	return nil
}
