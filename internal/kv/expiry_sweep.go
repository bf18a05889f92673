package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// sweepStepKeys is the number of keys that one step examines, unless they are large. A seek counts as sweepSeekKeys.
	sweepStepKeys, sweepSeekKeys = 2048, 16
	// rescanBytesPerMs bounds the reads of one prefix whose keys expire one after another, at about 1 MB/s.
	rescanBytesPerMs = 1 << 10
	// maxSweepDelayMs bounds how long that, or sweepsPerLifetime, postpones a sweep of rows.
	maxSweepDelayMs = 8 * hourMs
	// minPostponedBytes is the size from which a prefix is also spared the requests of new writes for that time.
	minPostponedBytes = 16 << 20
)

// completeIndexCursor follows the last key that can expire.
var completeIndexCursor = []byte{tableKeyedOpaqueRecords + 1}

// An ExpirySweep finds a shard's expired keys, by its expiry requests. It also files the requests for the keys that a snapshot, a
// split or an earlier release has left, in one pass. One goroutine at a time may use it, and a shard has at most one.
type ExpirySweep struct {
	shard *Shard
	// indexCursor is the least key that may lack a request. It is nil until it is loaded.
	indexCursor []byte
	// isCursorStored means that the store has indexCursor.
	isCursorStored bool
	// nextRequestKey is above the requests that the sweep has taken.
	nextRequestKey []byte
	// current is the request whose sweep continues in the next step, or nil.
	current *prefixSweep
	// postponedUntilMs has the large prefixes that were swept recently.
	postponedUntilMs map[string]uint64
	slice            background.Slice
}

// A prefixSweep is the progress of one request.
type prefixSweep struct {
	requestKey, cursor []byte
	remaining          remainingKeys
}

// remainingKeys summarizes the keys of one prefix that a sweep leaves.
type remainingKeys struct {
	prefix []byte
	// firstDueMs and lastDueMs are 0 if none of them expires.
	firstDueMs, lastDueMs uint64
	sizeBytes             uint64
}

func (r *remainingKeys) addKey(sizeBytes int, dueMs uint64) {
	r.firstDueMs = SelectEarlierExpiry(r.firstDueMs, dueMs)
	r.lastDueMs = max(r.lastDueMs, dueMs)
	r.sizeBytes += uint64(sizeBytes)
}

// getNextDueMs returns the time of the next sweep, or 0 if it needs none.
func (r *remainingKeys) getNextDueMs(state *wire.ShardState) uint64 {
	delayMs := max((max(r.lastDueMs, state.TimeMs)-state.TimeMs)/sweepsPerLifetime, r.sizeBytes/rescanBytesPerMs)
	if r.prefix[0] == tableRows {
		delayMs = min(delayMs, maxSweepDelayMs)
	}
	if r.firstDueMs == 0 || r.firstDueMs > state.TimeMs+delayMs {
		return r.firstDueMs
	}
	return roundSweepTime(state, state.TimeMs+delayMs+1, delayMs)
}

// NewExpirySweep returns the shard's sweep.
func (sh *Shard) NewExpirySweep() *ExpirySweep {
	sh.expiry.nextDueMs.Store(0)
	nextRequestKey := layout.GetSuccessor(encodeIndexCursorKey(sh.State().Shard.ShardId))
	sweep := &ExpirySweep{shard: sh, nextRequestKey: nextRequestKey, postponedUntilMs: map[string]uint64{}}
	if sh.isCreatedEmpty {
		sweep.indexCursor = completeIndexCursor
	}
	return sweep
}

// GetShard returns the shard of the sweep.
func (s *ExpirySweep) GetShard() *Shard { return s.shard }

