package cache

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// maxDeadRangeBytes bounds the memory of a DeadRangeSet.
	maxDeadRangeBytes = 1 << 20
	// deadRangeOverheadBytes approximates the memory of a range apart from its keys.
	deadRangeOverheadBytes = 128
	deadRangeTreeDegree    = 8
)

// A DeadRange is a half-open range of row keys of one partition in which no row is live. Deleted rows,
// expired rows and old versions stay in Pebble until a compaction, and an iterator steps over each of
// them. Scans therefore remember such ranges and seek past them (journal/dead-rows.md).
//
// The ranges are local to a replica, and no result of a write depends on them.
type DeadRange struct {
	Lower, Upper []byte
	// The range is dead from this epoch of its cache stripe and this replicated time on.
	Epoch, TimeMs uint64
	// StepCount estimates the cost of scanning the range, or is 0 if that is unknown.
	StepCount uint64
}

// IsEmpty reports whether the range has no key.
func (r *DeadRange) IsEmpty() bool {
	return bytes.Compare(r.Lower, r.Upper) >= 0
}

func (r *DeadRange) getSizeBytes() int {
	return deadRangeOverheadBytes + len(r.Lower) + len(r.Upper)
}

// A DeadRangeSet holds disjoint ranges, and retains their keys. It may forget any of them. The zero
// value is empty. It is not safe for concurrent use.
type DeadRangeSet struct {
	// byUpper is nil until the first range is added.
	byUpper   *btreemap.BTreeMap[[]byte, DeadRange]
	sizeBytes int
}

// FindRange returns the first range that overlaps query and is dead at its epoch and time, or the last
// if reverse is set.
func (s *DeadRangeSet) FindRange(query DeadRange, reverse bool) (DeadRange, bool) {
	if s.byUpper == nil {
		return DeadRange{}, false
	}
	candidates := s.byUpper.Ascend(btreemap.GT(query.Lower), btreemap.Max[[]byte]())
	if reverse {
		lastUpper := query.Upper
		if last, found := s.findRangeOf(query.Upper); found && bytes.Compare(last.Lower, query.Upper) < 0 {
			lastUpper = last.Upper
		}
		candidates = s.byUpper.Descend(btreemap.LE(lastUpper), btreemap.GT(query.Lower))
	}
	for _, candidate := range candidates {
		if bytes.Compare(candidate.Lower, query.Upper) >= 0 {
			break
		}
		if candidate.Epoch <= query.Epoch && candidate.TimeMs <= query.TimeMs {
			return candidate, true
		}
	}
	return DeadRange{}, false
}

// findRangeOf returns the first range that ends after key. It need not contain key.
func (s *DeadRangeSet) findRangeOf(key []byte) (DeadRange, bool) {
	if s.byUpper != nil {
		for _, candidate := range s.byUpper.Ascend(btreemap.GT(key), btreemap.Max[[]byte]()) {
			return candidate, true
		}
	}
	return DeadRange{}, false
}

// AddRange replaces the overlapping parts of other ranges.
func (s *DeadRangeSet) AddRange(added DeadRange) {
	if s.byUpper == nil {
		s.byUpper = btreemap.New[[]byte, DeadRange](deadRangeTreeDegree, bytes.Compare)
	}
	s.removeRange(added.Lower, added.Upper)
	s.insertRange(added)
	s.evictIfFull()
}

// evictIfFull keeps the costliest ranges in half of the memory. So many cheap ranges cannot make a scan pay for a long one again.
func (s *DeadRangeSet) evictIfFull() {
	if s.sizeBytes <= maxDeadRangeBytes {
		return
	}
	ranges := make([]DeadRange, 0, s.byUpper.Len())
	for _, current := range s.byUpper.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
		ranges = append(ranges, current)
	}
	slices.SortFunc(ranges, func(left, right DeadRange) int { return cmp.Compare(left.StepCount, right.StepCount) })
	for ; s.sizeBytes > maxDeadRangeBytes/2; ranges = ranges[1:] {
		s.byUpper.Delete(ranges[0].Upper)
		s.sizeBytes -= ranges[0].getSizeBytes()
	}
}

func (s *DeadRangeSet) insertRange(inserted DeadRange) {
	if !inserted.IsEmpty() {
		s.byUpper.ReplaceOrInsert(inserted.Upper, inserted)
		s.sizeBytes += inserted.getSizeBytes()
	}
}

func (s *DeadRangeSet) removeRange(lower, upper []byte) {
	for {
		before, found := s.findRangeOf(lower)
		if !found || bytes.Compare(before.Lower, upper) >= 0 {
			return
		}
		s.byUpper.Delete(before.Upper)
		s.sizeBytes -= before.getSizeBytes()
		after := before
		before.Upper, after.Lower = lower, upper
		s.insertRange(before)
		s.insertRange(after)
	}
}

// RemoveKey must be called when key gets a row. It does not retain key.
func (s *DeadRangeSet) RemoveKey(key []byte) {
	if containing, found := s.findRangeOf(key); found && bytes.Compare(containing.Lower, key) <= 0 {
		successor := layout.GetSuccessor(key)
		s.removeRange(successor[:len(key)], successor)
		s.evictIfFull()
	}
}

// addDeletedKey adds the range of key alone if a range starts right after it. That is so for a key that
// is put and deleted again and again, whose old versions every scan would otherwise step over.
func (s *DeadRangeSet) addDeletedKey(key []byte, epoch uint64) {
	if next, found := s.findRangeOf(key); found && layout.IsSuccessor(next.Lower, key) {
		s.AddRange(DeadRange{Lower: next.Lower[:len(key)], Upper: next.Lower, Epoch: epoch})
	}
}
