package httpapi

import (
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
)

// Shedding controls the requests that are served. It cannot control the overhead of a client that ignores it: its
// connections and its refusals. That work takes turns in a fair queue. HTTP/1 carries one
// request at a time, so a response that waits also keeps the server from reading its connection.

// The costs are in microseconds of CPU time. journal/fair-queue.md has their measurement and the tuning.
const (
	refusalCost    = 40
	connectionCost = 50
	handshakeCost  = 500
	// These apply to a request that is refused only after it has been admitted, or after its body has been decoded.
	executionCost = 120
	byteCost      = 0.004
	// A served request pays for servedCredit of its tenant's overhead, which shedding thereby controls too. So a
	// burst of up to ten times the capacity is refused at once, however busy the CPU is.
	servedCredit = 10 * refusalCost
	// windowCost of overhead passes in the time that one request waits for the CPU, so a request finds about that much ahead of it.
	windowCost = 50
	burstCost  = 2000
	// maxDelaySample sets the lowest rate, which is that of a server that is busy for other reasons.
	maxDelaySample   = 8 * time.Millisecond
	delaySampleCount = 16
)

// unknownTenant is charged for each new connection, and refunded once that has been served.
type unknownTenant struct{}

// delayMeter is a moving average of the requests' wait for the CPU. Concurrent updates may lose a sample.
type delayMeter struct{ meanNanos atomic.Int64 }

func (m *delayMeter) addSample(delay time.Duration) {
	m.meanNanos.Add((int64(min(max(delay, 0), maxDelaySample)) - m.meanNanos.Load()) / delaySampleCount)
}

func (m *delayMeter) computeOverheadRate(time.Time) float64 {
	return windowCost / max(time.Duration(m.meanNanos.Load()), time.Microsecond).Seconds()
}

// waitForTurn reports whether the work had to wait. After work.MaxWait it goes on out of turn.
func (s *Server) waitForTurn(work quota.Work) bool {
	isTurn, hasWaited := s.overhead.Wait(s.draining, work)
	// The bound keeps the debt of a flood from outlasting it.
	if !isTurn && s.overhead.PredictWait(time.Now(), work.Tenant, true) < quota.RetryAfter {
		s.overhead.Charge(time.Now(), work.Tenant, work.Cost)
	}
	return hasWaited
}

// waitToAccept precedes the first read of stream. Later connections wait in the kernel meanwhile.
func (s *Server) waitToAccept(stream *rejectingConn) {
	if s.waitForTurn(quota.Work{Tenant: unknownTenant{}, Cost: stream.getOpeningCost(), MaxWait: quota.MaxAcceptedWait}) {
		s.acceptResumedAt = time.Now()
	}
}

func (c *rejectingConn) getOpeningCost() float64 {
	if _, isSecure := c.Conn.(securedConn); isSecure {
		return connectionCost + handshakeCost
	}
	return connectionCost
}

// waitToRefuse precedes a response that serves nothing. If the port has no room for another waiting connection, it
// ends the connection instead, so that the client waits to be accepted.
func (e *exchange) waitToRefuse() {
	e.isRefused = true
	if !e.isAuthenticated {
		return // The connection ends, and must stay evictable until then.
	}
	if !e.protectConnection() {
		e.writer.Header()["Connection"] = connectionClose
		return
	}
	defer e.unprotectConnection()
	cost := float64(refusalCost)
	if e.isBodyRead {
		cost += byteCost * float64(max(e.request.ContentLength, 0))
	}
	if e.wasAdmitted {
		cost += executionCost
	}
	if e.request.Close || e.writer.Header()["Connection"] != nil {
		cost += e.connection.stream.getOpeningCost()
	}
	// A short timeout must not be a way around the queue.
	maxWait := max(e.call.Timeout()-time.Since(e.startedAt), quota.MaxAcceptedWait)
	if e.server.waitForTurn(quota.Work{Tenant: e.tenant, Cost: cost, MaxWait: maxWait}) {
		// A waiting connection adds no concurrency, so the wait must not count toward its rebalancing.
		e.connection.lastRequestAt = time.Now()
	}
}

// refundOverhead follows a request that has been served.
func (e *exchange) refundOverhead() {
	c, s := e.connection, e.server
	if !c.hasBeenServed {
		c.hasBeenServed = true
		s.overhead.Refund(unknownTenant{}, c.stream.getOpeningCost())
	}
	// The transfer of a large response has used that credit.
	if e.download.charge.Size() == 0 {
		s.overhead.Refund(e.tenant, servedCredit)
	}
}
