package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxRangePauses bounds the tombstones that a page passes in one keyRange.
const maxRangePauses = 4

// A keyRange collects the Redis keys or the partitions among the rows of one hash and namespace ID for a keyListing. Its positions
// are the parts of row keys that follow prefix.
type keyRange struct {
	listing *keyListing
	prefix  []byte

	keys                 []listedKey
	sizeBytes, stepCount int
	// pauseCount stands for the tombstones, which are not in stepCount.
	pauseCount int
	// next is the position at which the range has more rows, or nil.
	next []byte
}

type listedKey struct {
	// start is the position that all rows of the key begin with.
	start []byte
	item  *wire.Item
}

func getListedBytes(item *wire.Item) int {
	return resultOverheadBytes + len(item.SortKey)
}

func (r *keyRange) reset(listing *keyListing, hash uint64, namespaceID uint32) {
	*r = keyRange{listing: listing, prefix: binary.BigEndian.AppendUint32(rowSegment.appendPosition(r.prefix[:0], hash), namespaceID), keys: r.keys[:0]}
}

// findKeyStart returns the start of the Redis key or the partition that contains position, or position if there is none.
func (r *keyRange) findKeyStart(position []byte) []byte {
	if len(position) == 0 {
		return position
	}
	decoded, err := decodeDataKey(slices.Concat(r.prefix, position))
	if err != nil {
		return position // A position between two keys need not be a row key.
	}
	if r.listing.partitionQuery != nil {
		return position[:len(position)-len(decoded.suffix)]
	}
	if key, prefixBytes := rediscmd.FindKeyOfRow(decoded.name, decoded.suffix); key != nil {
		return position[:len(position)-len(decoded.suffix)+prefixBytes]
	}
	return position
}

// collectKeys reads from start up to end, or to the end of the range if end is nil.
func (r *keyRange) collectKeys(start, end []byte) error {
	lower, upper := slices.Concat(r.prefix, start), layout.GetPrefixEnd(r.prefix)
	if end != nil {
		upper = slices.Concat(r.prefix, end)
	}
	stepBudget := max(maxListingSteps-r.listing.stepCount, 2*listingSegmentKeys)
	if keyStart := lower[:len(r.prefix)+len(r.findKeyStart(start))]; len(keyStart) < len(lower) {
		// The previous page ended among this key's dead rows. If the rest is dead too, the key can have a new row among those.
		keyEnd := layout.GetPrefixEnd(keyStart)
		if err := r.readRows(lower, keyEnd, stepBudget); err != nil || r.next != nil {
			return err
		}
		if len(r.keys) == 0 {
			if err := r.readRows(keyStart, lower, math.MaxInt); err != nil {
				return err
			}
		}
		lower = keyEnd
	}
	return r.readRows(lower, upper, stepBudget)
}

// readRows reads the first live row of each key, and seeks past the others. It sets next once it has more keys than
// the page can take, its steps have reached stepBudget, or it has maxRangePauses. With stepBudget=math.MaxInt it passes any number of tombstones.
func (r *keyRange) readRows(lower, upper []byte, stepBudget int) error {
	l := r.listing
	for needsSeek := true; bytes.Compare(lower, upper) < 0 && !l.step.call.NeedsLog; {
		if needsSeek {
			l.cursor.startSegment(lower, upper, false)
		}
		position, err := l.cursor.readNext()
		if err != nil || position.state == cursorExhausted || bytes.Compare(position.key, upper) >= 0 {
			return err
		}
		isFull := len(l.page.Items)+len(r.keys) >= l.limit || l.sizeBytes+r.sizeBytes >= maxListingPageBytes
		if position.state == cursorAtRow && (isFull || r.stepCount >= stepBudget) || r.pauseCount >= maxRangePauses && stepBudget != math.MaxInt {
			if next := r.selectNextPosition(lower, position); r.canPauseAt(next) {
				r.next = next
				return nil
			}
		}
		if position.state == cursorAtRow {
			r.stepCount += countListingSteps(position)
		} else {
			r.pauseCount++
		}
		finishedPrefix, err := r.visitRow(position.key, position.row)
		if err != nil {
			return err
		}
		if needsSeek = finishedPrefix != nil || position.state == cursorPaused; finishedPrefix != nil {
			lower = layout.GetPrefixEnd(finishedPrefix)
		} else {
			lower = layout.GetSuccessor(position.key)
		}
		// A string has one row, and so have many partitions. A step is cheaper than a seek.
		mayBeLastRow := len(finishedPrefix) == len(position.key) || finishedPrefix != nil && l.partitionQuery != nil
		if position.state == cursorAtRow && mayBeLastRow && r == &l.rows {
			if position, err = l.cursor.stepToward(lower); err != nil {
				return err
			}
			if position.state == cursorAtRow && bytes.Compare(position.key, lower) < 0 {
				r.stepCount += countListingSteps(position)
			}
		}
	}
	return nil
}

// selectNextPosition returns the start of the key of position, unless the range has already passed that.
func (r *keyRange) selectNextPosition(lower []byte, position cursorPosition) []byte {
	keyStart, passed := r.findKeyStart(position.key[len(r.prefix):]), lower[len(r.prefix):]
	if bytes.Compare(keyStart, passed) < 0 {
		return bytes.Clone(passed)
	}
	return bytes.Clone(keyStart)
}

// canPauseAt is false inside a partition's lists, since the next page of partitions would start at the first of them again.
func (r *keyRange) canPauseAt(position []byte) bool {
	l := r.listing
	return l.partitionQuery == nil || r == &l.rows || len(r.findKeyStart(position)) == len(position)
}

// visitRow gets an absent row for a key at which the cursor has paused. It returns the prefix of the rows that can
// add nothing more, or nil.
func (r *keyRange) visitRow(key []byte, stored layout.Row) ([]byte, error) {
	decoded, err := decodeDataKey(key)
	if err != nil {
		return nil, engine.MarkCorruption(err)
	}
	step, query := r.listing.step, r.listing.partitionQuery
	partitionPrefix := key[:len(key)-len(decoded.suffix)]
	if !bytes.HasPrefix(decoded.name, query.GetPrefix()) {
		return partitionPrefix, nil
	}
	stored = r.listing.auxiliary.resolveRowAt(key, stored)
	redisKey, prefixBytes := rediscmd.FindKeyOfRow(decoded.name, decoded.suffix)
	isList, hasSuffix, isLive := wire.IsListNamespace(decoded.namespaceID), len(decoded.suffix) > prefixBytes, stored.IsLive(step.state.TimeMs)
	keyPrefix := key[:len(key)-len(decoded.suffix)+prefixBytes]
	switch {
	case redisKey == nil && (isList || query == nil) || !isLive && !isList:
		return nil, nil
	case isList && (hasSuffix || !isLive):
		// The header is a list's first row, so this list has no live one.
	case stored.IsExpired(step.call.NowMs):
		step.call.NeedsLog = true
	case query != nil:
		r.addKey(partitionPrefix, decoded.name, "")
		return partitionPrefix, nil
	case isList:
		r.addKey(keyPrefix, redisKey, "list")
	case hasSuffix:
		r.addKey(keyPrefix, redisKey, "hash")
	default:
		r.addKey(keyPrefix, redisKey, "string")
	}
	return keyPrefix, nil
}

func (r *keyRange) addKey(keyPrefix, key []byte, typeName string) {
	item := &wire.Item{SortKey: bytes.Clone(key), Value: []byte(typeName)}
	r.keys = append(r.keys, listedKey{start: bytes.Clone(keyPrefix[len(r.prefix):]), item: item})
	r.sizeBytes += getListedBytes(item)
}
