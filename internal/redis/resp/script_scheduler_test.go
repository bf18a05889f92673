package resp

import (
	"testing"
	"time"
)

func TestScriptDoesNotInheritShortActionDeadline(t *testing.T) {
	server := &Server{options: Options{Timeout: time.Hour}}
	for actionTimeout, expectedCount := range map[time.Duration]int{time.Minute: 1, 30 * time.Minute: 2} {
		deadline := time.Now().Add(actionTimeout)
		scheduler := scriptScheduler{queues: map[string][]*scriptJob{"k": {
			{shedder: shedder{server: server, scope: actionScope{deadline: deadline}}, deadline: deadline, timeout: time.Hour},
			{shedder: shedder{server: server}, deadline: time.Now().Add(time.Hour), timeout: time.Hour},
		}}}
		if jobCount := len(scheduler.takeBatch("k", nil)); jobCount != expectedCount {
			t.Errorf("action_timeout=%s: the batch has %d jobs, expected %d", actionTimeout, jobCount, expectedCount)
		}
	}
}
