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

// deleteSegments adds to batch a range deletion, limited to hashRange, for each selected segment.
func (s *Store) deleteSegments(batch *pebble.Batch, hashRange *wire.HashRange, isSelected func(segment) bool) error {
	segments, err := listSegments(s.db, hashRange)
	if err != nil {
		return err
	}
	for _, current := range segments {
		if !isSelected(current) {
			continue
		}
		lower, upper := current.getBounds(hashRange)
		if err := batch.DeleteRange(lower, upper, nil); err != nil {
			return err
		}
	}
	return nil
}
