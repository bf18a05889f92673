package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// purgeCycleHours is the period in which the compactions of purged rows pass over all hashes. Removing one row rewrites a
	// whole table, so purges wait for the hour of their hash and share that work. See journal/erasure.md.
	purgeCycleHours = 24
	erasureMarginMs = 10 * 60 * 1000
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

// writeCompactionRequest makes Store.CompactDeletedData compact the keys of value, which begin at start, also after a restart. The
// request is local to the store. Its key is unique, so that completing one never removes a later one.
func writeCompactionRequest(batch *pebble.Batch, keyPrefix []byte, state *wire.ShardState, start, value []byte) error {
	return batch.Set(appendBigEndian(append(keyPrefix, start...), state.Shard.ShardId, state.AppliedIndex), value, nil)
}

// writeDueCompaction requests a compaction from lower up to upper in hour.
func writeDueCompaction(batch *pebble.Batch, hour uint32, state *wire.ShardState, lower, upper []byte) error {
	return writeCompactionRequest(batch, encodePurgeCompactionPrefix(hour), state, lower, append(appendSized(nil, lower), upper...))
}

// writeCompactionRequests covers b.compactedPrefixes and b.purgedHashes.
func (b *Batch) writeCompactionRequests(batch *pebble.Batch) (err error) {
	for _, prefix := range b.compactedPrefixes {
		err = errors.Join(err, writeCompactionRequest(batch, []byte{tableCompactions}, b.state, prefix, prefix))
	}
	for hash := range b.purgedHashes {
		lower, upper := rowSegment.getBounds(&wire.HashRange{First: hash, Last: hash})
		err = errors.Join(err, writeDueCompaction(batch, getPurgeCompactionHour(hash, b.state.TimeMs), b.state, lower, upper))
	}
	return err
}

// requestErasure has the stored keys of a shard compacted within a day of timeMs. A replica that is deleted or replaced by a snapshot
// applies none of the purges that its bytes may be subject to.
func (s *Store) requestErasure(batch *pebble.Batch, state *wire.ShardState, timeMs uint64) error {
	segments, err := listSegments(s.db, state.Shard.HashRange)
	for _, current := range segments {
		// The margin covers the time until the keys are deleted.
		hour := getPurgeCompactionHour(state.Shard.HashRange.First, timeMs+erasureMarginMs)
		if current.isHourly() {
			// By then the node has compacted that hour for its other shards, so nothing is rewritten twice.
			hour = max(current.hour+1+uint32(wire.RequestIDRetention/time.Hour)+1, getHour(timeMs+erasureMarginMs)+1)
		}
		lower, upper := current.getBounds(state.Shard.HashRange)
		err = errors.Join(err, writeDueCompaction(batch, hour, state, lower, upper))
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
		key, value := bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())
		lower, upper, isValid := cutSized(value)
		if key[0] == tableCompactions {
			lower, upper, isValid = value, layout.GetPrefixEnd(value), true
		}
		if !isValid {
			return nil, nil, errors.Join(engine.MarkCorruption(fmt.Errorf("compaction request has invalid value=%x", value)), iterator.Close())
		}
		keys = append(keys, key)
		ranges = append(ranges, pebble.KeyRange{Start: lower, End: upper})
	}
	return keys, ranges, iterator.Close()
}