// FindExpired returns the next step, or nil if nothing is due. The caller must complete the step before the next call.
func (s *ExpirySweep) FindExpired() (*ExpiryStep, error) {
	sh := s.shard
	// A request that is due at this time is in the buffer or in Pebble.
	state := sh.State()
	// An earlier release files no requests, and cannot open the store once the shard has this rule.
	storesCursor := wire.RuleExpiryRequests.IsActive(state.EntryVersion)
	isDue := s.current != nil || sh.expiry.nextDueMs.Load() <= state.TimeMs
	isIndexed := bytes.Equal(s.indexCursor, completeIndexCursor) && s.isCursorStored == storesCursor
	if !isDue && isIndexed {
		return nil, nil
	}
	if err := sh.store.engine.Acquire(); err != nil {
		return nil, err
	}
	defer sh.store.engine.Release()
	if isDue {
		sh.expiry.nextDueMs.Store(math.MaxUint64)
	}
	if err := sh.buffer.Drain(); err != nil {
		return nil, err
	}
	scan := &expiryScan{
		step: &ExpiryStep{shard: sh}, rows: view{db: sh.store.db}, filter: deadRowFilter{reader: sh.store.db, state: state},
		remainingKeyCount: sweepStepKeys, remainingBytes: maxVisitedBytes, slice: &s.slice,
	}
	scan.rows.selectFilters(sh.store.engine)
	var err error
	if isDue {
		err = s.sweepDueRequests(scan)
	}
	if err == nil && !isIndexed {
		// Requests cannot delay the pass for long.
		scan.remainingKeyCount, scan.remainingBytes = sweepStepKeys, maxVisitedBytes
		if err = s.advanceIndexCursor(scan); storesCursor {
			scan.step.indexCursor = s.indexCursor
		}
		s.isCursorStored = storesCursor
	}
	return scan.step, scan.rows.closeIterator(err)
}

func (s *ExpirySweep) sweepDueRequests(scan *expiryScan) (err error) {
	state := scan.filter.state
	upper := layout.GetPrefixEnd(encodeIndexCursorKey(state.Shard.ShardId))
	requests, err := s.shard.store.db.NewIter(&pebble.IterOptions{LowerBound: s.nextRequestKey, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, requests.Close()) }()
	for hasRequest := requests.First(); hasRequest; hasRequest = requests.Next() {
		dueMs, prefix, ok := decodeExpiryRequest(requests.Key())
		if !ok {
			return engine.MarkCorruption(fmt.Errorf("expiry request has invalid key=%x", requests.Key()))
		}
		if dueMs > state.TimeMs || scan.isFull() {
			s.shard.expiry.lowerNextDue(dueMs)
			return nil
		}
		scan.step.Lateness = max(scan.step.Lateness, time.Duration(min(state.TimeMs-dueMs, maxSweepDelayMs))*time.Millisecond)
		if s.current == nil {
			key := bytes.Clone(requests.Key())
			prefix = key[len(key)-len(prefix):]
			s.current = &prefixSweep{requestKey: key, cursor: prefix, remaining: remainingKeys{prefix: prefix}}
		}
		if err := s.continueRequest(scan); err != nil || s.current != nil {
			return err
		}
	}
	s.current = nil
	return nil
}

// continueRequest sets s.current to nil if it completes that request.
func (s *ExpirySweep) continueRequest(scan *expiryScan) (err error) {
	state, current := scan.filter.state, s.current
	prefix := current.remaining.prefix
	nextDueMs := s.postponedUntilMs[string(prefix)]
	switch {
	case !state.Shard.HashRange.Contains(layout.GetPartitionHash(prefix)):
		nextDueMs = 0
	case nextDueMs <= state.TimeMs:
		current.cursor, err = scan.visitKeys(current.cursor, layout.GetPrefixEnd(prefix), func(_ []byte, sizeBytes int, dueMs uint64) {
			current.remaining.addKey(sizeBytes, dueMs)
		})
		if err != nil || current.cursor != nil {
			return err
		}
		nextDueMs = current.remaining.getNextDueMs(state)
		if delete(s.postponedUntilMs, string(prefix)); current.remaining.sizeBytes >= minPostponedBytes {
			s.postponedUntilMs[string(prefix)] = state.TimeMs + min(current.remaining.sizeBytes/rescanBytesPerMs, maxSweepDelayMs)
		}
	}
	scan.remainingKeyCount--
	scan.step.completedRequests = append(scan.step.completedRequests, current.requestKey)
	scan.step.newRequests = append(scan.step.newRequests, expiryRequest{prefix, nextDueMs})
	s.nextRequestKey, s.current = layout.GetSuccessor(current.requestKey), nil
	return nil
}

