package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// The time limit of a page is random in this range, so that where it expires says less than the page's duration does.
	minListingTime = 25 * time.Millisecond
	maxListingTime = 75 * time.Millisecond
	// shortListingDivisor divides that limit for a page that would delay other requests.
	shortListingDivisor = 25
	// A page reads up to maxListingSteps rows of its namespace. After its time limit it has a random budget in this
	// range for the other namespaces.
	minListingSteps = 2048
	maxListingSteps = 4096
	// listingCellBits is the number of high bits of a foreign hash that can affect a page.
	listingCellBits = 20
	// maxCellBudgets bounds the work in one cell. Only keys that were chosen for their hashes reach it.
	maxCellBudgets = 8
	// listingSegmentKeys is the mean number of tombstones that the cursor passes between two pauses.
	listingSegmentKeys = 256
	// maxListingPageBytes bounds the keys of one page.
	maxListingPageBytes = 128 << 10
)

// A keyListing builds one page of wire.OpListKeys. The rows of all namespaces are interleaved by hash, and the
// caller chooses the start, so any exact effect of a foreign row on the result would let it find that row's key
// by bisection. Until the deadline, foreign rows and all tombstones therefore count for nothing, and the
// page is a function of the namespace's own rows. After it, the page ends at the next own key, or within foreignBudget.
// See journal/bug-listing-position-reveals-hash.md.
type keyListing struct {
	step        readStep
	namespaceID uint32
	cursor      segmentCursor

	page             *wire.ResultDetail
	limit, sizeBytes int
	// stepCount is for the namespace's rows.
	stepCount   int
	lastOwnHash uint64
	deadline    time.Time
	// isLastOwnHashLate is set if lastOwnHash was finished after the deadline.
	isLastOwnHashLate bool
	// foreign is nil until the deadline.
	foreign *foreignBudget
}

// A foreignBudget counts the steps in other namespaces.
type foreignBudget struct {
	stepCount, stepBudget int
	// cellStepCount is for the cell of lastHash. It is dropped if the page has started inside that cell.
	cellStepCount int
	isCellPartial bool
	// middleHash is the one that spent half of stepBudget.
	lastHash, middleHash uint64
}

// advanceTo must precede the steps at hash.
func (b *foreignBudget) advanceTo(hash uint64) {
	isCellEnd, isCrowded := (hash^b.lastHash)>>(64-listingCellBits) != 0, b.cellStepCount >= maxCellBudgets*b.stepBudget
	if isCellEnd && !b.isCellPartial || isCrowded {
		if b.stepCount += b.cellStepCount; b.middleHash == 0 && b.stepCount >= b.stepBudget/2 {
			b.middleHash = b.lastHash
		}
	}
	if b.lastHash = hash; isCellEnd || isCrowded {
		b.cellStepCount, b.isCellPartial = 0, false
	}
}

func (b *foreignBudget) isSpent() bool {
	return b != nil && b.stepCount >= b.stepBudget
}

func drawListingTime() time.Duration {
	return minListingTime + rand.N(maxListingTime-minListingTime)
}

func drawListingBudget() int {
	const spread = (maxListingSteps - minListingSteps) / 2
	return maxListingSteps - rand.IntN(spread) - rand.IntN(spread)
}

func (v *view) executeKeyListing(namespaceID uint32, step readStep, budget *responseBudget) error {
	call := step.call
	suffix := call.Operation.Value
	if len(suffix) > 0 && (len(suffix) < layout.NamespaceBytes || binary.BigEndian.Uint32(suffix)&^wire.ListNamespaceBit != namespaceID) {
		setResult(call.Result, wire.NewFailure(wire.CodeInvalidArgument, "position=%.32x is not from a listing of this namespace", suffix))
		return nil
	}
	if err := v.drainShard(); err != nil {
		return err
	}
	if budget.listingDeadline.IsZero() {
		budget.listingDeadline = time.Now().Add(cmp.Or(call.listingTimeLimit, drawListingTime()))
	} else if time.Now().After(budget.listingDeadline) {
		call.Result.Detail = &wire.ResultDetail{ResumeAfter: slices.Concat(call.Operation.PartitionKey, suffix)}
		return nil
	}
	// Nothing interrupts a page, so only one at a time has the whole limit, and none that holds up a shard's writes.
	if slot := &call.Shard.store.longListingMutex; v.buffer == nil && slot.TryLock() {
		defer slot.Unlock()
	} else if shortDeadline := time.Now().Add(drawListingTime() / shortListingDivisor); shortDeadline.Before(budget.listingDeadline) {
		budget.listingDeadline = shortDeadline
	}
	if _, err := v.openIterator(); err != nil {
		return err
	}
	defer v.cursor.stop()
	segments := &shardSegments{storedSegments: storedSegments{&v.cursor}}
	segments.shardLower, segments.shardUpper = rowSegment.getBounds(step.state.Shard.HashRange)
	listing := keyListing{
		step: step, namespaceID: namespaceID, cursor: segments, page: &wire.ResultDetail{},
		limit:    int(min(cmp.Or(call.Operation.GetOptions().GetLimit(), wire.DefaultScanLimit), wire.MaxScanLimit)),
		deadline: budget.listingDeadline,
	}
	if v.pendingRows != nil {
		listing.cursor = &mergedCursor{stored: listing.cursor, pending: v.pendingRows}
	}
	err := listing.fillPage(call.Hash, suffix[min(len(suffix), layout.NamespaceBytes):])
	call.Result.Detail, call.Result.Version, call.LastHash = listing.page, uint64(listing.stepCount), step.state.Shard.HashRange.Last
	budget.remainingBytes -= maxListingSteps * skippedKeyBytes
	return err
}

