package kv

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// minRangeDeletedKeys is the length from which a run of dead keys gets one range tombstone. A scan seeks past that, whereas it
// steps over each point tombstone and its row until a compaction drops them.
const minRangeDeletedKeys = sweepStepKeys / 2

// An ExpiryStep has the keys that a sweep has found dead, and its changes to the expiry requests. It changes no result and no
// checksum, so it needs no replication: the deletions are flushed after the state whose time justifies them.
type ExpiryStep struct {
	// Lateness is the replicated time since the step's first request was due.
	Lateness time.Duration
	// UnusedHashHeaders is for the wire.Command of a leader.
	UnusedHashHeaders [][]byte

	shard *Shard
	// deadKeys has those that are left to delete. The header of a hash follows its fields.
	deadKeys          []deadKey
	completedRequests [][]byte
	newRequests       []expiryRequest
	// indexCursor is nil unless it is to be stored.
	indexCursor []byte
	isComplete  bool
}

type deadKey struct {
	key []byte
	// version tells the key's value from a later one.
	version    uint64
	valueBytes uint32
	// runLength is the number of dead keys from this one on that have no other key between them. Only the first of a run has it.
	runLength int
}

// An expiryRequest with a dueMs of 0 is not filed.
type expiryRequest struct {
	prefix []byte
	dueMs  uint64
}

// addDeadKey extends the last run to runLength.
func (s *ExpiryStep) addDeadKey(added deadKey, runLength int) {
	s.deadKeys = append(s.deadKeys, added)
	s.deadKeys[len(s.deadKeys)-runLength].runLength = runLength
}

// hasDeadKey searches the keys from firstIndex on, which must be in order.
func (s *ExpiryStep) hasDeadKey(key []byte, firstIndex int) bool {
	_, found := slices.BinarySearchFunc(s.deadKeys[firstIndex:], key, func(dead deadKey, key []byte) int { return bytes.Compare(dead.key, key) })
	return found
}

// CountDeadKeys returns the number of keys that are left to delete.
func (s *ExpiryStep) CountDeadKeys() int { return len(s.deadKeys) }

// IsComplete reports whether DeleteExpired has nothing left to do.
func (s *ExpiryStep) IsComplete() bool { return s.isComplete }

// DeleteExpired deletes the next maxKeyCount keys, or one long run, as far as they are still dead. With the last ones it updates
// the requests. It must be called on the apply goroutine.
func (s *ExpiryStep) DeleteExpired(maxKeyCount int) error {
	sh := s.shard
	if err := sh.buffer.Drain(); err != nil {
		return err
	}
	isLongRun := func(dead deadKey) bool { return dead.runLength >= minRangeDeletedKeys }
	keys := s.deadKeys[:min(maxKeyCount, len(s.deadKeys))]
	if index := slices.IndexFunc(keys, isLongRun); index == 0 {
		keys = s.deadKeys[:keys[0].runLength]
	} else if index > 0 {
		keys = keys[:index]
	}
	s.deadKeys = s.deadKeys[len(keys):]
	s.isComplete = len(s.deadKeys) == 0
	// A field that stayed in the caches would be live again once its hash's header is gone.
	deletion := keyDeletion{rows: view{db: sh.store.db}, filter: deadRowFilter{reader: sh.store.db, state: sh.State()}}
	deletion.rows.selectFilters(sh.store.engine)
	deletion.update.Start(sh.cache)
	err := sh.store.engine.Commit(func(batch *pebble.Batch) error {
		defer deletion.update.UpdateDeadRanges()
		err := deletion.rows.closeIterator(deletion.deleteKeys(batch, keys))
		if err != nil || !s.isComplete {
			return err
		}
		return s.writeRequests(batch)
	})
	if err == nil {
		deletion.update.Finish(&sh.applyBuffers)
		sh.expiry.publishRequests()
		sh.store.engine.RecordExpiredBytes(deletion.sizeBytes)
	}
	return err
}

func (s *ExpiryStep) writeRequests(batch *pebble.Batch) (err error) {
	state := s.shard.State()
	for _, key := range s.completedRequests {
		err = errors.Join(err, batch.Delete(key, nil))
	}
	for _, request := range s.newRequests {
		err = errors.Join(err, writeExpiryRequest(batch, s.shard.expiry.fileRequest(state, request.prefix, request.dueMs)))
	}
	if s.indexCursor != nil {
		err = errors.Join(err, batch.Set(encodeIndexCursorKey(state.Shard.ShardId), s.indexCursor, nil))
	}
	return err
}

// A keyDeletion is one commit of an ExpiryStep.
type keyDeletion struct {
	rows      view
	filter    deadRowFilter
	update    cache.Update
	sizeBytes int
}

func (d *keyDeletion) deleteKeys(batch *pebble.Batch, keys []deadKey) error {
	// A split may have followed the search.
	hashRange := d.filter.state.Shard.HashRange
	isRun := len(keys) >= minRangeDeletedKeys && keys[0].runLength == len(keys)
	keys = slices.DeleteFunc(keys, func(dead deadKey) bool { return !hashRange.Contains(layout.GetPartitionHash(dead.key)) })
	if isRun && len(keys) > 0 {
		if isDeleted, err := d.deleteRun(batch, keys); isDeleted || err != nil {
			return err
		}
	}
	for _, dead := range keys {
		value, found, err := d.rows.getCommittedValue(dead.key)
		if found {
			found, err = d.isUnchanged(dead, value)
		}
		if found {
			d.noteDeletion(dead)
			// The size lets Pebble prefer the compactions that free the most.
			err = batch.DeleteSized(dead.key, dead.valueBytes, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteRun deletes nothing if the range of keys has changed.
func (d *keyDeletion) deleteRun(batch *pebble.Batch, keys []deadKey) (isDeleted bool, err error) {
	lower, upper := keys[0].key, layout.GetSuccessor(keys[len(keys)-1].key)
	iterator, err := d.rows.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	isValid := iterator.First()
	for _, dead := range keys {
		if !isValid || !bytes.Equal(iterator.Key(), dead.key) {
			return false, nil
		}
		if isUnchanged, err := d.isUnchanged(dead, iterator.Value()); !isUnchanged {
			return false, err
		}
		isValid = iterator.Next()
	}
	for _, dead := range keys {
		d.noteDeletion(dead)
	}
	return true, batch.DeleteRange(lower, upper, nil)
}

// isUnchanged reports whether dead, which now has value, is still the same and dead.
func (d *keyDeletion) isUnchanged(dead deadKey, value []byte) (bool, error) {
	version, _, isDead, err := d.filter.examineKey(dead.key, value)
	return isDead && version == dead.version && err == nil, err
}

func (d *keyDeletion) noteDeletion(dead deadKey) {
	d.sizeBytes += len(dead.key) + int(dead.valueBytes)
	if dead.key[0] == tableRows {
		d.update.ChangeRow(dead.key, layout.Row{})
	}
}
