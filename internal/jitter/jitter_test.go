package jitter

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestEachFunctionCoversExactlyItsRange(t *testing.T) {
	for name, test := range map[string]struct {
		draw     func(time.Duration) time.Duration
		expected []time.Duration
	}{
		"Shorten":  {Shorten, []time.Duration{4, 5, 6, 7, 8}},
		"Lengthen": {Lengthen, []time.Duration{8, 9, 10, 11, 12}},
		"Spread":   {Spread, []time.Duration{6, 7, 8, 9, 10}},
	} {
		drawn := map[time.Duration]bool{}
		for range 1000 {
			drawn[test.draw(8)] = true
		}
		if actual := slices.Sorted(maps.Keys(drawn)); !slices.Equal(actual, test.expected) || test.draw(0) != 0 {
			t.Errorf("%s returned %v for 8ns and %s for 0, expected %v and 0", name, actual, test.draw(0), test.expected)
		}
	}
}
