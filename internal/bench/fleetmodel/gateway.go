package fleetmodel

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/balancer"
)

const (
	// messageCost is the CPU time of any frame or probe, apart from its calls.
	messageCost = 20 * time.Microsecond
	// refusalCostRatio is the part of a call's cost that decoding spends before a refusal.
	refusalCostRatio = 0.02
	// unavailableRetryAfter is the hint of a gateway that has lost contact with storage.
	unavailableRetryAfter = 100 * time.Millisecond
)

// phase is what happens next to a frame.
type phase int

const (
	phaseRequest phase = iota
	phaseStorageReply
	phaseResponse
)

// frame is a request or a probe, from the client to the gateway and back.
type frame struct {
	client  *client
	gateway *gateway
	// action is nil for a probe.
	action     *action
	backend    *balancer.Backend
	tracked    balancer.Frame
	connection *connection

	ticket       admission.Ticket
	callCount    int
	storageDelay time.Duration
	phase        phase
	queuedAt     time.Duration
	admittedAt   time.Duration

	load                    balancer.Load
	isRefused, isOverloaded bool
	retryAfter              time.Duration
	shedding                admission.Shedding
	isAbandoned             bool
}

// isShed reports whether the gateway refused the frame because it sheds the action.
func (f *frame) isShed() bool { return f.isOverloaded }

func (f *frame) handleEvent(m *model) {
	if f.phase == phaseResponse {
		f.client.handleResponse(f)
		return
	}
	f.queuedAt = m.now
	g := f.gateway
	if g.queue = append(g.queue, f); !g.isBusy {
		g.handleEvent(m)
	}
}

// gateway is one thread with one FIFO queue of requests, probes and storage replies. It spends half
// of a call's cost on the request and half on the reply.
type gateway struct {
	admission        *admission.Controller
	queue            []*frame
	isBusy           bool
	outstandingCalls int
	unavailable      balancer.UnavailabilityMeter
	meter            balancer.ConcurrencyMeter
	comparedAt       time.Duration

	slowedUntil, pausedUntil, refusingUntil time.Duration
	concurrency                             integral
}

func newGateway(v variant) *gateway {
	return &gateway{admission: admission.New(admission.Config{Disabled: v.noShedding})}
}

// handleEvent starts the next job.
func (g *gateway) handleEvent(m *model) {
	if g.isBusy = len(g.queue) > 0; !g.isBusy {
		return
	}
	if m.now < g.pausedUntil {
		m.scheduleEvent(g.pausedUntil, g)
		return
	}
	f := g.queue[0]
	g.queue[0], g.queue = nil, g.queue[1:]
	cost, delay := float64(f.callCount)*float64(m.spec.CallCost)/2, networkDelay
	switch {
	case f.phase == phaseStorageReply:
		g.outstandingCalls -= f.callCount
		g.admission.ObserveRoundTrip(m.getTime(), m.now-f.admittedAt, f.storageDelay)
		g.unavailable.RecordFrame(m.getTime(), 0, 1)
		g.recordCompletion(m, f)
		f.phase = phaseResponse
	case f.action != nil && g.admitFrame(m, f):
		f.phase, f.admittedAt, delay = phaseStorageReply, m.now, f.storageDelay
		cost += float64(messageCost)
	default:
		f.phase, f.isRefused = phaseResponse, true
		cost = float64(messageCost) + 2*cost*refusalCostRatio
	}
	if f.phase == phaseResponse {
		f.load = balancer.Load{OutstandingCalls: g.outstandingCalls, QueueDelay: g.admission.GetDelay(m.getTime(), admission.Queue)}
		f.load.UnavailableRatio = g.unavailable.GetRatio(m.getTime())
		f.load.ConcurrencyExcess = g.meter.GetComparison(m.getTime()).Excess
	}
	if m.now < g.slowedUntil {
		cost *= slowdownFactor
	}
	m.scheduleEvent(m.now+time.Duration(cost), g)
	m.scheduleEvent(m.now+time.Duration(cost)+delay, f)
}

// recordCompletion stands for the exchange of concurrency reports with storage.
func (g *gateway) recordCompletion(m *model, f *frame) {
	g.meter.RecordCompletion(f.callCount, m.now-f.admittedAt)
	if m.now-m.meanComputedAt >= balancer.ConcurrencyReportInterval {
		m.meanConcurrency, m.meanComputedAt = 0, m.now
		for _, listed := range m.gateways[:m.listedCount] {
			m.meanConcurrency += listed.meter.SampleConcurrency(m.getTime()) / float64(m.listedCount)
		}
	}
	if m.now-g.comparedAt >= balancer.ConcurrencyReportInterval {
		g.comparedAt = m.now
		g.meter.ObserveFleetMean(m.getTime(), m.meanConcurrency)
	}
}

func (g *gateway) admitFrame(m *model, f *frame) bool {
	g.admission.ObserveDelay(m.getTime(), admission.Queue, m.now-f.queuedAt)
	if m.now < g.refusingUntil {
		f.retryAfter = unavailableRetryAfter
		g.unavailable.RecordFrame(m.getTime(), 1, 1)
		return false
	}
	// Even without shedding, a gateway sends nothing to storage after the deadline.
	timeout := f.action.deadline - m.now
	if timeout <= 0 {
		return false
	}
	f.shedding, f.retryAfter = g.admission.GetReport().Lookup(m.getTime(), &f.ticket.Flow), admission.RetryAfter
	if f.isOverloaded = f.shedding.Refuses(m.getTime(), &f.ticket); f.isOverloaded {
		return false
	}
	g.outstandingCalls += f.callCount
	if !f.ticket.InProgress {
		f.action.level = max(f.shedding.Level, f.client.advice.Lookup(m.getTime(), &f.ticket).Level)
	}
	g.admission.RecordWork(m.getTime(), &f.ticket, admission.Work{Calls: f.callCount, Timeout: timeout, Level: f.action.level})
	return true
}
