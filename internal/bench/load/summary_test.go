package load

import (
	"testing"

	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

func TestBrokenAndMidwayRatios(t *testing.T) {
	var recorded, decoded Summary
	for _, outcome := range []workload.Outcome{
		{Status: target.OK, HasAnswer: true, HasAppliedWrite: true},
		{Status: target.Refused},
		{Status: target.Unknown},
		{Status: target.Refused, HasAnswer: true},
		{Status: target.Refused, HasAnswer: true, HasAppliedWrite: true},
		{Status: target.Unknown, HasUnknownWrite: true},
	} {
		recorded.recordAction(outcome, 0, 0)
	}
	decoded.AddCompact(new(recorded.Compact()))
	total := MergeSummaries([]*Summary{&recorded, &decoded})
	if total.BrokenRatio() != 2.0/4 || total.MidwayFailureRatio() != 3.0/5 || total.UnknownWriteCount != 2 {
		t.Errorf("broken=%v, midway=%v, unknown writes=%d; expected 0.5, 0.6 and 2", total.BrokenRatio(), total.MidwayFailureRatio(), total.UnknownWriteCount)
	}
}
