package schedulerdelay

import (
	"testing"
	"testing/synctest"
	"time"
)

// Run starts late, as its goroutine would in a long run queue.
func TestEstimateIncludesTheSampleInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := NewMonitor()
		expectEstimateAfter := func(elapsed, expected time.Duration) {
			t.Helper()
			time.Sleep(elapsed)
			if delay := monitor.EstimateDelay(time.Now()); delay != expected {
				t.Errorf("delay=%s, expected %s", delay, expected)
			}
		}
		expectEstimateAfter(time.Second, 0)
		monitor.RecordCalls(callsPerSample)
		expectEstimateAfter(samplePeriod, 0)
		expectEstimateAfter(time.Second, time.Second)
		go monitor.Run(t.Context())
		expectEstimateAfter(time.Second, 0)
	})
}
