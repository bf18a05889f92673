package kv

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

func (v *view) executeLookup(target partition, step readStep) error {
	result, err := v.lookUpOutcome(target, step)
	if err == nil {
		setResult(step.call.Result, result)
	}
	return err
}

func (v *view) lookUpOutcome(target partition, step readStep) (*wire.Result, error) {
	operation, shardRange := step.call.Operation, step.state.Shard.HashRange
	id := parseRequestID(operation.RequestId)
	searchRange := operation.GetOptions().GetHashRange()
	isSearch := searchRange != nil && len(target.key) == 0
	if isSearch {
		if failure := checkOwnership(step.state, searchRange.Last); failure != nil {
			return failure, nil
		}
	}
	// The watermark is loaded after the iterator opens, so it covers every deletion that it can see.
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	if failure := checkExpiry(id, max(step.state.RequestWatermarkMs, step.call.Shard.deletionWatermarkMs.Load())); failure != nil {
		return failure, nil
	}
	if isSearch {
		search := recordSearch{id: id, namespaceID: target.namespaceID, searchRange: searchRange, shardRange: shardRange}
		if err := search.run(v); err != nil {
			return nil, err
		}
		switch len(search.matches) {
		case 0:
			return newOutcomeResult(nil), nil
		case 1:
			target = search.matches[0]
		default:
			return wire.NewFailure(wire.CodeInvalidArgument, "request_id=%q matches several partitions; set partition_key", id.raw), nil
		}
	}
	stored, err := v.getRecord(id.appendRecordKey(nil, target, shardRange))
	return newOutcomeResult(stored), err
}

// checkExpiry returns nil unless the record of id may have been deleted.
func checkExpiry(id requestID, watermarkMs uint64) *wire.Result {
	if id.Kind == wire.RequestIDOpaque || id.TimeMs >= watermarkMs {
		return nil
	}
	return wire.NewFailure(wire.CodeRequestIDExpired, "request_id=%q was created at %s, and outcomes before %s are no longer kept",
		id.raw, formatTime(id.TimeMs), formatTime(watermarkMs))
}

// A recordSearch finds the partitions in searchRange that have a record of id. It stops at two.
type recordSearch struct {
	id          requestID
	namespaceID uint32
	searchRange *wire.HashRange
	shardRange  *wire.HashRange
	matches     []partition
}

func (s *recordSearch) run(v *view) error {
	for key := range v.pendingRecords.listRecords() {
		if err := s.considerKey(key); err != nil {
			return err
		}
	}
	first, last := s.searchRange.First, s.searchRange.Last
	if s.id.Kind == wire.RequestIDNative {
		first, last = max(first, s.id.Hash), min(last, s.id.Hash)
	}
	if first > last || v.hidesStoredRecords {
		return nil
	}
	first = s.id.getPosition(first, s.shardRange)
	iterator := v.cursor.iterator
	iterator.SetBounds(s.id.getSegment().getBounds(&wire.HashRange{First: first, Last: last}))
	defer iterator.SetBounds(nil, nil)
	return s.searchPositions(iterator, first, last)
}

// searchPositions seeks at most once per non-empty bucket, and once for a native ID.
func (s *recordSearch) searchPositions(iterator *pebble.Iterator, position, last uint64) error {
	var prefix []byte
	for {
		prefix = s.id.appendRecordPrefix(prefix[:0], position, s.namespaceID)
		isValid := iterator.SeekGE(prefix)
		for ; isValid && len(s.matches) < 2 && bytes.HasPrefix(iterator.Key(), prefix); isValid = iterator.Next() {
			if err := s.considerKey(iterator.Key()); err != nil {
				return err
			}
		}
		if !isValid || len(s.matches) >= 2 || position|bucketMask >= last {
			return iterator.Error()
		}
		next, err := decodeDataKey(iterator.Key())
		if err != nil {
			return markCorruption(err)
		}
		position = max(next.position, (position|bucketMask)+1)
	}
}

func (s *recordSearch) considerKey(key []byte) error {
	decoded, err := decodeDataKey(key)
	if err != nil {
		return markCorruption(err)
	}
	hash := wire.PartitionHash(decoded.suffix)
	if decoded.namespaceID == s.namespaceID && bytes.Equal(decoded.name, s.id.raw) && s.searchRange.Contains(hash) {
		s.matches = append(s.matches, partition{hash: hash, namespaceID: s.namespaceID, key: bytes.Clone(decoded.suffix)})
	}
	return nil
}
