package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/balancer"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func (c *fakeCluster) configureTenant(tenant *wire.Tenant) {
	c.update(func() {
		c.state.Version++
		c.state.Config.Revision++
		c.state.Config.Tenants = []*wire.Tenant{tenant}
	})
	advanceTime(time.Millisecond)
}

func newTenantRequest(tenant string, isInProgress bool) *wire.Request {
	request := newRequest(newPut(1, "a"))
	request.Tenant, request.ActionInProgress = tenant, isInProgress
	return request
}

func TestTenantRateLimit(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		countServed := func(tenant string, isInProgress bool) (servedCount int) {
			var responses []<-chan timedResponse
			for range 30 {
				responses = append(responses, c.startCall(newTenantRequest(tenant, isInProgress)))
			}
			for _, response := range responses {
				if (<-response).ResultAt(0).Code == wire.CodeOK {
					servedCount++
				}
			}
			return servedCount
		}
		requireServed := func(description, tenant string, isInProgress bool, expectedCount int) {
			t.Helper()
			if servedCount := countServed(tenant, isInProgress); servedCount != expectedCount {
				t.Errorf("%s: %d calls served, expected %d", description, servedCount, expectedCount)
			}
		}
		c.configureTenant(&wire.Tenant{Name: "limited", MaxCallsPerSecond: 10})
		requireServed("the first burst", "limited", false, 10)
		requireServed("another tenant", "other", false, 30)
		c.configureTenant(&wire.Tenant{Name: "limited", MaxCallsPerSecond: 10, Weight: 2})
		requireServed("after a revision", "limited", false, 0)
		advanceTime(500 * time.Millisecond)
		requireServed("after half a second", "limited", false, 5)
		requireServed("actions in progress", "limited", true, 10)

		refusal := c.gateway.CheckEarlyAdmission(time.Now(), &wire.Request{Tenant: "limited", ActionId: 1}, 1)
		if refusal == nil || !strings.Contains(refusal.Detail.Message, "max_calls_per_second=10") {
			t.Fatalf("CheckEarlyAdmission returned %v", refusal)
		}
		advanceTime(refusal.RetryAfter())
		requireServed("after the hint", "limited", false, 1)
		c.configureTenant(&wire.Tenant{Name: "limited"})
		requireServed("without the limit", "limited", false, 30)
	})
}

func TestTenantOutstandingLimit(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.configureTenant(&wire.Tenant{Name: "limited", MaxOutstandingCalls: 1})
		c.network.Pause(formatHost(1))
		first, other := c.startCall(newTenantRequest("limited", false)), c.startCall(newTenantRequest("other", false))
		advanceTime(time.Millisecond)
		(<-c.startCall(newTenantRequest("limited", false))).requireCodes(t, wire.CodeOverloaded)
		// Actions in progress may reach twice the limit, and a batch may cross that.
		batch := newRequest(newPut(1, "a"), newPut(1, "b"), newPut(1, "c"))
		batch.Tenant, batch.ActionInProgress = "limited", true
		inProgress := c.startCall(batch)
		advanceTime(time.Millisecond)
		// Further ones wait, as long as their timeouts allow.
		brief := newTenantRequest("limited", true)
		brief.SetTimeout(20 * time.Millisecond)
		waiting := c.startCall(newTenantRequest("limited", true))
		(<-c.startCall(brief)).requireCodes(t, wire.CodeOverloaded)
		c.network.Resume(formatHost(1))
		(<-waiting).requireCodes(t, wire.CodeOK)
		(<-inProgress).requireCodes(t, wire.CodeOK, wire.CodeOK, wire.CodeOK)
		(<-first).requireCodes(t, wire.CodeOK)
		(<-other).requireCodes(t, wire.CodeOK)
		(<-c.startCall(newTenantRequest("limited", false))).requireCodes(t, wire.CodeOK)
	})
}

func TestOutstandingLimitCompletesActionsThatWiden(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		const actionCount, laterCallCount = 20, 50
		c.configureTenant(&wire.Tenant{Name: "limited", MaxOutstandingCalls: actionCount})
		c.network.Pause(formatHost(1))
		var responses []<-chan timedResponse
		for range actionCount {
			request := newTenantRequest("limited", true)
			for len(request.Operations) < laterCallCount {
				request.Operations = append(request.Operations, newGet(1))
			}
			responses = append(responses, c.startCall(request))
		}
		advanceTime(time.Millisecond)
		c.network.Resume(formatHost(1))
		for _, response := range responses {
			for _, result := range (<-response).Results[:laterCallCount] {
				if result.Code != wire.CodeOK && result.Code != wire.CodeNotFound {
					t.Fatalf("result=%v, expected an answer of the store", result)
				}
			}
		}
		(<-c.startCall(newTenantRequest("limited", false))).requireCodes(t, wire.CodeOK)
	})
}

func TestUsedResponseBudgetNeverReportsAnAppliedWriteAsRefused(t *testing.T) {
	const limitBytes = 1 << 20
	limits := quota.Limits{RequestBytes: limitBytes, ResponseBytes: limitBytes}
	runWithCluster(t, Config{Limits: limits}, func(t *testing.T, c *fakeCluster) {
		c.callGateway(newPut(1, strings.Repeat("x", limitBytes/2)), newPut(2, "small")).requireCodes(t, wire.CodeOK, wire.CodeOK)
		large, small := quota.Charge{Pool: c.gateway.limiter.Responses}, quota.Charge{Pool: c.gateway.limiter.Responses}
		large.Add(limitBytes)
		c.callGateway(newGet(2)).requireCodes(t, wire.CodeOK)
		// The transport discards this response, and the write's result with it.
		c.callGateway(newGet(1), newPut(1, "applied")).requireCodes(t, wire.CodeOverloaded, wire.CodeOutcomeUnknown)
		small.Add(limitBytes / 4)
		c.callGateway(newGet(2), newPut(2, "applied")).requireCodes(t, wire.CodeOverloaded, wire.CodeOK)
		large.Release()
		small.Release()
		c.callGateway(newGet(1), newGet(2)).requireCodes(t, wire.CodeOK, wire.CodeOK)
	})
}

func TestConcurrencyRatioFollowsTrafficAndExpires(t *testing.T) {
	var g Gateway
	now := time.Unix(1, 0)
	for range 30 {
		now = now.Add(balancer.ConcurrencyReportInterval)
		g.concurrency.RecordCompletion(12, balancer.ConcurrencyReportInterval)
		g.concurrency.ObserveFleetMean(now, 4)
	}
	if ratio := g.ConcurrencyRatio(now); ratio < 2.99 || ratio > 3 {
		t.Errorf("ratio=%v, expected 3", ratio)
	}
	if ratio := g.ConcurrencyRatio(now.Add(time.Second)); ratio != 0 {
		t.Errorf("ratio=%v without traffic, expected 0", ratio)
	}
}
