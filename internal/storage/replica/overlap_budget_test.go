package replica

import (
	"testing"
	"time"
)

func TestOverlapBudgetLimitsOnlyFrequentSmallProposals(t *testing.T) {
	const duration = time.Second
	for name, test := range map[string]struct {
		interval                 time.Duration
		sizeBytes, expectedCount int
	}{
		"moderate rate": {2 * overlapInterval, 100, int(duration / (2 * overlapInterval))},
		"high rate":     {overlapInterval / 10, 100, int(duration/overlapInterval) + maxOverlapBurst - 1},
		"large writes":  {overlapInterval / 10, minUnbudgetedBytes / 2, int(duration / (overlapInterval / 10))},
	} {
		var budget overlapBudget
		count, queued := 0, []*Write{{sizeBytes: test.sizeBytes}, {sizeBytes: test.sizeBytes}}
		for now := time.Duration(0); now < duration; now += test.interval {
			if budget.admitProposal(time.Hour+now, queued) {
				count++
			}
		}
		if count != test.expectedCount {
			t.Errorf("%s: admitted_count=%d, expected %d", name, count, test.expectedCount)
		}
	}
}
