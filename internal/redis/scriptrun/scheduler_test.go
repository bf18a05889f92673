package scriptrun

import (
	"testing"
	"time"
)

func TestScriptDoesNotInheritShortActionDeadline(t *testing.T) {
	now := time.Now()
	for actionTimeout, expectedCount := range map[time.Duration]int{time.Minute: 1, 30 * time.Minute: 2} {
		jobs, _, _ := new(Scheduler).selectJobs([]*Job{
			{Deadline: now.Add(actionTimeout), Timeout: time.Hour, DeadlineFailure: deadlineRefusal},
			{Deadline: now.Add(time.Hour), Timeout: time.Hour},
		}, now)
		if len(jobs) != expectedCount {
			t.Errorf("action_timeout=%s: the batch has %d jobs, expected %d", actionTimeout, len(jobs), expectedCount)
		}
	}
}