// advanceIndexCursor examines the next keys that may lack a request.
func (s *ExpirySweep) advanceIndexCursor(scan *expiryScan) error {
	step, state := scan.step, scan.filter.state
	if s.indexCursor == nil {
		stored, _, err := scan.rows.getCommittedValue(encodeIndexCursorKey(state.Shard.ShardId))
		if err != nil {
			return err
		}
		s.indexCursor = append([]byte{}, stored...)
	}
	for _, current := range []segment{rowSegment, {table: tableKeyedOpaqueRecords}} {
		lower, upper := current.getBounds(state.Shard.HashRange)
		if bytes.Compare(s.indexCursor, upper) >= 0 {
			continue
		}
		if bytes.Compare(s.indexCursor, lower) > 0 {
			lower = s.indexCursor
		}
		next, err := scan.visitKeys(lower, upper, func(key []byte, _ int, dueMs uint64) {
			switch last := len(step.newRequests) - 1; {
			case dueMs == 0:
			case last >= 0 && bytes.HasPrefix(key, step.newRequests[last].prefix):
				step.newRequests[last].dueMs = SelectEarlierExpiry(step.newRequests[last].dueMs, dueMs)
			default:
				step.newRequests = append(step.newRequests, expiryRequest{bytes.Clone(getSweepPrefix(key)), dueMs})
			}
		})
		if err != nil || next != nil {
			s.indexCursor = next
			return err
		}
	}
	s.indexCursor = completeIndexCursor
	return nil
}

// An expiryScan reads the keys of one step.
type expiryScan struct {
	step                              *ExpiryStep
	rows                              view
	filter                            deadRowFilter
	remainingKeyCount, remainingBytes int
	slice                             *background.Slice
	// firstKeyIndex is that of the first dead key since the last seek. The keys from there on are in order.
	firstKeyIndex int
	// runLength is the number of dead keys since the last seek or remaining key.
	runLength int
}

func (s *expiryScan) isFull() bool {
	return s.remainingKeyCount <= 0 || s.remainingBytes <= 0
}

// visitKeys adds the dead keys from lower up to upper to the step, and calls visitRemaining for the others, with the due time of
// their request or 0. If the step fills up, it returns the lower bound of the rest.
func (s *expiryScan) visitKeys(lower, upper []byte, visitRemaining func(key []byte, sizeBytes int, dueMs uint64)) (next []byte, err error) {
	if _, err := s.rows.openIterator(); err != nil {
		return nil, err
	}
	iterator := s.rows.cursor.selectIterator(lower, upper)
	defer s.rows.cursor.stop()
	s.remainingKeyCount -= sweepSeekKeys
	s.firstKeyIndex, s.runLength = len(s.step.deadKeys), 0
	for isValid, isFirst := iterator.First(), true; isValid; isValid, isFirst = iterator.Next(), false {
		if s.slice.YieldIfUsedUp(); s.isFull() && !isFirst {
			return bytes.Clone(iterator.Key()), nil
		}
		key := iterator.Key()
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		s.remainingKeyCount--
		s.remainingBytes -= len(value)
		version, expiresAtMs, isDead, err := s.filter.examineKey(key, value)
		dueMs := getSweepTimeMs(s.filter.state, key, expiresAtMs)
		switch isHeader := err == nil && key[0] == tableRows && isHashHeaderKey(key); {
		case isHeader && isDead:
			// No field that an expired header has ended can be added, so this stays true.
			isDead, err = s.deletesAllRows(getFieldPrefix(key), true, version)
		case isHeader && expiresAtMs == 0:
			var isUnused bool
			if isUnused, err = s.deletesAllRows(getFieldPrefix(key), false, math.MaxUint64); isUnused {
				s.step.UnusedHashHeaders = append(s.step.UnusedHashHeaders, bytes.Clone(key))
				dueMs = getUnusedHeaderDueMs(s.filter.state)
			}
		}
		if err != nil {
			return nil, err
		}
		if !isDead {
			s.runLength = 0
			visitRemaining(key, len(key)+len(value), dueMs)
			continue
		}
		s.runLength++
		s.step.addDeadKey(deadKey{key: bytes.Clone(key), version: version, valueBytes: uint32(len(value))}, s.runLength)
	}
	return nil, iterator.Error()
}

// deletesAllRows reports whether the step deletes every stored row of the Redis key with prefix whose version is below endVersion.
func (s *expiryScan) deletesAllRows(prefix []byte, ignoresString bool, endVersion uint64) (_ bool, err error) {
	rows, err := s.filter.reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: layout.GetPrefixEnd(prefix)})
	if err != nil {
		return false, err
	}
	defer func() { err = cmp.Or(err, rows.Close()) }()
	for isValid := rows.First(); isValid; isValid = rows.Next() {
		if s.slice.YieldIfUsedUp(); ignoresString && len(rows.Key()) == len(prefix) {
			continue
		}
		stored, err := readRow(rows)
		if err != nil || stored.Version < endVersion && !s.step.hasDeadKey(rows.Key(), s.firstKeyIndex) {
			return false, err
		}
	}
	return true, nil
}
