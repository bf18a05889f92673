package fleetmodel

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	networkDelay  = 100 * time.Microsecond
	actionTimeout = 2 * time.Second
	// warmup precedes the baseline period, and is part of the series.
	warmup = 2 * time.Second
	// eventsPerCancellationCheck makes a cancelled run stop within milliseconds.
	eventsPerCancellationCheck = 1 << 14
)

// epoch is the start of virtual time. The balancer reads the zero time as "never".
var epoch = time.Unix(1_000_000_000, 0)

// model is the state of one run.
type model struct {
	spec      *Spec
	situation situation
	variant   variant
	// Only arrivals and faults draw from trafficRandom.
	trafficRandom, random *rand.Rand

	now                       time.Duration
	faultStart, faultEnd, end time.Duration
	events                    eventQueue

	gateways        []*gateway
	listedCount     int
	clients         []*client
	meanConcurrency float64
	meanComputedAt  time.Duration
	// extraStorageDelay is added to every stage.
	extraStorageDelay time.Duration
	// unexpired holds actions in arrival order, which is also the order of their deadlines.
	unexpired []*action
	recording recording
}

func newModel(spec *Spec, situation situation, variant variant, seed uint64) *model {
	m := &model{
		spec: spec, situation: situation, variant: variant,
		trafficRandom: rand.New(rand.NewPCG(seed, 1)), random: rand.New(rand.NewPCG(seed, 2)),
		faultStart: warmup + spec.Baseline,
	}
	m.faultEnd = m.faultStart + spec.Fault
	m.end = m.faultEnd + spec.Recovery
	for range spec.Gateways {
		m.gateways = append(m.gateways, newGateway(variant))
	}
	for range spec.Clients {
		m.clients = append(m.clients, newClient(m))
	}
	if situation.isScaleOut {
		m.listGateways(m.countUnaffected())
	} else {
		m.listGateways(spec.Gateways)
	}
	return m
}

// listGateways tells every client about the first listedCount gateways. An address is an index.
func (m *model) listGateways(listedCount int) {
	m.listedCount = listedCount
	addresses := make([]string, listedCount)
	for index := range addresses {
		addresses[index] = strconv.Itoa(index)
	}
	for _, c := range m.clients {
		if c.balancer != nil {
			c.balancer.SetAddresses(m.getTime(), addresses)
		}
	}
}

func (m *model) getTime() time.Time { return epoch.Add(m.now) }

func (m *model) scheduleEvent(at time.Duration, handler eventHandler) {
	m.events.pushEvent(event{at, handler})
}

// runEvents offers the traffic and returns once every action has ended.
func (m *model) runEvents(ctx context.Context) error {
	m.startArrivals(m.spec.BaselineRate, 0, m.end, m.clients)
	if m.situation.hasBurst {
		m.startArrivals(m.spec.BurstFactor*m.spec.Capacity-m.spec.BaselineRate, m.faultStart, m.faultEnd, m.clients)
	}
	if m.situation.hasLoneBurst {
		m.startArrivals(loneBurstLoad*m.spec.Capacity, m.faultStart, m.faultEnd, m.clients[:1])
	}
	m.scheduleEvent(m.faultStart, eventFunc(m.startFault))
	for at := seriesInterval; at <= m.end; at += seriesInterval {
		m.scheduleEvent(at, eventFunc(m.sampleConcurrency))
	}
	for eventCount := 0; len(m.events) > 0; eventCount++ {
		if eventCount%eventsPerCancellationCheck == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		m.expireActions(m.events[0].at)
		next := m.events.popEvent()
		m.now = next.at
		next.handler.handleEvent(m)
	}
	return nil
}

// expireActions ends the actions whose deadline is at or before limit. That schedules no event.
func (m *model) expireActions(limit time.Duration) {
	for len(m.unexpired) > 0 && (m.unexpired[0].isDone || m.unexpired[0].deadline <= limit) {
		if oldest := m.unexpired[0]; !oldest.isDone {
			m.now = oldest.deadline
			oldest.finishAction(false)
		}
		m.unexpired[0], m.unexpired = nil, m.unexpired[1:]
	}
}

// startArrivals starts a Poisson process of rate actions per second over uniformly chosen clients.
func (m *model) startArrivals(rate float64, start, end time.Duration, clients []*client) {
	if rate <= 0 {
		return
	}
	var handleArrival eventFunc
	random := rand.New(rand.NewPCG(m.trafficRandom.Uint64(), 0))
	scheduleNext := func(after time.Duration) {
		if at := after + drawExponential(random, time.Duration(float64(time.Second)/rate)); at < end {
			m.scheduleEvent(at, handleArrival)
		}
	}
	handleArrival = func() {
		startAction(clients[random.IntN(len(clients))], random.Uint64())
		scheduleNext(m.now)
	}
	scheduleNext(start)
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}
