package gateway

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/wire"
)

// recordTelemetry returns the window in which request was executed.
func (c *fakeCluster) recordTelemetry(request *wire.Request) *wire.Telemetry {
	c.gateway.telemetry.Report(time.Now(), 0, 0)
	c.gateway.Execute(c.t.Context(), request)
	advanceTime(telemetry.ReportInterval)
	return c.gateway.telemetry.Report(time.Now(), 0, 0)
}

func TestActionWithRefusedOperationCountsAsRefused(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.setIntercept(func(nodeID uint64, _ *wire.Operation) *wire.Result {
			if nodeID != 2 {
				return nil
			}
			return wire.NewRefusal(wire.CodeOverloaded, time.Second, "the node is overloaded")
		})
		for _, testCase := range []struct {
			request              *wire.Request
			expectedRefusedCount uint64
		}{{newRequest(newPut(1, "value")), 0}, {newRequest(newPut(1, "value"), newPut(2, "value")), 1}} {
			if actions := c.recordTelemetry(testCase.request).Actions; len(actions) != 1 || actions[0].RefusedCount != testCase.expectedRefusedCount {
				t.Errorf("actions=%v, expected one with refused_count=%d", actions, testCase.expectedRefusedCount)
			}
		}
	})
}

func TestTimedOutCallsAreReported(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		request := newRequest(newGet(1), newPut(2, "value"))
		request.SetTimeout(50 * time.Millisecond)
		c.network.SetLatency(100*time.Millisecond, 0)
		if count := c.recordTelemetry(request).TimedOutCallCount; count != 2 {
			t.Errorf("timed_out_call_count=%d, expected 2", count)
		}
		c.network.SetLatency(time.Millisecond, 0)
		advanceTime(time.Second)
	})
}
