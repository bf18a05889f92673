package httpapi

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/quota"
)

// Shedding controls the requests that are served. It cannot control the overhead of a client that ignores it: its
// connections and its refusals. That work takes turns in a fair queue. HTTP/1 carries one request at a time,
// so a response that waits also keeps the server from reading its connection.

// The costs are in microseconds of CPU time. journal/fair-queue.md has their measurement and the tuning.
const (
	refusalCost    = 40
	connectionCost = 50
	handshakeCost  = 500
	// abandonedCost is what a connection costs besides its opening if its client times out.
	abandonedCost = 150
	// These apply to a request that is refused only after it has been admitted, or after its body has been decoded.
	executionCost = 120
	byteCost      = 0.004
	// A served request pays for servedCredit of its tenant's overhead, which shedding thereby controls too. So a
	// burst of up to ten times the capacity is refused at once, however busy the CPU is.
	servedCredit = 10 * refusalCost
	// windowCost of overhead passes in the time that one request waits for the CPU, so a request finds about that much ahead of it.
	windowCost = 50
	burstCost  = 16_000
	// maxDelaySample sets the lowest rate, which is that of a server that is busy for other reasons.
	maxDelaySample   = 8 * time.Millisecond
	delaySampleCount = 16
)

// unknownTenant is charged for each new connection, and refunded once that has been served.
type unknownTenant struct{}

// delayMeter is a moving average of the requests' wait for the CPU. It fades without samples, because connections
// that send no request would otherwise keep the rate of an earlier stall. Concurrent updates may lose a sample.
type delayMeter struct{ meanNanos, sampledAtNanos atomic.Int64 }

func (m *delayMeter) addSample(now time.Time, delay time.Duration) {
	mean := m.getMean(now)
	m.meanNanos.Store(int64(mean + (min(max(delay, 0), maxDelaySample)-mean)/delaySampleCount))
	m.sampledAtNanos.Store(monotonic.ConvertToNanos(now))
}

func (m *delayMeter) getMean(now time.Time) time.Duration {
	ageNanos := max(monotonic.ConvertToNanos(now)-m.sampledAtNanos.Load(), 0)
	return time.Duration(float64(m.meanNanos.Load()) * math.Exp(-float64(ageNanos)/float64(quota.RetryAfter)))
}

// computeOverheadRate also uses the delay of the gateway's other requests. A request on a connection that has
// waited to be accepted shows too short a delay.
func (s *Server) computeOverheadRate(now time.Time) float64 {
	delay := s.cpuDelay.getMean(now)
	if fleet := s.options.Fleet; fleet != nil {
		delay = max(delay, min(fleet.GetQueueDelay(now), maxDelaySample))
	}
	return windowCost / max(delay, time.Microsecond).Seconds()
}

// waitToAccept precedes the first read of stream. Later connections wait in the kernel meanwhile.
func (s *Server) waitToAccept(stream *rejectingConn) {
	work := quota.Work{Tenant: unknownTenant{}, Cost: stream.getOpeningCost(), MaxWait: quota.MaxAcceptedWait}
	if _, hasWaited := s.overhead.Wait(s.draining, work); hasWaited {
		s.acceptResumedAt.Store(new(time.Now()))
	}
}

// isAcceptDelayed reports whether a client that reconnected now would probably wait to be accepted.
func (s *Server) isAcceptDelayed(now time.Time) bool {
	return now.Sub(*s.acceptResumedAt.Load()) < quota.MaxAcceptedWait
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
	s := e.server
	isTurn, hasWaited := s.overhead.Wait(s.draining, quota.Work{Tenant: e.tenant, Cost: cost, MaxWait: maxWait})
	// A client whose refusal gets no turn times out and reconnects, so only fewer accepts can slow it further.
	if !isTurn {
		s.overhead.TryCharge(unknownTenant{}, abandonedCost)
	}
	if hasWaited {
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
