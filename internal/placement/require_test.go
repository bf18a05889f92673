package placement

import (
	"maps"
	"slices"
	"testing"
)

func requireRange(t *testing.T, name string, counts map[uint64]int, lowerBound, upperBound int) {
	t.Helper()
	minimum, maximum := computeRange(counts)
	t.Logf("%s: %d to %d", name, minimum, maximum)
	if minimum < lowerBound || maximum > upperBound {
		t.Errorf("%s is from %d to %d, expected from %d to %d", name, minimum, maximum, lowerBound, upperBound)
	}
}

func computeRange(counts map[uint64]int) (minimum, maximum int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}
