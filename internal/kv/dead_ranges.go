package kv

import (
	"bytes"

	"github.com/RaduBerinde/btreemap"
)

const (
	// maxDeadRangeBytes bounds the memory of a deadRangeSet.
	maxDeadRangeBytes = 1 << 20
	// deadRangeOverheadBytes approximates the memory of a range apart from its keys.
	deadRangeOverheadBytes = 128
)

// A deadRange is a half-open range of row keys of one partition in which no row is live. Deleted rows,
// expired rows and old versions stay in Pebble until a compaction, and an iterator steps over each of
// them. Scans therefore remember such ranges and seek past them (journal/dead-rows.md).
//
// The ranges are local to a replica, and no result of a write depends on them.
type deadRange struct {
	lower, upper []byte
	// The range is dead from this epoch of its cache stripe and this replicated time on.
	epoch, timeMs uint64
}

func (r *deadRange) isEmpty() bool {
	return bytes.Compare(r.lower, r.upper) >= 0
}

func (r *deadRange) getSizeBytes() int {
	return deadRangeOverheadBytes + len(r.lower) + len(r.upper)
}

// A deadRangeSet holds disjoint ranges, and retains their keys. It may forget any of them. The zero
// value is empty. It is not safe for concurrent use.
type deadRangeSet struct {
	// byUpper is nil until the first range is added.
	byUpper   *btreemap.BTreeMap[[]byte, deadRange]
	sizeBytes int
}

func (s *deadRangeSet) clone() deadRangeSet {
	if s.byUpper == nil {
		return deadRangeSet{}
	}
	return deadRangeSet{byUpper: s.byUpper.Clone(), sizeBytes: s.sizeBytes}
}

// findRange returns the first range that overlaps query and is dead at its epoch and time, or the last
// if reverse is set.
func (s *deadRangeSet) findRange(query deadRange, reverse bool) (deadRange, bool) {
	if s.byUpper == nil {
		return deadRange{}, false
	}
	candidates := s.byUpper.Ascend(btreemap.GT(query.lower), btreemap.Max[[]byte]())
	if reverse {
		lastUpper := query.upper
		if last, found := s.findRangeOf(query.upper); found && bytes.Compare(last.lower, query.upper) < 0 {
			lastUpper = last.upper
		}
		candidates = s.byUpper.Descend(btreemap.LE(lastUpper), btreemap.GT(query.lower))
	}
	for _, candidate := range candidates {
		if bytes.Compare(candidate.lower, query.upper) >= 0 {
			break
		}
		if candidate.epoch <= query.epoch && candidate.timeMs <= query.timeMs {
			return candidate, true
		}
	}
	return deadRange{}, false
}

// findRangeOf returns the first range that ends after key. It need not contain key.
func (s *deadRangeSet) findRangeOf(key []byte) (deadRange, bool) {
	if s.byUpper != nil {
		for _, candidate := range s.byUpper.Ascend(btreemap.GT(key), btreemap.Max[[]byte]()) {
			return candidate, true
		}
	}
	return deadRange{}, false
}

// addRange replaces the overlapping parts of other ranges.
func (s *deadRangeSet) addRange(added deadRange) {
	if s.byUpper == nil || s.sizeBytes > maxDeadRangeBytes {
		*s = deadRangeSet{byUpper: newTree[deadRange]()}
	}
	s.removeRange(added.lower, added.upper)
	s.insertRange(added)
}

func (s *deadRangeSet) insertRange(inserted deadRange) {
	if !inserted.isEmpty() {
		s.byUpper.ReplaceOrInsert(inserted.upper, inserted)
		s.sizeBytes += inserted.getSizeBytes()
	}
}

func (s *deadRangeSet) removeRange(lower, upper []byte) {
	for {
		before, found := s.findRangeOf(lower)
		if !found || bytes.Compare(before.lower, upper) >= 0 {
			return
		}
		s.byUpper.Delete(before.upper)
		s.sizeBytes -= before.getSizeBytes()
		after := before
		before.upper, after.lower = lower, upper
		s.insertRange(before)
		s.insertRange(after)
	}
}

// removeKey must be called when key gets a row. It does not retain key.
func (s *deadRangeSet) removeKey(key []byte) {
	switch containing, found := s.findRangeOf(key); {
	case !found || bytes.Compare(containing.lower, key) > 0:
	case s.sizeBytes > maxDeadRangeBytes:
		*s = deadRangeSet{}
	default:
		successor := getSuccessor(key)
		s.removeRange(successor[:len(key)], successor)
	}
}

// addDeletedKey adds the range of key alone if a range starts right after it. That is so for a key that
// is put and deleted again and again, whose old versions every scan would otherwise step over.
func (s *deadRangeSet) addDeletedKey(key []byte, epoch uint64) {
	if next, found := s.findRangeOf(key); found && isSuccessor(next.lower, key) {
		s.addRange(deadRange{lower: next.lower[:len(key)], upper: next.lower, epoch: epoch})
	}
}

// isSuccessor reports whether candidate is the least key above key.
func isSuccessor(candidate, key []byte) bool {
	return len(candidate) == len(key)+1 && candidate[len(key)] == 0 && bytes.HasPrefix(candidate, key)
}
