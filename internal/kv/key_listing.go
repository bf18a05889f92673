package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxListingSteps is the largest budget of rows and tombstones for one page.
	maxListingSteps = 4096
	// listingSegmentKeys is how many of them the cursor passes between two checks of the budget.
	listingSegmentKeys = 256
	// maxListingPageBytes bounds the keys of one page.
	maxListingPageBytes = 128 << 10
)

// A keyListing builds one page of wire.OpListKeys. The rows of all namespaces are interleaved by hash, and the
// caller chooses the start, so any exact effect of a foreign row on the result would let it find that row's key
// by bisection. Foreign rows therefore only spend a random budget. See journal/bug-listing-reveals-foreign-keys.md.
type keyListing struct {
	view        *view
	step        readStep
	namespaceID uint32
	cursor      segmentCursor

	page             *wire.ResultDetail
	limit, sizeBytes int
	// stepCount includes foreign rows. ownStepCount does not, and ownRowCount also leaves out tombstones.
	stepCount, stepBudget, ownStepCount, ownRowCount int
	// lastOwnHash is the last hash with rows of the namespace, and middleHash the one that spent half of stepBudget.
	lastOwnHash, middleHash uint64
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
	if _, err := v.openIterator(); err != nil {
		return err
	}
	defer v.cursor.stop()
	listing := keyListing{
		view: v, step: step, namespaceID: namespaceID, cursor: &storedSegments{&v.cursor}, page: &wire.ResultDetail{},
		limit:      int(min(cmp.Or(call.Operation.GetOptions().GetLimit(), wire.DefaultScanLimit), wire.MaxScanLimit)),
		stepBudget: maxListingSteps - rand.IntN(maxListingSteps/4) - rand.IntN(maxListingSteps/4),
	}
	if v.pendingRows != nil {
		listing.cursor = &mergedCursor{stored: listing.cursor, pending: v.pendingRows}
	}
	err := listing.fillPage(call.Hash, suffix[min(len(suffix), layout.NamespaceBytes):])
	call.Result.Detail, call.Result.Version, call.LastHash = listing.page, uint64(listing.ownRowCount), step.state.Shard.HashRange.Last
	if listing.isBudgetSpent() {
		call.Result.Version = uint64(max(maxListingSteps, listing.ownStepCount))
	}
	budget.remainingBytes -= maxListingSteps * skippedKeyBytes
	return err
}

func (l *keyListing) isBudgetSpent() bool {
	return l.stepCount >= l.stepBudget
}

func (l *keyListing) isPageFull() bool {
	return len(l.page.Items) >= l.limit || l.sizeBytes >= maxListingPageBytes
}

// seekCursor starts a segment of at most listingSegmentKeys keys.
func (l *keyListing) seekCursor(lower, upper []byte) {
	l.view.cursor.remainingKeyCount = listingSegmentKeys + 1
	l.cursor.startSegment(lower, upper, false)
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
		l.seekCursor(lower, upper)
		position, err := l.cursor.readNext()
		if err != nil {
			return err
		}
		if position.state == cursorExhausted {
			if isPaused := l.isPageFull() && l.pauseAfterOwnHash(hashRange.Last); !isPaused && hashRange.Last != math.MaxUint64 {
				l.pauseAtHash(hashRange.Last + 1)
			}
			return nil
		}
		hash, isOwn := layout.GetPartitionHash(position.key), layout.GetNamespaceID(position.key)&^wire.ListNamespaceBit == l.namespaceID
		if l.pauseBefore(hash, isOwn) {
			return nil
		}
		// One foreign partition is a small part of the budget, whatever its size.
		l.addSteps(hash, min(countListingSteps(position), listingSegmentKeys))
		if isOwn {
			lower = layout.GetPrefixEnd(position.key[:1+layout.PositionBytes])
			if err := l.listHash(hash, nil); err != nil {
				return err
			}
		} else {
			lower = layout.GetPrefixEnd(position.key[:1+layout.PositionBytes+layout.NamespaceBytes])
		}
	}
	return nil
}

func (l *keyListing) addSteps(hash uint64, stepCount int) {
	if l.stepCount += stepCount; l.middleHash == 0 && l.stepCount >= l.stepBudget/2 {
		l.middleHash = hash
	}
}

func countListingSteps(position cursorPosition) int {
	if position.state == cursorPaused {
		return listingSegmentKeys
	}
	return 1 + len(position.row.Value)/valueBytesPerStep
}

// pauseBefore reports whether it has ended the page at or below hash. The next position derives from a key of the
// namespace, or else has the fewest significant bits among the hashes that spent the second half of the budget.
func (l *keyListing) pauseBefore(hash uint64, isOwn bool) bool {
	switch {
	case !l.isPageFull() && !l.isBudgetSpent():
	case l.isPageFull() || l.lastOwnHash >= l.middleHash:
		if !l.pauseAfterOwnHash(hash) && isOwn {
			l.pauseAtHash(hash)
		}
	case hash > l.middleHash:
		lowBitCount := bits.Len64(hash^l.middleHash) - 1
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
	l.addSteps(hash, rows.stepCount+lists.stepCount)
	l.ownStepCount += rows.stepCount + lists.stepCount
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
