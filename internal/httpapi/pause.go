package httpapi

import (
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// A refusal costs about as much as a served call, so clients that ignore retry hints could take the CPU
// from other tenants. Their requests wait, unread beyond the headers, until the hint has passed. The
// headers come first because they name the tenant: a request never waits for another tenant's hint.

// proxyLifetime is how long an address counts as a shared proxy. It spans the replacement of the proxy's
// connections at their age cap.
const proxyLifetime = time.Minute

// maxEnforcedHint bounds a pause. Longer ones would all end together, at half of the timeout.
const maxEnforcedHint = time.Second

// pauseState is what a connection remembers of its tenants and refusals.
type pauseState struct {
	// tenant is that of the previous request.
	tenant *quota.Tenant
	// isShared means that the connection has carried several tenants.
	isShared bool
	// retryAt is the end of the previous response's hint, or zero.
	retryAt time.Time
	// wasInProgress means that the refused request belonged to an action in progress.
	wasInProgress bool
}

// waitForHint pauses the request of a client that ignores hints. The pause counts toward the request's
// timeout and takes at most half of it, so that the response arrives while the client still waits. The request
// is refused if its hint lasts longer.
func (e *exchange) waitForHint() *problem {
	s := e.server
	resumeAt := e.findResumeTime()
	if !resumeAt.After(e.startedAt) || s.proxies.contains(e.connection, e.startedAt) {
		return nil
	}
	// Paused connections leave a quarter of the limit to others, as idle ones do.
	defer s.pausedCount.Add(-1)
	if s.pausedCount.Add(1) > s.getSoftConnectionLimit() {
		return nil
	}
	deadline := e.getReceivedAt().Add(e.call.Timeout())
	pauseDeadline := deadline.Add(-e.call.Timeout() / 2)
	timer := time.NewTimer(min(time.Until(resumeAt), time.Until(pauseDeadline)))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-s.draining.Done():
	case <-e.request.Context().Done():
		return newResultProblem(wire.NewRefusal(wire.CodeOverloaded, time.Until(resumeAt), "the client stopped sending before the previous refusal's Retry-After"), nil)
	}
	e.startedAt = time.Now()
	// A paused connection adds no concurrency, so the pause must not count toward its rebalancing.
	e.resumedAt, e.connection.lastRequestAt = e.startedAt, e.startedAt
	if resumeAt.After(pauseDeadline) || !e.startedAt.Before(deadline) {
		return newResultProblem(wire.NewRefusal(wire.CodeOverloaded, resumeAt.Sub(e.startedAt), "half of the timeout passed before the previous refusal's Retry-After"), nil)
	}
	e.call.SetTimeout(deadline.Sub(e.startedAt))
	return nil
}

// findResumeTime records the request's tenant, and returns when the request may go on.
func (e *exchange) findResumeTime() (resumeAt time.Time) {
	c, now := e.connection, e.startedAt
	previous := c.pauseState
	c.setTenant(e.tenant)
	c.retryAt, c.wasInProgress = time.Time{}, false
	switch {
	case previous.tenant != nil && previous.tenant != e.tenant:
		if !previous.isShared {
			e.server.proxies.add(c, now)
		}
		c.isShared = true
	case previous.isShared:
	case e.call.ActionInProgress && !previous.wasInProgress:
		// A pooled connection may go on to another action, which has been admitted.
	case previous.tenant == nil:
		// A client that opens a connection per call cannot be told from its tenant's other new connections.
		if backoff, isIgnored := e.server.getBackoff(now, e.tenant); isIgnored && e.tenant.Refusals.HasRecentReconnects(now) {
			resumeAt = now.Add(backoff)
		}
	case now.Before(previous.retryAt):
		if _, isIgnored := e.server.getBackoff(now, e.tenant); isIgnored {
			resumeAt = previous.retryAt
		}
	}
	if !resumeAt.IsZero() && e.isProxied {
		return time.Time{}
	}
	return resumeAt
}

// getBackoff adds jitter, so that the paused connections do not resume together. It shortens the backoff near
// the connection limit, because clients that open another connection for each waiting call would use that up.
func (s *Server) getBackoff(now time.Time, tenant *quota.Tenant) (backoff time.Duration, isIgnored bool) {
	if s.options.Limiter.IsDisabled() {
		return 0, false
	}
	if backoff, isIgnored = tenant.Refusals.GetBackoff(now); s.connectionCount.Load() > s.getSoftConnectionLimit() {
		backoff = min(backoff, quota.RetryAfter)
	}
	return backoff - rand.N(backoff/4+1), isIgnored
}

func (e *exchange) hasProxyHeader() bool {
	header := e.request.Header
	return header["Forwarded"] != nil || header["X-Forwarded-For"] != nil || header["Via"] != nil
}

// recordHint notes that the response tells the client to wait because of overload, and returns the hint to
// send. Above the tenant's share of refusals that is longer, since the executor's hint may be shorter than
// the queue that the refusals themselves cause.
func (e *exchange) recordHint(retryAfter time.Duration) time.Duration {
	if e.tenant == nil {
		return retryAfter
	}
	now := time.Now()
	e.tenant.Refusals.RecordRefusal(now, max(now.Sub(e.getReceivedAt()), now.Sub(e.startedAt)))
	backoff, _ := e.server.getBackoff(now, e.tenant)
	retryAfter = max(retryAfter, backoff.Truncate(time.Millisecond))
	enforcedHint := retryAfter
	if retryAfter > maxEnforcedHint {
		enforcedHint = maxEnforcedHint - rand.N(maxEnforcedHint/4)
	}
	e.isRefused, e.connection.retryAt, e.connection.wasInProgress = true, now.Add(enforcedHint), e.call.ActionInProgress
	return retryAfter
}

// setTenant counts the connection for tenant, which may be nil, in place of the previous one.
func (c *connection) setTenant(tenant *quota.Tenant) {
	if tenant == c.tenant {
		return
	}
	if c.tenant != nil {
		c.tenant.Refusals.AddConnections(-1)
	}
	if c.tenant = tenant; tenant != nil {
		tenant.Refusals.AddConnections(1)
	}
}

// recordClose also notes a connection that has carried nothing but one refusal, and so has escaped its hint.
func (c *connection) recordClose(now time.Time) {
	defer c.setTenant(nil)
	if c.requestCount == 1 && now.Before(c.retryAt) {
		c.tenant.Refusals.RecordReconnect(now)
	}
}

// proxySet has the hosts whose connections have carried several tenants. Pausing a new connection of
// such a host, before it has done the same, could exhaust the pool that its other tenants need.
type proxySet struct {
	mutex     sync.Mutex
	expiresAt map[string]time.Time
	prunedAt  time.Time
}

func (s *proxySet) add(c *connection, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.expiresAt == nil {
		s.expiresAt = map[string]time.Time{}
	}
	if now.Sub(s.prunedAt) >= proxyLifetime {
		s.prunedAt = now
		maps.DeleteFunc(s.expiresAt, func(_ string, expiresAt time.Time) bool { return !now.Before(expiresAt) })
	}
	s.expiresAt[c.getRemoteHost()] = now.Add(proxyLifetime)
}

func (s *proxySet) contains(c *connection, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.expiresAt) > 0 && now.Before(s.expiresAt[c.getRemoteHost()])
}

func (c *connection) getRemoteHost() string {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String()) // Addresses without a port share the empty host.
	return host
}
