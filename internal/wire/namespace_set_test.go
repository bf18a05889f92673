package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNamespaceSetAgreesWithAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawIDs := func() (ids []uint32) {
		for range random.IntN(6) {
			ids = append(ids, random.Uint32N(8))
		}
		return ids
	}
	for range 2000 {
		left, right := drawIDs(), drawIDs()
		leftSet, rightSet := NewNamespaceSet(left...), NewNamespaceSet(right...)
		union, isCovered := leftSet.Union(rightSet), true
		for id := range uint32(10) {
			isCovered = isCovered && (slices.Contains(left, id) || !slices.Contains(right, id))
			expected := slices.Contains(left, id) || slices.Contains(right, id)
			if union.Contains(id) != expected || union.Contains(id|ListNamespaceBit) != expected {
				t.Fatalf("the union=%v of %v and %v is wrong for id=%d", union, left, right, id)
			}
		}
		if overlaps := slices.ContainsFunc(left, rightSet.Contains); leftSet.Overlaps(rightSet) != overlaps {
			t.Fatalf("%v overlaps %v: %t, expected %t", left, right, !overlaps, overlaps)
		}
		if leftSet.Covers(rightSet) != isCovered {
			t.Fatalf("%v covers %v: %t, expected %t", left, right, !isCovered, isCovered)
		}
	}
}

func TestDropTouchesEveryKey(t *testing.T) {
	encoded, err := (&Command{DroppedNamespaces: NewNamespaceSet(1)}).MarshalVT()
	var footprint CommandFootprint
	if footprint.Parse(encoded); err != nil || !footprint.TouchesAll {
		t.Fatalf("footprint=%+v, error=%v", footprint, err)
	}
}
