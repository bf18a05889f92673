package wire

import (
	"cmp"
	"slices"
)

// NewNamespaceSet returns the set of ids, which must be below ListNamespaceBit.
func NewNamespaceSet(ids ...uint32) *NamespaceSet {
	bounds := make([]uint32, 0, 2*len(ids))
	for _, id := range ids {
		bounds = append(bounds, id, id+1)
	}
	return mergeRuns(bounds)
}

// mergeRuns returns the union of the pairs in bounds, or nil if there are none.
func mergeRuns(bounds []uint32) *NamespaceSet {
	var merged []uint32
	pairs := slices.Chunk(bounds[:len(bounds)&^1], 2)
	for _, run := range slices.SortedFunc(pairs, func(a, b []uint32) int { return cmp.Compare(a[0], b[0]) }) {
		if last := len(merged) - 1; last > 0 && run[0] <= merged[last] {
			merged[last] = max(merged[last], run[1])
		} else {
			merged = append(merged, run...)
		}
	}
	if len(merged) == 0 {
		return nil
	}
	return &NamespaceSet{Bounds: merged}
}

// Contains ignores ListNamespaceBit, so it accepts the namespace ID of any row.
func (x *NamespaceSet) Contains(id uint32) bool {
	index, isBound := slices.BinarySearch(x.GetBounds(), id&^ListNamespaceBit)
	return isBound == (index%2 == 0)
}

// Union returns a new set, or nil for the empty one.
func (x *NamespaceSet) Union(other *NamespaceSet) *NamespaceSet {
	return mergeRuns(slices.Concat(x.GetBounds(), other.GetBounds()))
}

// Covers reports whether every ID of other is in the set.
func (x *NamespaceSet) Covers(other *NamespaceSet) bool {
	return other == nil || slices.Equal(x.GetBounds(), other.Bounds) || slices.Equal(x.Union(other).GetBounds(), x.GetBounds())
}

// Overlaps reports whether the sets have an ID in common. One of them then has the start of a run of the other.
func (x *NamespaceSet) Overlaps(other *NamespaceSet) bool {
	hasStartOf := func(set, runs *NamespaceSet) bool {
		for run := range slices.Chunk(runs.GetBounds(), 2) {
			if set.Contains(run[0]) {
				return true
			}
		}
		return false
	}
	return hasStartOf(x, other) || hasStartOf(other, x)
}

// CollectNamespaceIDs returns the IDs of namespaces.
func CollectNamespaceIDs(namespaces []*Namespace) *NamespaceSet {
	ids := make([]uint32, len(namespaces))
	for index, namespace := range namespaces {
		ids[index] = namespace.Id
	}
	return NewNamespaceSet(ids...)
}

// ToggleShardKeyBit returns the IDs that differ from the set's only in ShardKeyNamespaceBit. No namespace has one, because both
// kinds of ID share a counter. Dropping them too keeps consecutive drops in one run, and covers the ID of a restore.
func (x *NamespaceSet) ToggleShardKeyBit() *NamespaceSet {
	bounds := slices.Clone(x.GetBounds())
	for index := range bounds {
		bounds[index] ^= ShardKeyNamespaceBit
	}
	return mergeRuns(bounds)
}
