package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// A fencingExecutor fences every operation after delay.
type fencingExecutor struct {
	queueExecutor
	delay time.Duration
}

func (e *fencingExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	time.Sleep(e.delay)
	for range operations {
		results = append(results, wire.NewFailure(wire.CodeRequestFenced, "resolved"))
	}
	return results
}

// A write that arrived during the wait would start a new pipeline, and overtake the failed one.
func TestFailureThatStopsAPipelineWaitsForNoRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 70 * time.Millisecond
		server := NewServer(&fencingExecutor{delay: delay}, Options{})
		defer server.Close()
		c := connectThroughPipe(t, server)
		server.replies.recordFraction(time.Now(), 0.2)
		startedAt := time.Now()
		c.exchange("kvgate.once id set key 1", "-FENCED")
		if elapsed := time.Since(startedAt); elapsed != delay {
			t.Errorf("the error arrived after %s, expected %s", elapsed, delay)
		}
	})
}
