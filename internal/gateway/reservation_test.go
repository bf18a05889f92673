package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func (c *fakeCluster) startTenantCall(tenant string, operations ...*wire.Operation) <-chan timedResponse {
	request := newRequest(operations...)
	request.Tenant = tenant
	return c.startCall(request)
}

func TestContendedTenantReservesLargeReadsFirst(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.callGateway(newPut(1, strings.Repeat("x", 1<<20)), newPut(4, "small")).requireCodes(t, wire.CodeOK, wire.CodeOK)
		requireRead := func(tenant string, expectedFrameCount int, expected wire.Code) {
			t.Helper()
			frameCount := len(c.getFrames(1))
			(<-c.startTenantCall(tenant, newGet(1))).requireCodes(t, expected)
			if frameCount = len(c.getFrames(1)) - frameCount; frameCount != expectedFrameCount {
				t.Fatalf("tenant %q sent %d frames, expected %d", tenant, frameCount, expectedFrameCount)
			}
		}
		requireRead("slow", 1, wire.CodeOK)
		unread := quota.Charge{Pool: c.gateway.limiter.Responses, Tenant: &c.gateway.limiter.GetTenant("slow").Responses}
		unread.Add(int(quota.GatewayLimits.ResponseBytes * 3 / 4))
		requireRead("slow", 1, wire.CodeOverloaded)
		requireRead("slow", 1, wire.CodeOverloaded)
		if frames := c.getFrames(1); frames[len(frames)-1].ReservedResponseBytes != quota.MaxSmallBytes {
			t.Errorf("reserved_response_bytes=%d, expected the node to keep the value", frames[len(frames)-1].ReservedResponseBytes)
		}
		(<-c.startTenantCall("slow", newGet(4), newPut(4, "written"))).requireCodes(t, wire.CodeOK, wire.CodeOK)
		requireRead("other", 1, wire.CodeOK)
		// Room for the result once is enough, although its fragments arrive while it is reserved.
		unread.Release()
		others := quota.Charge{Pool: c.gateway.limiter.Responses}
		others.Add(int(quota.GatewayLimits.ResponseBytes) - 2<<20)
		requireRead("slow", 2, wire.CodeOK)
		others.Release()
		advanceTime(2 * quota.EvictionInterval)
		requireRead("slow", 1, wire.CodeOK)
	})
}

func TestPutsToPausedLeaderSpareOtherNodesAndTenants(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		value := strings.Repeat("x", 16<<10)
		c.network.Pause(formatHost(1))
		var responses []<-chan timedResponse
		for range 1600 {
			responses = append(responses, c.startTenantCall("heavy", newPut(1, value)))
		}
		advanceTime(100 * time.Millisecond)
		for _, tenant := range []string{"heavy", "other"} {
			(<-c.startTenantCall(tenant, newPut(2, value), newGet(2))).requireCodes(t, wire.CodeOK, wire.CodeOK)
		}
		(<-c.startTenantCall("other", newPut(2, strings.Repeat("x", 1<<20)))).requireCodes(t, wire.CodeOK)
		(<-c.startTenantCall("heavy", newPut(1, value))).requireCodes(t, wire.CodeOverloaded)
		waiting := c.startTenantCall("other", newPut(1, value))
		advanceTime(100 * time.Millisecond)
		c.network.Resume(formatHost(1))
		(<-waiting).requireCodes(t, wire.CodeOK)
		for _, response := range responses {
			<-response
		}
	})
}
