package admission

import (
	"testing"
	"time"
)

func TestLimitOfFastNodeLeavesHalfOfTheTimeoutForEveryStageCount(t *testing.T) {
	server := newScriptedServer(func(s *scriptedServer, _ int) { s.ObserveDelay(s.now, Writes, 3*time.Millisecond) })
	for stageCount := 1.0; stageCount <= maxStageCount; stageCount++ {
		server.demand.stageCount = stageCount
		if totalSeconds := stageCount * server.computeTargetsLocked(Writes).limit; totalSeconds > modelTimeout.Seconds()/2 {
			t.Fatalf("stage_count=%.0f allows a total delay of %.2f s, expected at most half of timeout=%s", stageCount, totalSeconds, modelTimeout)
		}
	}
}
