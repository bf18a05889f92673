package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRequestThatCannotMeetItsDeadlineIsRefusedOnlyDuringShedding(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		const residence = 50 * time.Millisecond
		call := func(tenant string, timeout time.Duration) timedResponse {
			request := newRequest(newPut(1, "value"))
			request.Tenant, request.ActionId, request.ActionInProgress = tenant, 1, true
			request.SetTimeout(timeout)
			return <-c.startCall(request)
		}
		load := newRefusingLoad(t, "heavy")
		load.ResidenceUs = uint32(residence.Microseconds())
		c.update(func() { c.loads = map[uint64]*wire.Load{1: load} })
		for range 200 {
			call("heavy", 2*residence).requireCodes(t, wire.CodeOK)
			advanceTime(time.Millisecond)
		}
		refused := call("heavy", residence/2)
		refused.requireCodes(t, wire.CodeOverloaded)
		if message := refused.ResultAt(0).GetDetail().GetMessage(); !strings.Contains(message, causeDeadline) || refused.Load.IsShed {
			t.Errorf("message=%q and is_shed=%t, expected a refusal for the deadline", message, refused.Load.IsShed)
		}
		call("quiet", residence/2).requireCodes(t, wire.CodeOK)
		advanceTime(admission.ReportLifetime)
		call("heavy", residence/2).requireCodes(t, wire.CodeOK)
	})
}
