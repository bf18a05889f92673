package gateway

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestCallsOnADroppedFlowAreSentOnItsReplacement(t *testing.T) {
	for _, idleTime := range []time.Duration{0, 10 * time.Second} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			c.callGateway(newPut(1, "a")).requireCodes(t, wire.CodeOK)
			advanceTime(idleTime)
			for nodeID := uint64(1); nodeID <= fakeNodeCount; nodeID++ {
				c.network.DropFlows("gateway", formatHost(nodeID))
			}
			var pending []<-chan timedResponse
			// The later calls are refused, and so start an outage of the shard.
			for range 30 {
				for _, operation := range []*wire.Operation{newPut(1, "b"), newGet(1)} {
					request := newRequest(operation)
					request.SetTimeout(10 * time.Second)
					pending = append(pending, c.startCall(request))
				}
				advanceTime(100 * time.Millisecond)
			}
			for index, responses := range pending {
				if result := (<-responses).ResultAt(0); result.Code != wire.CodeOK && (index < 10 || !result.Code.IsRefusal()) {
					t.Errorf("idle_time=%s: call %d ended with %v", idleTime, index, result)
				}
			}
		})
	}
}
