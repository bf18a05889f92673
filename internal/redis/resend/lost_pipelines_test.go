package resend

import (
	"testing"
	"time"
)

func TestLostPipelineIsRefusedForItsPeriodAndOnce(t *testing.T) {
	var lost lostPipelines
	start := time.Now()
	for hash := range uint64(3) {
		lost.addPipeline(start, pipelineStart{hash: hash}, 5*time.Second)
	}
	for index, step := range []struct {
		age      time.Duration
		hash     uint64
		expected bool
	}{
		{0, 3, false}, {0, 0, true}, {4 * time.Second, 0, true}, {6 * time.Second, 0, false},
		{30 * time.Second, 1, true}, {30 * time.Second, 1, false}, {2 * lostPipelineLifetime, 2, false},
	} {
		if actual := lost.matchResend(start.Add(step.age), &pipelineStart{hash: step.hash}); actual != step.expected {
			t.Errorf("step=%d has is_resend=%t, expected %t", index, actual, step.expected)
		}
	}
	if len(lost.byHash) > 0 {
		t.Errorf("pipeline_count=%d after their lifetime, expected 0", len(lost.byHash))
	}
}
