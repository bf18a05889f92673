package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A set is one cache line. All sets hold most of a second of a busy shard's writes.
	recentSetCount, recentIDsPerSet = 1024, 8
	// fingerprintBits leaves 48 bits of a summary for the time, which is all that an ID has.
	fingerprintBits = 16
)

// recentSets keeps, in each set, the highest of the summaries that belong in it. A summary is a time or a log index, followed
// by a fingerprint.
type recentSets [recentSetCount][recentIDsPerSet]uint64

// addSummary reports whether the summary was absent, and above the lowest one of its set.
func (s *recentSets) addSummary(hash, order uint64) (isNew bool) {
	set, summary := &s[hash%recentSetCount], order<<fingerprintBits|hash>>(64-fingerprintBits)
	lowest := &set[0]
	for index := range set {
		if set[index] == summary {
			return false
		}
		if set[index] < *lowest {
			lowest = &set[index]
		}
	}
	isNew = summary > *lowest
	*lowest = max(*lowest, summary)
	return isNew
}

// mayHaveAbove returns false only if hash has never been added with an order above maxOrder.
func (s *recentSets) mayHaveAbove(hash, maxOrder uint64) bool {
	hasEarlier := false
	for _, summary := range &s[hash%recentSetCount] {
		if summary>>fingerprintBits <= maxOrder {
			hasEarlier = true
		} else if uint16(summary) == uint16(hash>>(64-fingerprintBits)) {
			return true
		}
	}
	return !hasEarlier
}

// recentIDs proves that a fresh request ID has no record, which saves a seek in every memtable and
// level (journal/request-ids.md). It is local to the apply goroutine and changes no result.
//
// The summary of an ID is its time followed by a fingerprint. Invariant: of the recorded IDs with a time of at
// least floorMs, each set holds the highest summaries that belong in it. So a summary that is absent, and above
// the lowest one there, is that of no recorded ID.
type recentIDs struct {
	floorMs uint64
	// endMs is above the time of every recorded ID.
	endMs uint64
	sets  *recentSets
}

// trackRequestID must be called for each id that the batch records. It reports whether id certainly had no record.
func (b *Batch) trackRequestID(id requestID) (isNew bool, err error) {
	if err := b.loadRecentIDs(); err != nil {
		return false, err
	}
	isNew = b.shard.recentIDs.add(id)
	// A split later in the batch copies the state, so this cannot wait for the commit.
	b.state.RequestIdEndMs = b.shard.recentIDs.endMs
	return isNew, nil
}

// trackUnknownRequestID is trackRequestID for a keyed record from a backup, whose ID has a time of at most maxTimeMs.
func (b *Batch) trackUnknownRequestID(maxTimeMs uint64) error {
	if err := b.loadRecentIDs(); err != nil {
		return err
	}
	recent := b.shard.recentIDs
	recent.floorMs = max(recent.floorMs, maxTimeMs+1)
	recent.endMs = max(recent.endMs, recent.floorMs)
	b.state.RequestIdEndMs = recent.endMs
	return nil
}

func (b *Batch) loadRecentIDs() error {
	if b.shard.recentIDs != nil {
		return nil
	}
	segments, err := listSegments(b.view.db, b.state.Shard.HashRange)
	if err == nil {
		b.shard.recentIDs = newRecentIDs(segments, b.state.RequestIdEndMs)
	}
	return err
}

// newRecentIDs returns an empty set whose floor is above every stored record of the shard. endMs is the
// state's RequestIdEndMs. Without it every write seeks its record until the latest stored hour ends.
func newRecentIDs(stored []segment, endMs uint64) *recentIDs {
	var floorMs uint64
	for _, current := range stored {
		if current.isHourly() && current.holdsRequestRecords() {
			floorMs = max(floorMs, current.getEndMs())
		}
	}
	if endMs != 0 {
		floorMs = min(floorMs, endMs)
	}
	return &recentIDs{floorMs: floorMs, endMs: floorMs, sets: new(recentSets)}
}

// add must be called before id is recorded. It reports whether id certainly had no record.
func (r *recentIDs) add(id requestID) (isNew bool) {
	if id.Kind == wire.RequestIDOpaque || id.TimeMs < r.floorMs {
		return false
	}
	r.endMs = max(r.endMs, id.TimeMs+1)
	return r.sets.addSummary(id.computeHash(), id.TimeMs)
}

// computeHash returns the same value for every spelling of the ID.
func (id requestID) computeHash() uint64 {
	if id.Kind != wire.RequestIDTimed {
		return xxhash.Sum64(id.raw)
	}
	var buffer [wire.MaxRequestIDBytes]byte
	return xxhash.Sum64(appendUpperCase(buffer[:0], id.raw))
}
