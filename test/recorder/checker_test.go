package main

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestExemptionsExcuseOnlyPossibleHistories(t *testing.T) {
	newEvent := func(kind, outcome string, startSeconds float64, order int64) event {
		start := time.Duration(startSeconds * float64(time.Second))
		return event{Kind: kind, Outcome: outcome, Start: start, End: start + time.Millisecond, Order: order, IsAbsent: kind == kindExpiry}
	}
	newRead := func(startSeconds float64, order int64) event { return newEvent(kindRead, "", startSeconds, order) }
	newUndecided := func(startSeconds float64) event { return newEvent(kindWrite, unknown, startSeconds, 0) }
	first, otherValue := newEvent(kindWrite, applied, 1, 1), newRead(4, 7)
	otherValue.Detail = "other"
	const surplus = "refusal-or-at-most-once"
	for _, test := range []struct {
		name, key string
		events    []event
		expected  []string
	}{
		{"undecided increment applies", "p/n", []event{first, newUndecided(2), newRead(3, 2), newEvent(kindWrite, applied, 4, 3)}, nil},
		{"surplus precedes the undecided increment", "p/n", []event{first, newEvent(kindWrite, applied, 2, 3), newUndecided(3)}, []string{surplus}},
		{"undecided increment applies twice", "p/n", []event{first, newUndecided(2), newRead(3, 3)}, []string{surplus}},
		{"undecided put applies", "p/register", []event{first, newUndecided(2), newRead(3, 7), newRead(4, 7)}, nil},
		{"version precedes the undecided put", "p/register", []event{first, newRead(2, 7), newUndecided(3)}, []string{surplus}},
		{"undecided put has two versions", "p/register", []event{first, newUndecided(2), newRead(3, 7), newRead(4, 9)}, []string{surplus}},
		{"undecided put has two values", "p/register", []event{first, newUndecided(2), newRead(3, 7), otherValue}, []string{"linearizability"}},
		{"expiry within the bound", "p/toggle", []event{first, newEvent(kindExpiry, "", 2, 2), newRead(2.05, 1)}, nil},
		{"late expiry", "p/toggle", []event{first, newEvent(kindExpiry, "", 2, 2), newRead(2.2, 1)}, []string{"ttl"}},
	} {
		for index := range test.events {
			test.events[index].Key = test.key
		}
		if actual := slices.Sorted(maps.Keys(checkHistory(test.events).violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: violated promises=%v, expected %v", test.name, actual, test.expected)
		}
	}
}
