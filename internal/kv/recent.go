package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// recentGenerationSize is the number of IDs per generation: about a second of a busy shard's writes.
const recentGenerationSize = 2048

// recentIDs proves that a fresh request ID has no record, which saves a seek in every memtable and
// level (journal/request-ids.md). It is local to the apply goroutine and changes no result.
//
// Invariant: the fingerprint of every recorded ID with a time of at least floorMs is in a generation.
type recentIDs struct {
	floorMs           uint64
	current, previous idGeneration
}

type idGeneration struct {
	fingerprints map[uint64]struct{}
	// endMs is above the time of every ID in the generation.
	endMs uint64
}

// newRecentIDs returns an empty set whose floor is above every stored record of the shard. endMs is the
// state's RequestIdEndMs. Without it every write seeks its record until the latest stored hour ends.
func newRecentIDs(stored []segment, endMs uint64) *recentIDs {
	recent := &recentIDs{}
	for _, current := range stored {
		if current.table == tableNativeRecords || current.table == tableTimedRecords {
			recent.floorMs = max(recent.floorMs, current.getEndMs())
		}
	}
	if endMs != 0 {
		recent.floorMs = min(recent.floorMs, endMs)
	}
	return recent
}

// getEndMs returns a time above that of every recorded ID.
func (r *recentIDs) getEndMs() uint64 {
	return max(r.floorMs, r.previous.endMs, r.current.endMs)
}

// add must be called before id is recorded. It reports whether id certainly had no record.
func (r *recentIDs) add(id requestID) (isNew bool) {
	if id.Kind == wire.RequestIDOpaque || id.TimeMs < r.floorMs {
		return false
	}
	fingerprint := id.computeFingerprint()
	_, isInCurrent := r.current.fingerprints[fingerprint]
	_, isInPrevious := r.previous.fingerprints[fingerprint]
	if len(r.current.fingerprints) >= recentGenerationSize {
		r.floorMs = max(r.floorMs, r.previous.endMs)
		clear(r.previous.fingerprints)
		r.current, r.previous = idGeneration{fingerprints: r.previous.fingerprints}, r.current
	}
	if r.current.fingerprints == nil {
		r.current.fingerprints = make(map[uint64]struct{})
	}
	r.current.fingerprints[fingerprint] = struct{}{}
	r.current.endMs = max(r.current.endMs, id.TimeMs+1)
	return !isInCurrent && !isInPrevious
}

// computeFingerprint returns the same value for every spelling of the ID.
func (id requestID) computeFingerprint() uint64 {
	if id.Kind != wire.RequestIDTimed {
		return xxhash.Sum64(id.raw)
	}
	var buffer [wire.MaxRequestIDBytes]byte
	return xxhash.Sum64(appendUpperCase(buffer[:0], id.raw))
}
