package gateway

import (
	"errors"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// policyPollInterval is how often a request checks whether a newer configuration has arrived.
	policyPollInterval = 5 * time.Millisecond
	// policyRetryInterval spaces the checks of a starting gateway that has not confirmed its policy.
	policyRetryInterval = 100 * time.Millisecond
	// policyWaitBytes covers the goroutine of a request that waits in CheckPolicy.
	policyWaitBytes = 8 << 10
)

var errUnconfirmedPolicy = errors.New(
	"the gateway is starting or shutting down, and cannot confirm with the metadata shard that its tokens are current")

// needsPolicyCheck is true while a revocation can have returned without this gateway, which it waits for only while
// that is listed: the seed's state may be outdated at the start, and a poll may be late after the withdrawal.
func (g *Gateway) needsPolicyCheck() bool {
	return !g.isInitialPolicyChecked.Load() || g.announcement.Err() != nil
}

// CheckPolicy precedes each use of a credential, and returns nil or a refusal. If needsPolicyCheck, it blocks until
// Config.OnConfig has received the cluster's latest configuration, and refuses without a majority of the metadata shard.
func (g *Gateway) CheckPolicy() *wire.Result {
	if !g.needsPolicyCheck() {
		return nil
	}
	if g.view.Load().version == 0 {
		return wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, "the gateway has not reached the cluster yet")
	}
	now, wasListed := time.Now(), g.hasBeenListed.Load()
	deadline := now.Add(2 * stateCheckTimeout)
	check := g.waitForStateCheck(now, deadline)
	for check.revision > g.view.Load().settings.revision && time.Now().Before(deadline) {
		time.Sleep(policyPollInterval)
	}
	if check.revision > g.view.Load().settings.revision || !check.hasMajority {
		return newOutdatedPolicyRefusal()
	}
	// A revocation that commits between this check and the listing does not wait for the gateway.
	if wasListed {
		g.isInitialPolicyChecked.Store(true)
	}
	return nil
}

// waitForInitialPolicy keeps a gateway that uses credentials unlisted until CheckPolicy passes, so that no client discovers it.
func (g *Gateway) waitForInitialPolicy() {
	if g.config.OnConfig == nil {
		return
	}
	if g.isInitialPolicyStarted.Swap(true) {
		<-g.initialPolicyDone
		return
	}
	defer close(g.initialPolicyDone)
	for g.view.Load().version == 0 && g.ctx.Err() == nil {
		time.Sleep(policyPollInterval)
	}
	g.repeatPolicyCheck()
}

// repeatPolicyCheck returns when CheckPolicy passes or the gateway is withdrawn.
func (g *Gateway) repeatPolicyCheck() {
	for failureCount := 0; g.announcement.Err() == nil && g.CheckPolicy() != nil; failureCount++ {
		if failureCount == 0 {
			g.config.Logger.Warn("the gateway refuses requests until most nodes of the metadata shard confirm its tokens and revocations")
		}
		// watchLeadership, which resets silent connections, may not have started.
		for _, node := range g.view.Load().nodes {
			if node.channel.IsSilent() {
				node.channel.Reset()
			}
		}
		contexttime.Sleep(g.announcement, jitter.Spread(policyRetryInterval))
	}
}

// recordListing follows each announcement that a storage node has confirmed. The first starts the last CheckPolicy
// of the gateway's start, so that a later request does not wait for it.
func (g *Gateway) recordListing(node *storageNode) {
	node.hasListedGateway.Store(true)
	if g.config.OnConfig != nil && !g.hasBeenListed.Swap(true) {
		g.startGoroutine(func() {
			g.repeatPolicyCheck()
			g.refreshDirectory()
		})
	}
}

func newOutdatedPolicyRefusal() *wire.Result {
	return wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, errUnconfirmedPolicy.Error())
}

// handleAuthorizedExecute is handleExecute after CheckPolicy, for a call with a credential. It does not block.
func (g *Gateway) handleAuthorizedExecute(call *transport.Call) {
	if call.Grant == nil || !g.needsPolicyCheck() {
		g.handleExecute(call)
		return
	}
	charge := quota.Charge{Pool: g.limiter.Requests, Tenant: &call.GetTenant().Requests, IsInProgress: true}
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
