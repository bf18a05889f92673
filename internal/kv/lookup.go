package kv

import (
	"bytes"
	"slices"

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
	id := parseRequestID(operation.RequestId, step.state)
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
	watermarkMs := max(step.state.RequestWatermarkMs, step.call.Shard.deletionWatermarkMs.Load())
	if failure := checkExpiry(id, watermarkMs); failure != nil {
		return failure, nil
	}
	if isSearch {
		matches, err := v.findPartitions(id, target.namespaceID, searchRange, shardRange)
		if err != nil {
			return nil, err
		}
		switch len(matches) {
		case 0:
			return newOutcomeResult(nil), nil
		case 1:
			target = matches[0]
		default:
			return wire.NewFailure(wire.CodeInvalidArgument, "request_id=%q matches several partitions; set partition_key", id.raw), nil
		}
	}
	stored, err := v.findRecord(id, id.appendRecordKey(nil, target, shardRange), requestDigest{}, watermarkMs)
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

// findPartitions returns the partitions in searchRange that have a record of id. It stops at two.
func (v *view) findPartitions(id requestID, namespaceID uint32, searchRange, shardRange *wire.HashRange) (matches []partition, err error) {
	first, last := searchRange.First, searchRange.Last
	if id.Kind == wire.RequestIDNative {
		first, last = max(first, id.Hash), min(last, id.Hash)
	}
	if first > last {
		return nil, nil
	}
	search := recordSearch{id: id, namespaceID: namespaceID, first: id.getPosition(first, shardRange), last: last}
	err = search.run(v, func(_ []byte, decoded dataKey) bool {
		isKnown := slices.ContainsFunc(matches, func(match partition) bool { return bytes.Equal(match.key, decoded.suffix) })
		if !isKnown && searchRange.Contains(wire.PartitionHash(decoded.suffix)) {
			matches = append(matches, newPartition(namespaceID, bytes.Clone(decoded.suffix)))
		}
		return len(matches) < 2
	})
	return matches, err
}
