package httpapi

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// Shedding controls the requests that are served. It cannot control the overhead of a client that ignores it: its
// connections and its refusals. That work takes turns in fair queues. HTTP/1 carries one request at a time,
// so a response that waits also keeps the server from reading its connection.

// The costs are in microseconds of CPU time. journal/http-overhead.md has their measurement and the tuning.
const (
	refusalCost    = 30
	connectionCost = 60
	// These apply to a request that is refused only after it has been admitted, or after its body has been decoded.
	executionCost = 120
	byteCost      = 0.004
	// A served request pays for creditRatio refusals of its tenant, and a served connection for as many others. Shedding
	// thereby controls those too, so a burst of up to ten times the capacity is refused at once, however busy the CPU is.
	creditRatio = 10
	// These costs pass in the time that one request waits for the CPU. A refusal that waits delays only its own tenant. A
	// connection has no tenant until it is accepted, so it waits only when accepting would harm the others more.
	refusalWindow    = 50
	acceptWindow     = 200
	delaySampleCount = 16
)

// unknownTenant is charged for each new connection.
type unknownTenant struct{}

// delayMeter is a moving average of the requests' wait for the CPU. It fades without samples, because connections
// that send no request would otherwise keep the rate of an earlier stall. Concurrent updates may lose a sample.
type delayMeter struct{ meanNanos, sampledAtNanos atomic.Int64 }

func (m *delayMeter) addSample(now time.Time, delay time.Duration) {
	mean := m.getMean(now)
	m.meanNanos.Store(int64(mean + (min(max(delay, 0), quota.MaxOverheadDelay)-mean)/delaySampleCount))
	m.sampledAtNanos.Store(monotonic.ConvertToNanos(now))
}

func (m *delayMeter) getMean(now time.Time) time.Duration {
	ageNanos := max(monotonic.ConvertToNanos(now)-m.sampledAtNanos.Load(), 0)
	return time.Duration(float64(m.meanNanos.Load()) * math.Exp(-float64(ageNanos)/float64(quota.RetryAfter)))
}

// getCPUDelay also uses the delay of the gateway's other requests. A request on a connection that has
// waited to be accepted shows too short a delay.
func (s *Server) getCPUDelay(now time.Time) time.Duration {
	delay := s.cpuDelay.getMean(now)
	if fleet := s.options.Fleet; fleet != nil {
		delay = max(delay, fleet.GetQueueDelay(now))
	}
	return delay
}

// waitToAccept precedes the first read of c. Later connections wait in the kernel meanwhile.
func (s *Server) waitToAccept(c *connection) {
	work := quota.Work{Tenant: unknownTenant{}, Cost: connectionCost, MaxWait: quota.MaxAcceptedWait}
	if _, hasWaited := s.accepts.Wait(s.draining, work); hasWaited {
		s.acceptResumedAt = time.Now()
	}
	c.writtenAt = s.acceptResumedAt
}

// GetHandshakeScheduler returns the scheduler in which the TLS handshakes of the server's listener must take turns. It may be nil.
func (s *Server) GetHandshakeScheduler() *quota.Scheduler { return s.accepts }

// deductAcceptDelay shortens the request's timeout by its wait to be accepted, because the client's timeout has included that.
func (e *exchange) deductAcceptDelay() *problem {
	c := e.connection
	if c.requestCount > 1 {
		return nil
	}
	delay := max(c.writtenAt.Sub(c.getArrivalTime()), 0)
	if delay >= e.call.Timeout() {
		return newResultProblem(acceptDelayRefusal, nil)
	}
	if delay > 0 {
		e.call.SetTimeout(e.call.Timeout() - delay)
	}
	return nil
}

var acceptDelayRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "the timeout ended before the connection was accepted")

// waitToRefuse precedes a response that serves nothing. If the port has no room for another waiting connection, it
// ends the connection instead, so that the client waits to be accepted.
func (e *exchange) waitToRefuse() {
	e.isRefused = true
	if !e.isAuthenticated {
		return // The connection ends, and must stay evictable until then.
	}
	if !e.protectConnection() {
		e.isLast = true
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
	if e.isLast || e.isRetiring() {
		cost += connectionCost
	}
	if e.connection.isShared {
		// Other tenants wait for this connection, as they do for a new one.
		cost *= float64(refusalWindow) / acceptWindow
	}
	// A short timeout must not be a way around the queue.
	maxWait := max(e.call.Timeout()-time.Since(e.startedAt), quota.MaxAcceptedWait)
	s := e.server
	_, hasWaited := s.refusals.Wait(s.draining, quota.Work{Tenant: e.tenant, Cost: cost, MaxWait: maxWait})
	if hasWaited {
		// A waiting connection adds no concurrency, so the wait must not count toward its rebalancing.
		e.connection.lastRequestAt = time.Now()
	}
}

// refundOverhead follows a request that has been served.
func (e *exchange) refundOverhead() {
	c, s := e.connection, e.server
	if c.requestCount == 1 {
		s.accepts.Refund(unknownTenant{}, creditRatio*connectionCost)
	}
	// The transfer of a large response has used that credit.
	if e.download.charge.Size() == 0 {
		s.refusals.Refund(e.tenant, creditRatio*refusalCost)
	}
}
