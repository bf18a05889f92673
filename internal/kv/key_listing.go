package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxListingSteps bounds the rows and tombstones that one page passes.
	maxListingSteps = 4096
	// listingSegmentKeys is how many of them the cursor passes between two checks of that bound.
	listingSegmentKeys = 256
	// maxListingPageBytes bounds the keys of one page.
	maxListingPageBytes = 128 << 10
)

// A keyListing builds one page of wire.OpListKeys. The rows of all namespaces are interleaved by hash.
type keyListing struct {
	view        *view
	step        readStep
	namespaceID uint32
	cursor      segmentCursor
	upper       []byte

	page             *wire.ResultDetail
	limit, sizeBytes int
	stepCount        int
	// lastHash is that of the last key that was passed.
	lastHash uint64
	// finishedPrefix, unless empty, is the prefix of the rows that can add nothing to the page.
	finishedPrefix []byte
}

func (v *view) executeKeyListing(namespaceID uint32, step readStep, budget *responseBudget) error {
	if err := v.drainShard(); err != nil {
		return err
	}
	if _, err := v.openIterator(); err != nil {
		return err
	}
	defer v.cursor.stop()
	call, hashRange := step.call, step.state.Shard.HashRange
	listing := keyListing{
		view: v, step: step, namespaceID: namespaceID, cursor: &storedSegments{&v.cursor}, page: &wire.ResultDetail{}, lastHash: call.Hash,
		limit: int(min(cmp.Or(call.Operation.GetOptions().GetLimit(), wire.DefaultScanLimit), wire.MaxScanLimit)),
	}
	if v.pendingRows != nil {
		listing.cursor = &mergedCursor{stored: listing.cursor, pending: v.pendingRows}
	}
	_, listing.upper = rowSegment.getBounds(hashRange)
	listing.seekCursor(append(rowSegment.appendPosition(nil, call.Hash), call.Operation.Value...))
	err := listing.fillPage()
	if listing.page.ResumeAfter == nil && hashRange.Last != math.MaxUint64 {
		listing.page.ResumeAfter = binary.BigEndian.AppendUint64(nil, hashRange.Last+1)
	}
	call.Result.Detail, call.Result.Version, call.LastHash = listing.page, uint64(listing.stepCount), hashRange.Last
	budget.remainingBytes -= listing.stepCount * skippedKeyBytes
	return err
}

func (l *keyListing) seekCursor(lower []byte) {
	l.view.cursor.remainingKeyCount = listingSegmentKeys + 1
	l.cursor.startSegment(lower, l.upper, false)
}

func (l *keyListing) isPageFull() bool {
	return len(l.page.Items) == l.limit || l.sizeBytes >= maxListingPageBytes || l.stepCount >= maxListingSteps
}

// fillPage reads at most two live rows of each key, and seeks past the others.
func (l *keyListing) fillPage() error {
	for segmentStart := 0; !l.step.call.NeedsLog; {
		position, err := l.cursor.readNext()
		if err != nil || position.state == cursorExhausted {
			return err
		}
		isFinished := len(l.finishedPrefix) > 0 && bytes.HasPrefix(position.key, l.finishedPrefix)
		if !isFinished {
			if l.isPageFull() && l.pauseBefore(position.key) {
				return nil
			}
			if err := l.visitRow(position.key, position.row); err != nil {
				return err
			}
		}
		if l.stepCount += 1 + len(position.row.Value)/valueBytesPerStep; position.state == cursorPaused {
			l.stepCount = max(l.stepCount, segmentStart+listingSegmentKeys)
		}
		switch {
		case isFinished:
			l.seekCursor(layout.GetPrefixEnd(l.finishedPrefix))
		case position.state == cursorPaused:
			l.seekCursor(layout.GetSuccessor(position.key))
		default:
			continue
		}
		segmentStart = l.stepCount
	}
	return nil
}

func (l *keyListing) isOwnRow(key []byte) bool {
	return layout.GetNamespaceID(key)&^wire.ListNamespaceBit == l.namespaceID
}

// pauseBefore sets a position after the passed keys and at most key, and reports whether there is one that
// reveals no key of another namespace. It prefers the hash with the fewest significant bits.
func (l *keyListing) pauseBefore(key []byte) bool {
	if hash := layout.GetPartitionHash(key); hash != l.lastHash {
		lowBitCount := bits.Len64(hash^l.lastHash) - 1
		l.page.ResumeAfter = binary.BigEndian.AppendUint64(nil, hash>>lowBitCount<<lowBitCount)
	} else if l.isOwnRow(key) {
		l.page.ResumeAfter = bytes.Clone(key[1:])
	}
	return l.page.ResumeAfter != nil
}

// visitRow gets an absent row for a key at which the cursor has paused.
func (l *keyListing) visitRow(key []byte, stored layout.Row) error {
	decoded, err := decodeDataKey(key)
	if err != nil {
		return engine.MarkCorruption(err)
	}
	if l.lastHash = decoded.position; !l.isOwnRow(key) {
		l.finishedPrefix = append(l.finishedPrefix[:0], key[:1+layout.PositionBytes+layout.NamespaceBytes]...)
		return nil
	}
	redisKey, prefixBytes := rediscmd.FindKeyOfRow(decoded.name, decoded.suffix)
	isList, hasSuffix, isLive := wire.IsListNamespace(decoded.namespaceID), len(decoded.suffix) > prefixBytes, stored.IsLive(l.step.state.TimeMs)
	switch {
	case redisKey == nil || !isLive && !isList:
		return nil
	case isList && (hasSuffix || !isLive):
		// The header is a list's first row, so this list has no live one.
	case stored.IsExpired(l.step.call.NowMs):
		l.step.call.NeedsLog = true
	case isList:
		l.addKey(redisKey, "list")
	case hasSuffix:
		l.addKey(redisKey, "hash")
	default:
		l.addKey(redisKey, "string")
	}
	l.finishedPrefix = append(l.finishedPrefix[:0], key[:len(key)-len(decoded.suffix)+prefixBytes]...)
	return nil
}

func (l *keyListing) addKey(key []byte, typeName string) {
	l.page.Items = append(l.page.Items, &wire.Item{SortKey: bytes.Clone(key), Value: []byte(typeName)})
	l.sizeBytes += resultOverheadBytes + len(key)
}
