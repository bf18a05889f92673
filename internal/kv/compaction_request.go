package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// writeCompactionRequests makes the next Store.CompactDeletedData compact b.compactedPrefixes, also after a restart. A request is
// local to the store. Its key is unique, so that completing one never removes a later one.
func (b *Batch) writeCompactionRequests(batch *pebble.Batch) error {
	for _, prefix := range b.compactedPrefixes {
		key := binary.BigEndian.AppendUint64(append([]byte{tableCompactions}, prefix...), b.state.Shard.ShardId)
		if err := batch.Set(binary.BigEndian.AppendUint64(key, b.state.AppliedIndex), prefix, nil); err != nil {
			return err
		}
	}
	return nil
}

// CompactDeletedData compacts the key ranges of expired request records and of purged partitions. A deletion only hides their
// bytes, and a store with few writes would keep them on disk indefinitely.
func (s *Store) CompactDeletedData(ctx context.Context) error {
	if err := s.engine.Acquire(); err != nil {
		return err
	}
	defer s.engine.Release()
	keys, prefixes, err := s.listCompactionRequests()
	if err != nil || len(keys) == 0 {
		return err
	}
	for _, prefix := range slices.CompactFunc(prefixes, bytes.Equal) {
		// The end of the range is inclusive, and no data key is a bare prefix.
		if err := s.db.Compact(ctx, prefix, layout.GetPrefixEnd(prefix), true); err != nil {
			return err
		}
	}
	return s.engine.Commit(func(batch *pebble.Batch) (err error) {
		for _, key := range keys {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return err
	})
}

// listCompactionRequests returns the keys of the requests, and each one's key prefix, in order.
func (s *Store) listCompactionRequests() (keys, prefixes [][]byte, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tableCompactions}, UpperBound: []byte{tableCompactions + 1}})
	if err != nil {
		return nil, nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keys, prefixes = append(keys, bytes.Clone(iterator.Key())), append(prefixes, bytes.Clone(iterator.Value()))
	}
	return keys, prefixes, iterator.Close()
}
