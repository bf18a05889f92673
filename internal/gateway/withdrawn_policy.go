package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/ledger"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// policyPollInterval is how often a request checks whether a newer configuration has arrived.
	policyPollInterval = 5 * time.Millisecond
	// policyWaitBytes covers the goroutine of a request that waits in CheckPolicy.
	policyWaitBytes = 8 << 10
)

// CheckPolicy precedes each use of a token. A revocation waits only for the listed gateways, so one that has withdrawn
// blocks until Config.OnConfig has received the cluster's latest configuration. It returns nil or a refusal.
func (g *Gateway) CheckPolicy() *wire.Result {
	if g.announcement.Err() == nil {
		return nil
	}
	if now := time.Now(); g.view.Load().version != 0 {
		deadline := now.Add(2 * stateCheckTimeout)
		for check := g.waitForStateCheck(now, deadline); check.hasMajority && time.Now().Before(deadline); time.Sleep(policyPollInterval) {
			if check.revision <= g.view.Load().settings.revision {
				return nil
			}
		}
	}
	return newOutdatedPolicyRefusal()
}

func newOutdatedPolicyRefusal() *wire.Result {
	return wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, "the gateway is shutting down, and cannot confirm that its tokens are current")
}

// handleAuthorizedExecute is handleExecute after CheckPolicy, for a call with a credential. It does not block.
func (g *Gateway) handleAuthorizedExecute(call *transport.Call) {
	if call.Grant == nil || g.announcement.Err() == nil {
		g.handleExecute(call)
		return
	}
	charge := ledger.Charge{Pool: g.ledger.Requests, Tenant: &call.GetTenant().Requests, IsInProgress: true}
	if !charge.TryAdd(policyWaitBytes+len(call.Payload)) || !g.startGoroutine(func() {
		refusal := g.CheckPolicy()
		if charge.Release(); refusal != nil || call.Grant.GetContext().Err() != nil {
			call.Reply(g.newFailureResponse(time.Now(), newOutdatedPolicyRefusal()))
		} else {
			g.handleExecute(call)
		}
	}) {
		charge.Release()
		call.Reply(g.newFailureResponse(time.Now(), newOutdatedPolicyRefusal()))
	}
}
