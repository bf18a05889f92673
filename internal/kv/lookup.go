package kv

import (
	"bytes"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// staleStateRetryAfter covers the time between a commit and the publication of its state.
const staleStateRetryAfter = time.Millisecond

func (v *view) executeLookup(target partition, step readStep) error {
	result, err := v.lookUpOutcome(target, step)
	if err == nil {
		setResult(step.call.Result, result)
	}
	return err
}

func (v *view) lookUpOutcome(target partition, step readStep) (*wire.Result, error) {
	operation, shard := step.call.Operation, step.call.Shard
	id := parseRequestID(operation.RequestId, step.state)
	searchRange := operation.GetOptions().GetHashRange()
	isSearch := searchRange != nil && len(target.key) == 0
	if isSearch {
		if failure := checkOwnership(step.state, searchRange.Last); failure != nil {
			return failure, nil
		}
	}
	// The shard's atomic fields are loaded after the iterator opens, so they cover every deletion that it can see.
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	if shard.hasDeletedLegacyRecords.Load() && !wire.RuleKeyedRecords.IsActive(step.state.EntryVersion) {
		return wire.NewRefusal(wire.CodeUnavailable, staleStateRetryAfter, "the shard has converted its request records during the lookup"), nil
	}
	reader := recordReader{view: v, state: step.state, watermarkMs: max(step.state.RequestWatermarkMs, shard.deletionWatermarkMs.Load())}
	if failure := checkExpiry(id, reader.watermarkMs); failure != nil {
		return failure, nil
	}
	if isSearch {
		return reader.searchOutcome(id, target.namespaceID, searchRange)
	}
	address := newRecordAddress(nil, id, target, step.state)
	stored, err := reader.findRecord(&address, nil)
	return newOutcomeResult(id, stored), err
}

// checkExpiry returns nil unless the record of id may have been deleted.
func checkExpiry(id requestID, watermarkMs uint64) *wire.Result {
	if id.Kind == wire.RequestIDOpaque || id.TimeMs >= watermarkMs {
		return nil
	}
	return wire.NewFailure(wire.CodeRequestIDExpired, "request_id=%q was created at %s, and outcomes before %s are no longer kept",
		id.raw, formatTime(id.TimeMs), formatTime(watermarkMs))
}

// searchOutcome is a lookup in all partitions of searchRange.
func (r recordReader) searchOutcome(id requestID, namespaceID uint32, searchRange *wire.HashRange) (*wire.Result, error) {
	if id.Kind == wire.RequestIDNative && !wire.HasShardKey(namespaceID) {
		if !searchRange.Contains(id.Hash) {
			return newOutcomeResult(id, nil), nil
		}
		searchRange = &wire.HashRange{First: id.Hash, Last: id.Hash}
	}
	keys, err := r.findKeyedRecordKeys(id, namespaceID, searchRange)
	if err != nil {
		return nil, err
	}
	partitions, err := r.findLegacyPartitions(id, namespaceID, searchRange)
	if err != nil {
		return nil, err
	}
	var address recordAddress
	for _, target := range partitions {
		// A record that has been converted is in both lists.
		address = newRecordAddress(nil, id, target, r.state)
		if !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, address.key) }) {
			keys = append(keys, address.key)
		}
	}
	var stored *record
	switch {
	case len(keys) > 1:
		return wire.NewFailure(wire.CodeInvalidArgument, "request_id=%q matches several partitions; set partition_key", id.raw), nil
	case len(partitions) > 0:
		stored, err = r.findRecord(&address, nil)
		return newOutcomeResult(id, stored), err
	case len(keys) == 0:
		return newOutcomeResult(id, nil), nil
	}
	stored, err = r.getKeyedRecord(keys[0])
	result := newOutcomeResult(id, stored)
	result.Detail.Outcome.RecordName = keys[0][len(keys[0])-recordNameBytes:]
	return result, err
}

// findKeyedRecordKeys returns the keys of the records of id in the buckets of searchRange. It seeks about once
// per non-empty bucket, and stops at two keys.
func (r recordReader) findKeyedRecordKeys(id requestID, namespaceID uint32, searchRange *wire.HashRange) (keys [][]byte, err error) {
	if !wire.RuleKeyedRecords.IsActive(r.state.EntryVersion) {
		return nil, nil
	}
	records := id.getKeyedSegment()
	_, upper := records.getBounds(searchRange)
	var prefix []byte
	for position := getBucketPosition(searchRange.First, r.state.Shard.HashRange); ; {
		prefix = id.appendIDDigest(records.appendNamespace(prefix[:0], position, namespaceID), position)
		key, err := r.seekRecordKey(prefix)
		for ; err == nil && bytes.HasPrefix(key, prefix); key, err = r.seekRecordKey(layout.GetSuccessor(key)) {
			key = bytes.Clone(key)
			stored, err := r.getKeyedRecord(key)
			if stored != nil {
				keys = append(keys, key)
			}
			if err != nil || len(keys) > 1 {
				return keys, err
			}
		}
		if err != nil || key == nil || bytes.Compare(key, upper) >= 0 || position|bucketMask >= searchRange.Last {
			return keys, err
		}
		decoded, err := decodeDataKey(key)
		if err != nil {
			return nil, engine.MarkCorruption(err)
		}
		position = max((position|bucketMask)+1, decoded.position)
	}
}

// findLegacyPartitions returns the partitions in searchRange that have a legacy record of id. It stops at two.
func (r recordReader) findLegacyPartitions(id requestID, namespaceID uint32, searchRange *wire.HashRange) (matches []partition, err error) {
	if !mayHaveLegacyRecord(id, r.state) {
		return nil, nil
	}
	first := id.getLegacyPosition(searchRange.First, r.state.Shard.HashRange)
	search := recordSearch{id: id, namespaceID: namespaceID, first: first, last: searchRange.Last}
	err = search.run(r.view, func(_ []byte, decoded dataKey) bool {
		isKnown := slices.ContainsFunc(matches, func(match partition) bool { return bytes.Equal(match.key, decoded.suffix) })
		if !isKnown && searchRange.Contains(wire.HashKey(decoded.suffix)) {
			matches = append(matches, locateLegacyPartition(namespaceID, bytes.Clone(decoded.suffix)))
		}
		return len(matches) < 2
	})
	return matches, err
}
