package gateway

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestFullShardRefusesAllWritesOfAnActionsRequest(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		call := func(actionID uint64, operations ...*wire.Operation) timedResponse {
			return <-c.startCall(&wire.Request{Namespace: "default", ActionId: actionID, Operations: operations})
		}
		c.update(func() { c.loads = map[uint64]*wire.Load{1: {FullShardIds: []uint64{1}}} })
		c.setIntercept(func(nodeID uint64, operation *wire.Operation) *wire.Result {
			if nodeID == 1 && operation.AddsData() {
				return fullShardRefusal
			}
			return nil
		})
		call(1, newGet(1)).requireCodes(t, wire.CodeNotFound)
		call(1, newPut(1, "a"), newPut(2, "a"), newGet(3)).requireCodes(t, wire.CodeUnavailable, wire.CodeUnavailable, wire.CodeNotFound)
		call(1, newGet(1), newPut(2, "b")).requireCodes(t, wire.CodeNotFound, wire.CodeOK)
		// Without an action, each storage node decides.
		call(0, newPut(1, "c"), newPut(2, "c")).requireCodes(t, wire.CodeUnavailable, wire.CodeOK)
		advanceTime(fullShardListLifetime)
		call(1, newPut(1, "d"), newPut(2, "d")).requireCodes(t, wire.CodeUnavailable, wire.CodeOK)
	})
}
