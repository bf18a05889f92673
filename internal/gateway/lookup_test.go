package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func newLookup(requestID string) *wire.Operation {
	return &wire.Operation{Type: wire.OpLookup, RequestId: []byte(requestID)}
}

func newPutWithID(shardID uint64, requestID string) *wire.Operation {
	put := newPut(shardID, "value")
	put.RequestId = []byte(requestID)
	return put
}

func TestNativeLookupAsksOneShard(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		requestID := string(wire.NewRequestID(time.Now(), wire.HashKey(findPartition(2))))
		c.callGateway(newPutWithID(2, requestID))
		response := c.callGateway(newLookup(requestID))
		if !response.Results[0].GetDetail().GetOutcome().GetApplied() || len(c.getFrames(1))+len(c.getFrames(3)) > 0 {
			t.Errorf("response=%v, expected applied, from node 2 alone", response)
		}
	})
}

func TestLookupNeverReachesMetadataShard(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.setIntercept(func(_ uint64, operation *wire.Operation) *wire.Result {
			if operation.RoutingHash(nil) == wire.MetadataHash {
				t.Errorf("forwarded %v", operation)
			}
			return nil
		})
		c.callGateway(newLookup(string(wire.NewRequestID(time.Now(), wire.MetadataHash)))).requireCodes(t, wire.CodeOK)
	})
}

func TestOpaqueLookupAsksEveryShard(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.callGateway(newPutWithID(5, "once"), newPutWithID(1, "twice"), newPutWithID(6, "twice"))
		response := c.callGateway(newLookup("once"), newGet(5), newLookup("never"), newLookup("twice"))
		response.requireCodes(t, wire.CodeOK, wire.CodeOK, wire.CodeOK, wire.CodeInvalidArgument)
		if once, never := response.Results[0].Detail.Outcome, response.Results[2].Detail.Outcome; !once.Applied || never.Applied || never.Final {
			t.Errorf("outcomes=%v and %v, expected applied and not final", once, never)
		}

		c.electLeader(3, 0, false)
		c.callGateway(newLookup("once")).requireCodes(t, wire.CodeUnavailable)
		c.setIntercept(func(nodeID uint64, _ *wire.Operation) *wire.Result {
			if nodeID == 1 {
				return &wire.Result{Code: wire.CodeRequestIDExpired}
			}
			return nil
		})
		c.callGateway(newLookup("old")).requireCodes(t, wire.CodeRequestIDExpired)
	})
}

// The lookups' parts also overflow the frame of node 1, which the fake would reject.
func TestOpaqueLookupsAreRateLimited(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		const getCount = wire.MaxBatchOperations - quota.LookupBurst - 1
		c.callGateway(slices.Concat(
			slices.Repeat([]*wire.Operation{newGet(1)}, getCount), slices.Repeat([]*wire.Operation{newLookup("id")}, quota.LookupBurst+1),
		)...).requireCodes(t, slices.Concat(
			slices.Repeat([]wire.Code{wire.CodeNotFound}, getCount), slices.Repeat([]wire.Code{wire.CodeOK}, quota.LookupBurst), []wire.Code{wire.CodeOverloaded},
		)...)
		other := newRequest(slices.Repeat([]*wire.Operation{newLookup("id")}, 40)...)
		other.Tenant = "other"
		(<-c.startCall(other)).requireCodes(t, slices.Repeat([]wire.Code{wire.CodeOK}, 40)...)
		// The first tenant may hold what is free, which is 40 less than it holds. Each drained lookup gains it 2.
		advanceTime(20 * time.Second / quota.LookupsPerSecond)
		c.callGateway(newLookup("id")).requireCodes(t, wire.CodeOverloaded)
		advanceTime(time.Second / quota.LookupsPerSecond)
		c.callGateway(newLookup("id")).requireCodes(t, wire.CodeOK)
	})
}
