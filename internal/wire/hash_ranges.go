package wire

import (
	"cmp"
	"slices"
)

// MergeHashRanges returns the union of ranges as sorted ranges that neither overlap nor touch. It
// modifies no argument.
func MergeHashRanges(ranges []*HashRange) []*HashRange {
	var merged []*HashRange
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b *HashRange) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(merged) - 1; last >= 0 && (next.First <= merged[last].Last || next.First-1 == merged[last].Last) {
			merged[last].Last = max(merged[last].Last, next.Last)
		} else {
			merged = append(merged, &HashRange{First: next.First, Last: next.Last})
		}
	}
	return merged
}

// Covers reports whether every hash of other is in the range.
func (x *HashRange) Covers(other *HashRange) bool {
	return other != nil && other.First <= other.Last && x.Contains(other.First) && x.Contains(other.Last)
}
