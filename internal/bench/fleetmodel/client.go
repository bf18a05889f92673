package fleetmodel

import (
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/balancer"
)

// overloadLifetime is how long the SDK sends no speculative hedge after an overload refusal.
const overloadLifetime = time.Second

// client is one process, with either a balancer or a pool.
type client struct {
	model                    *model
	balancer                 *balancer.Balancer
	pool                     pool
	advice                   admission.Advice
	retryBudget, hedgeBudget balancer.Budget
	overloadedUntil          time.Duration
	lastAnswered             *balancer.Backend
}

func newClient(m *model) *client {
	c := &client{model: m, retryBudget: balancer.NewRetryBudget(), hedgeBudget: balancer.NewHedgeBudget()}
	if m.variant.pool != poolNone {
		return c
	}
	options := balancer.Options{Random: m.random, Ignored: m.variant.ignored, OnJoin: func(*balancer.Backend) { m.recordDial() }}
	if m.variant.newPolicy != nil {
		options.Policy = m.variant.newPolicy(c)
	}
	c.balancer = balancer.New(options)
	return c
}

// sendStage sends the current stage of a, unless it is a hedge that is not allowed.
func (c *client) sendStage(a *action, isHedge bool) {
	m, now := c.model, c.model.getTime()
	if c.balancer == nil {
		taken := c.pool.takeConnection(m)
		c.sendFrame(a, &frame{gateway: taken.gateway, connection: taken})
		return
	}
	backend, isHealthy := c.balancer.Pick(now, a.previous)
	hedgeDelay := c.balancer.HedgeDelay(now)
	if isHedge {
		if c.balancer.Suspect(now, a.previous) {
			c.sendProbe(a.previous)
		}
		if !isHealthy || !c.allowHedge(a) {
			a.scheduleSend(max(hedgeDelay, (m.now-a.stageStart)/4), false)
			return
		}
		a.nextHedgeAge = balancer.ComputeNextHedgeAge(m.now - a.stageStart)
	}
	f := &frame{gateway: m.findGateway(backend), backend: backend}
	c.balancer.Begin(now, &f.tracked, backend, a.callCount)
	c.sendFrame(a, f)
	a.previous = backend
	a.scheduleSend(hedgeDelay, false)
	if stale := c.balancer.NextProbe(now); stale != nil {
		c.sendProbe(stale)
	}
}

func (c *client) allowHedge(a *action) bool {
	m := c.model
	switch now := m.getTime(); {
	case m.variant.noHedges:
		return false
	case c.balancer.IsStalled(now, a.previous):
		return c.balancer.HasPromptBackend(now) || c.hedgeBudget.Withdraw(now, a.callCount)
	default:
		return m.now-a.stageStart >= a.nextHedgeAge && m.now >= c.overloadedUntil && c.hedgeBudget.Withdraw(now, a.callCount)
	}
}

func (m *model) findGateway(backend *balancer.Backend) *gateway {
	index, err := strconv.Atoi(backend.Address())
	if err != nil {
		panic(err)
	}
	return m.gateways[index]
}

func (c *client) sendFrame(a *action, f *frame) {
	m := c.model
	f.callCount = a.callCount
	f.client, f.action, f.ticket, f.storageDelay = c, a, a.newTicket(), a.storageDelay
	a.inFlight = append(a.inFlight, f)
	f.gateway.concurrency.addToLevel(m.now, a.callCount)
	m.recording.frameCount++
	m.scheduleEvent(m.now+networkDelay, f)
}

func (c *client) sendProbe(backend *balancer.Backend) {
	m := c.model
	m.recording.probeCount++
	m.scheduleEvent(m.now+networkDelay, &frame{client: c, gateway: m.findGateway(backend), backend: backend})
}

func (c *client) handleResponse(f *frame) {
	m := c.model
	switch {
	case f.isAbandoned:
		return
	case f.action == nil:
		c.balancer.RecordReport(m.getTime(), f.backend, f.load)
		return
	case c.balancer == nil:
		c.pool.returnConnection(f.connection)
	case f.isShed():
		c.balancer.RecordReport(m.getTime(), f.backend, f.load)
		c.balancer.Abandon(&f.tracked)
	case f.isRefused:
		c.balancer.Complete(m.getTime(), &f.tracked, f.load, f.callCount)
	default:
		c.balancer.Complete(m.getTime(), &f.tracked, f.load, 0)
	}
	if c.lastAnswered = f.backend; c.balancer != nil && !m.variant.noLocalRefusal {
		c.advice.Record(m.getTime(), f.backend.Address(), &f.ticket, f.shedding)
	}
	if f.isOverloaded {
		c.overloadedUntil = m.now + overloadLifetime
	}
	f.gateway.concurrency.addToLevel(m.now, -f.callCount)
	f.action.handleAnswer(f)
}

// abandonFrame discards the response to f. A pool closes the connection, as HTTP/1.1 clients do.
func (c *client) abandonFrame(f *frame) {
	f.isAbandoned = true
	f.gateway.concurrency.addToLevel(c.model.now, -f.callCount)
	if c.balancer != nil {
		c.balancer.Abandon(&f.tracked)
	}
}
