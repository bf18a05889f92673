package gateway

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestEveryCommandOfARedisProgramCountsTowardTheQuota(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.configureTenant(&wire.Tenant{Name: "limited", MaxCallsPerSecond: 10})
		command := rediscmd.AppendCommand(nil, bytes.Fields([]byte("incr k")))
		isRefusedAfter := func(commandCount int) bool {
			request := newTenantRequest("limited", false)
			program := append(rediscmd.AppendProgramHeader(nil, wire.RedisWrites|wire.RedisAddsData), bytes.Repeat(command, commandCount)...)
			request.Operations = []*wire.Operation{{Type: wire.OpRedisWrite, PartitionKey: []byte("k"), Value: program, RequestId: []byte{byte(commandCount)}}}
			<-c.startCall(request)
			refusal := c.gateway.CheckEarlyAdmission(time.Now(), &wire.Request{Tenant: "limited", ActionId: 1}, 1)
			return strings.Contains(refusal.GetDetail().GetMessage(), "max_calls_per_second=10")
		}
		if isRefusedAfter(8) || !isRefusedAfter(3) {
			t.Error("expected a quota of 10 calls to allow a call after 8 commands, and none after 11")
		}
	})
}
