package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// listSegments returns, in key order, the segments that have a key in hashRange. It discovers the
// hours on disk, so the result does not depend on the retention that wrote them.
func listSegments(reader pebble.Reader, hashRange *wire.HashRange) (segments []segment, err error) {
	return listLeadingSegments(reader, hashRange, func(segment) bool { return true })
}

// listLeadingSegments is listSegments, but leaves each table at the first segment for which isSelected is false.
func listLeadingSegments(reader pebble.Reader, hashRange *wire.HashRange, isSelected func(segment) bool) (segments []segment, err error) {
	iterator, err := reader.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for next := []byte{tableRows}; iterator.SeekGE(next); {
		key, err := decodeDataKey(iterator.Key())
		if err != nil {
			return nil, engine.MarkCorruption(err)
		}
		if !isSelected(key.segment) {
			next = []byte{key.segment.table + 1}
			continue
		}
		if key.position < hashRange.First {
			next = key.segment.appendPosition(nil, hashRange.First)
			continue
		}
		if key.position <= hashRange.Last {
			segments = append(segments, key.segment)
		}
		next = layout.GetPrefixEnd(key.segment.appendPrefix(nil))
	}
	return segments, nil
}

// deleteSegments adds to batch a range deletion, limited to hashRange, for each result of listLeadingSegments, and returns those.
func (s *Store) deleteSegments(batch *pebble.Batch, hashRange *wire.HashRange, isSelected func(segment) bool) ([]segment, error) {
	segments, err := listLeadingSegments(s.db, hashRange, isSelected)
	for _, current := range segments {
		lower, upper := current.getBounds(hashRange)
		err = errors.Join(err, batch.DeleteRange(lower, upper, nil))
	}
	return segments, err
}
