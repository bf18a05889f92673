package check

import (
	"testing"

	"github.com/kiwave/kvgate/internal/bench/target"
)

func TestSharedCallsAreComparedAcrossCheckers(t *testing.T) {
	writes := []SharedWrite{
		{Sequence: 1, Status: target.OK, Version: 10, Start: 0, End: 10},
		{Sequence: 2, Status: target.OK, Version: 20, Start: 20, End: 30},
		{Sequence: 3, Status: target.Refused, Start: 40, End: 50},
		{Sequence: 4, Status: target.Unknown, Start: 60, End: 70},
	}
	for name, test := range map[string]struct {
		calls    SharedCalls
		expected Rule
	}{
		"concurrent read":    {SharedCalls{Reads: []SharedRead{{Sequence: 1, Version: 10, LastStart: 30, FirstEnd: 90}}}, ""},
		"late unknown write": {SharedCalls{Reads: []SharedRead{{Sequence: 4, Version: 30, LastStart: 90, FirstEnd: 95}}}, ""},
		"other key":          {SharedCalls{Writes: []SharedWrite{{Key: 1, Sequence: 1, Status: target.OK, Version: 5, Start: 80, End: 90}}}, ""},
		"read after write":   {SharedCalls{Reads: []SharedRead{{Sequence: 1, Version: 10, LastStart: 31, FirstEnd: 15}}}, RuleStale},
		"read after read": {SharedCalls{Reads: []SharedRead{
			{Sequence: 4, Version: 30, LastStart: 60, FirstEnd: 80}, {Sequence: 2, Version: 20, LastStart: 81, FirstEnd: 90},
		}}, RuleStale},
		"write after write": {SharedCalls{Writes: []SharedWrite{{Sequence: 1, Status: target.OK, Version: 15, Start: 31, End: 40}}}, RuleStale},
		"shared version":    {SharedCalls{Writes: []SharedWrite{{Sequence: 1, Status: target.OK, Version: 20, Start: 20, End: 30}}}, RuleStale},
		"refused write":     {SharedCalls{Reads: []SharedRead{{Sequence: 3, Version: 30, LastStart: 50, FirstEnd: 60}}}, RuleRefusedApplied},
		"second version":    {SharedCalls{Reads: []SharedRead{{Sequence: 2, Version: 25, LastStart: 50, FirstEnd: 60}}}, RuleExtraWrite},
		"future write":      {SharedCalls{Reads: []SharedRead{{Sequence: 4, Version: 30, LastStart: 50, FirstEnd: 55}}}, RuleExtraWrite},
		"no such write":     {SharedCalls{Reads: []SharedRead{{Writer: 1, Sequence: 2, Version: 30, LastStart: 50, FirstEnd: 55}}}, RuleExtraWrite},
	} {
		var rule Rule
		verdict := CompareSharedCalls([]*SharedCalls{{Writes: writes}, &test.calls})
		if len(verdict.Samples) > 0 {
			rule = verdict.Samples[0].Rule
		}
		if rule != test.expected || verdict.ViolationCount > 1 {
			t.Errorf("%s: verdict=%+v, expected rule=%q", name, verdict, test.expected)
		}
	}
}