func (l *keyListing) isBudgetSpent() bool {
	return l.stepCount >= maxListingSteps || l.isLastOwnHashLate
}

func (l *keyListing) isLate() bool {
	return time.Now().After(l.deadline)
}

func (l *keyListing) isPageFull() bool {
	return len(l.page.Items) >= l.limit || l.sizeBytes >= maxListingPageBytes
}

// shardSegments seeks within fixed bounds, because new ones make Pebble load its blocks again, and a block can have a
// value of 4 MiB. A segment can pass its upper bound. Its length is geometrically distributed, so whether the cursor
// pauses at a tombstone is independent of where the segment has started, which can be at a foreign row.
type shardSegments struct {
	storedSegments
	shardLower, shardUpper []byte
}

func (s *shardSegments) startSegment(lower, _ []byte, _ bool) {
	s.start(s.shardLower, s.shardUpper, false, 1+int(rand.ExpFloat64()*listingSegmentKeys))
	s.lower = lower
}

// fillPage starts at firstHash, at the part of a row key that follows the namespace ID.
func (l *keyListing) fillPage(firstHash uint64, start []byte) error {
	hashRange := l.step.state.Shard.HashRange
	lower := rowSegment.appendPosition(nil, firstHash)
	_, upper := rowSegment.getBounds(hashRange)
	if len(start) > 0 {
		if err := l.listHash(firstHash, start); err != nil {
			return err
		}
		lower = layout.GetPrefixEnd(lower)
	}
	for l.page.ResumeAfter == nil && !l.step.call.NeedsLog {
		l.cursor.startSegment(lower, upper, false)
		position, err := l.cursor.readNext()
		if err != nil {
			return err
		}
		if position.state == cursorExhausted {
			if isPaused := (l.isPageFull() || l.isBudgetSpent()) && l.pauseAfterOwnHash(hashRange.Last); !isPaused && hashRange.Last != math.MaxUint64 {
				l.pauseAtHash(hashRange.Last + 1)
			}
			return nil
		}
		hash, isOwn := layout.GetPartitionHash(position.key), layout.GetNamespaceID(position.key)&^wire.ListNamespaceBit == l.namespaceID
		if l.foreign == nil && l.isLate() {
			l.foreign = &foreignBudget{stepBudget: drawListingBudget(), lastHash: hash, isCellPartial: true}
		}
		if l.foreign != nil && !isOwn {
			l.foreign.advanceTo(hash)
			// One foreign partition is a small part of the budget, whatever its size.
			l.foreign.cellStepCount += min(countListingSteps(position), listingSegmentKeys)
		}
		if l.pauseBefore(hash, isOwn) {
			return nil
		}
		if !isOwn {
			lower = layout.GetPrefixEnd(position.key[:1+layout.PositionBytes+layout.NamespaceBytes])
			continue
		}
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

// pauseBefore reports whether it has ended the page at or below hash. The next position derives from a key of the
// namespace, or else has the fewest significant bits among the hashes that spent the second half of the foreign budget.
func (l *keyListing) pauseBefore(hash uint64, isOwn bool) bool {
	switch {
	case l.isPageFull() || l.isBudgetSpent():
		if !l.pauseAfterOwnHash(hash) && isOwn {
			l.pauseAtHash(hash)
		}
	case l.foreign.isSpent() && hash > l.foreign.middleHash:
		lowBitCount := bits.Len64(hash^l.foreign.middleHash) - 1
		l.pauseAtHash(hash >> lowBitCount << lowBitCount)
	}
	return l.page.ResumeAfter != nil
}

// pauseAfterOwnHash ends the page at the first hash above lastOwnHash that a Redis cursor can hold, unless that is above maxHash.
func (l *keyListing) pauseAfterOwnHash(maxHash uint64) bool {
	last := l.lastOwnHash | math.MaxUint64>>wire.ListingCursorBits
	if last < maxHash {
		l.pauseAtHash(last + 1)
	}
	return last < maxHash
}

func (l *keyListing) pauseAtHash(hash uint64) {
	l.page.ResumeAfter = binary.BigEndian.AppendUint64(nil, hash)
}

// listHash adds the namespace's keys that have hash, from start on. Lists and the other rows are two ranges with
// the same order. Both advance together, because a key moves between them when a write changes its type.
func (l *keyListing) listHash(hash uint64, start []byte) error {
	l.lastOwnHash = hash
	rows := keyRange{listing: l, prefix: binary.BigEndian.AppendUint32(rowSegment.appendPosition(nil, hash), l.namespaceID)}
	lists := keyRange{listing: l, prefix: binary.BigEndian.AppendUint32(rowSegment.appendPosition(nil, hash), l.namespaceID|wire.ListNamespaceBit)}
	if err := rows.collectKeys(start, nil); err != nil {
		return err
	}
	if err := lists.collectKeys(rows.findKeyStart(start), rows.findKeyStart(rows.next)); err != nil {
		return err
	}
	l.stepCount += rows.stepCount + lists.stepCount
	l.isLastOwnHashLate = l.isLate()
	next, keys := rows.next, slices.Concat(rows.keys, lists.keys)
	if lists.next != nil {
		next = lists.next
	}
	slices.SortStableFunc(keys, func(left, right listedKey) int { return bytes.Compare(left.start, right.start) })
	for index, key := range keys {
		if next != nil && bytes.Compare(key.start, next) >= 0 {
			break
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
