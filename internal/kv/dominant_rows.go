package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// DominantRows describes the rows within the wire.GetShardKeyRange of one partition.
type DominantRows struct {
	NamespaceID  uint32
	PartitionKey []byte
	// SizeBytes is an estimate for the whole range.
	SizeBytes uint64
}

// FindDominantRows returns the range that has over half of the size of the rows in hashRange, or the zero value. Such a
// range contains the median row. It is safe to call from any goroutine.
func (s *Store) FindDominantRows(hashRange *wire.HashRange) (DominantRows, error) {
	if err := s.engine.Acquire(); err != nil {
		return DominantRows{}, err
	}
	defer s.engine.Release()
	totalBytes, err := s.engine.EstimateDiskUsage(rowSegment.getBounds(hashRange))
	low, high := hashRange.First, hashRange.Last
	for err == nil && low < high {
		middle := low + (high-low)/2
		var lowerBytes uint64
		lowerBytes, err = s.engine.EstimateDiskUsage(rowSegment.getBounds(&wire.HashRange{First: hashRange.First, Last: middle}))
		if 2*lowerBytes > totalBytes {
			high = middle
		} else {
			low = middle + 1
		}
	}
	if err != nil {
		return DominantRows{}, err
	}
	key, err := s.findFirstRowKey(&wire.HashRange{First: low, Last: hashRange.Last})
	if err != nil || key == nil {
		return DominantRows{}, err
	}
	median, err := decodeDataKey(key)
	if err != nil {
		return DominantRows{}, engine.MarkCorruption(err)
	}
	sizeBytes, err := s.engine.EstimateDiskUsage(rowSegment.getBounds(wire.GetShardKeyRange(median.position)))
	if err != nil || 2*sizeBytes <= totalBytes {
		return DominantRows{}, err
	}
	return DominantRows{NamespaceID: median.namespaceID &^ wire.ListNamespaceBit, PartitionKey: median.name, SizeBytes: sizeBytes}, nil
}

// findFirstRowKey returns nil if Pebble has no row in hashRange.
func (s *Store) findFirstRowKey(hashRange *wire.HashRange) (key []byte, err error) {
	lower, upper := rowSegment.getBounds(hashRange)
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	if iterator.First() {
		key = bytes.Clone(iterator.Key())
	}
	return key, errors.Join(iterator.Error(), iterator.Close())
}
