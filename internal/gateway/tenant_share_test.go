package gateway

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestLargestPutIsDecodedWhileAnotherTenantHasItsShare(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		pool := c.gateway.limiter.Requests
		held := quota.Charge{Pool: pool, Tenant: &c.gateway.limiter.GetTenant("heavy").Requests}
		held.Add(int(pool.Limit() * 3 / 4))
		defer held.Release()
		c.callGateway(newPut(1, strings.Repeat("v", wire.MaxValueBytes))).requireCodes(t, wire.CodeOK)
	})
}

func TestWatchersOfOneTenantLeaveRoomForOthers(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		countRefusedWatchers := func(tenant string, watcherCount int) int64 {
			(<-c.startCall(&wire.Request{Namespace: "default", Tenant: tenant, Operations: []*wire.Operation{newGet(1)}})).requireCodes(t, wire.CodeNotFound)
			list, _ := c.gateway.directory.getList()
			var refusedCount atomic.Int64
			for range watcherCount {
				request := &wire.WatchGatewaysRequest{KnownDigest: list.Digest, MaxWaitMs: 10_000}
				if _, err := c.client.Start(wire.Method_METHOD_WATCH_GATEWAYS, request, func([]byte, error) { refusedCount.Add(1) }); err != nil {
					t.Fatal(err)
				}
			}
			advanceTime(100 * time.Millisecond)
			return refusedCount.Load()
		}
		c.gateway.directory.watchers = quota.NewPool(100)
		if heavy, other := countRefusedWatchers("heavy", 100), countRefusedWatchers("other", 10); heavy != 26 || other != 0 {
			t.Errorf("%d and %d watchers were refused, expected 26 and 0", heavy, other)
		}
	})
}
