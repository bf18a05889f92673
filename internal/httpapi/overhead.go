package httpapi

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// Shedding controls how many requests are served. It cannot control the overhead of a client that ignores it: its connections
// and its refusals. Nor does it order the goroutines of the admitted requests. Each of the three takes turns in a fair queue.
// HTTP/1 carries one request at a time, so a request that waits also keeps the server from reading its connection.

// The costs are in microseconds of CPU time. journal/http-overhead.md has their measurement.
const (
	// requestCost is that of reading a request and writing a short response.
	requestCost    = 30
	connectionCost = 60
	// byteCost is that of decoding a request's body. Passing a response on takes a quarter of it.
	byteCost = 0.004
	// executionCost applies to a request that is refused only after it has been admitted.
	executionCost = 120
	// A served request pays for creditRatio refusals of its tenant, and a served connection for as many others. Shedding
	// thereby controls those too, so a burst of up to ten times the capacity is refused at once, however busy the CPU is.
	creditRatio = 10
	// refusalWindow passes in the time that one request waits for the CPU, unless the refusals are overdue.
	refusalWindow    = 50
	delaySampleCount = 16
	// A refusal is overdue after its timeout over overdueDivisor. That leaves time for its client's retries, whereas a
	// timeout would cost a new connection.
	overdueDivisor = 4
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

// waitToExecute precedes the decoding and the execution of about callCount calls. A tenant that has the server to itself
// never waits, because the rounds would only make its batches smaller. The wait counts as the request's wait for the CPU.
func (e *exchange) waitToExecute(callCount int) *problem {
	s, c := e.server, e.connection
	if e.hasTurn || !s.options.Limiter.IsShared(e.startedAt) {
		return nil
	}
	e.hasTurn = true
	// The size of the response is unknown, but mostly like that of the connection's previous one.
	cost := requestCost + byteCost*(float64(max(e.request.ContentLength, 0))+float64(c.responseBytes)/4)
	if s.executions.TryStart(time.Now(), e.tenant, cost) {
		return nil
	}
	// Requests that will be refused must not delay the admitted ones.
	if problem := e.screenRequest(callCount); problem != nil {
		return problem
	}
	// A request that gets no turn has no time left, so the executor refuses it.
	s.executions.Wait(s.draining, quota.Work{Tenant: e.tenant, Cost: cost, MaxWait: e.call.Timeout()})
	return nil
}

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
	cost := float64(requestCost)
	if e.isBodyRead {
		cost += byteCost * float64(max(e.request.ContentLength, 0))
	}
	if e.wasAdmitted {
		cost += executionCost
	}
	if e.isLast || e.isRetiring() {
		cost += connectionCost
	}
	s, work := e.server, quota.Work{Tenant: e.tenant, Cost: cost, MaxWait: e.call.Timeout() / overdueDivisor}
	wasDelayed := false
	// Other tenants wait for a shared connection, as they do for a new one.
	if !e.connection.isShared {
		_, wasDelayed = s.refusalRate.Wait(s.draining, work)
	}
	// A short timeout must not be a way around both queues.
	work.MaxWait = max(e.call.Timeout()-time.Since(e.startedAt), quota.MaxAcceptedWait)
	_, hasWaited := s.refusals.Wait(s.draining, work)
	if wasDelayed || hasWaited {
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
		s.refusalRate.Refund(e.tenant, creditRatio*requestCost)
		s.refusals.Refund(e.tenant, creditRatio*requestCost)
	}
}
