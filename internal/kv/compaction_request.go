package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// purgeCycleHours is the period in which the compactions of purged rows pass over all hashes. Removing one row rewrites a
	// whole table, so purges wait for the hour of their hash and share that work. See journal/erasure.md.
	purgeCycleHours = 24
	// maxCompactionRequests bounds the memory of one CompactDeletedData.
	maxCompactionRequests = 100_000
)

// getPurgeCompactionHour returns the first hour after timeMs in which the purged rows of hash are compacted.
func getPurgeCompactionHour(hash, timeMs uint64) uint32 {
	hourOfCycle, _ := bits.Mul64(hash, purgeCycleHours)
	firstHour := getHour(timeMs) + 1
	return firstHour + (uint32(hourOfCycle)+purgeCycleHours-firstHour%purgeCycleHours)%purgeCycleHours
}

// encodePurgeCompactionPrefix returns the prefix of the requests that are due in hour.
func encodePurgeCompactionPrefix(hour uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{tablePurgeCompactions}, hour)
}

// writeCompactionRequests makes Store.CompactDeletedData compact b.compactedPrefixes and b.purgedHashes, also after a restart.
// A request is local to the store. Its key is unique, so that completing one never removes a later one.
func (b *Batch) writeCompactionRequests(batch *pebble.Batch) (err error) {
	writeRequest := func(keyPrefix, compactedPrefix []byte) {
		key := binary.BigEndian.AppendUint64(append(keyPrefix, compactedPrefix...), b.state.Shard.ShardId)
		err = errors.Join(err, batch.Set(binary.BigEndian.AppendUint64(key, b.state.AppliedIndex), compactedPrefix, nil))
	}
	for _, prefix := range b.compactedPrefixes {
		writeRequest([]byte{tableCompactions}, prefix)
	}
	for hash := range b.purgedHashes {
		writeRequest(encodePurgeCompactionPrefix(getPurgeCompactionHour(hash, b.state.TimeMs)), rowSegment.appendPosition(nil, hash))
	}
	return err
}

// CompactDeletedData compacts the key ranges of expired request records, and those of the purged partitions that are due at
// nowMs. A deletion only hides their bytes, and a store with few writes would keep them on disk indefinitely.
// It waits until the snapshots that are open have closed.
func (s *Store) CompactDeletedData(ctx context.Context, nowMs uint64) error {
	if err := s.engine.Acquire(); err != nil {
		return err
	}
	defer s.engine.Release()
	keys, ranges, err := s.listCompactionRequests(nowMs)
	if err != nil || len(keys) == 0 {
		return err
	}
	if err := s.engine.RewriteRanges(ctx, ranges); err != nil {
		return err
	}
	return s.engine.Commit(func(batch *pebble.Batch) (err error) {
		for _, key := range keys {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return err
	})
}

// listCompactionRequests returns the keys of the first requests that are due at nowMs, and each one's key range.
func (s *Store) listCompactionRequests(nowMs uint64) (keys [][]byte, ranges []pebble.KeyRange, err error) {
	upper := encodePurgeCompactionPrefix(getHour(nowMs) + 1)
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tableCompactions}, UpperBound: upper})
	if err != nil {
		return nil, nil, err
	}
	for isValid := iterator.First(); isValid && len(keys) < maxCompactionRequests; isValid = iterator.Next() {
		prefix := bytes.Clone(iterator.Value())
		keys = append(keys, bytes.Clone(iterator.Key()))
		ranges = append(ranges, pebble.KeyRange{Start: prefix, End: layout.GetPrefixEnd(prefix)})
	}
	return keys, ranges, iterator.Close()
}
