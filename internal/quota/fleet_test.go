package quota

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const fleetTenant = "limited"

type fleetEvent struct {
	at  time.Duration
	run func()
}

type fleetEvents []fleetEvent

func (e fleetEvents) Len() int           { return len(e) }
func (e fleetEvents) Less(i, j int) bool { return e[i].at < e[j].at }
func (e fleetEvents) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *fleetEvents) Push(event any)    { *e = append(*e, event.(fleetEvent)) }
func (e *fleetEvents) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// A fleetCase is one tenant's traffic. Each action has a first request of one call, and three more of equal size.
type fleetCase struct {
	gatewayCount       int
	limit, actionCalls int
	// getLoad returns the offered calls as a multiple of the limit.
	getLoad        func(now time.Duration) float64
	actionDuration time.Duration
	// isUneven sends half of the requests to one gateway, which changes every 5 s, and most others to a few.
	isUneven bool
	// hasChurn replaces a gateway every 100 ms, and alternates between all gateways and half of them.
	hasChurn bool
	// failoverInterval, unless 0, replaces the node that has the buckets after a second without answers.
	failoverInterval time.Duration
	// shrinksActions divides the size of the actions by 75 after 20 s, and multiplies their rate by that.
	shrinksActions bool
	// isResumed makes every request continue another tenant's action.
	isResumed bool
	// The results count from warmUp until duration.
	warmUp, duration time.Duration
}

// A fleetModel runs real limiters and buckets in virtual time.
type fleetModel struct {
	fleetCase
	random   *rand.Rand
	now      time.Duration
	events   fleetEvents
	gateways []*Limiter
	buckets  *FleetBuckets

	admittedCalls, startedCount, refusedCount, brokenCount int
}

func (m *fleetModel) getTime() time.Time { return time.Unix(0, 0).Add(m.now) }

func (m *fleetModel) schedule(delay time.Duration, run func()) {
	heap.Push(&m.events, fleetEvent{m.now + delay, run})
}

func (m *fleetModel) repeatEvent(interval time.Duration, run func()) {
	m.schedule(interval, func() { run(); m.repeatEvent(interval, run) })
}

func (m *fleetModel) startGateway(index int) {
	gateway := New(GatewayLimits)
	gateway.SetTenants(map[string]Quota{fleetTenant: {MaxFleetCallsPerSecond: uint32(m.limit)}})
	gateway.GetTenant(fleetTenant).fleet.startCredit = m.random.Float32()
	m.gateways[index] = gateway
	m.exchangeUsage(index, gateway)
}

func (m *fleetModel) exchangeUsage(index int, gateway *Limiter) {
	if m.gateways[index] != gateway {
		return
	}
	if report := gateway.TakeUsage(m.getTime()); m.buckets != nil {
		throttles := m.buckets.ExchangeUsage(m.getTime(), report)
		m.schedule(2*time.Millisecond, func() { gateway.SetThrottles(m.getTime(), throttles) })
	} else {
		gateway.ReturnUsage(report)
	}
	interval := float64(ComputeReportInterval(m.gatewayCount)) * (0.75 + m.random.Float64()/2)
	m.schedule(time.Duration(interval), func() { m.exchangeUsage(index, gateway) })
}

func (m *fleetModel) selectGateway() *Limiter {
	count := m.gatewayCount
	if m.hasChurn && m.now/(7*time.Second)%2 == 1 {
		count /= 2
	}
	switch {
	case !m.isUneven:
		return m.gateways[m.random.IntN(count)]
	case m.random.IntN(2) == 0:
		return m.gateways[int(m.now/(5*time.Second))%count]
	default:
		return m.gateways[int(math.Pow(m.random.Float64(), 4)*float64(count))]
	}
}

func (m *fleetModel) sendRequest(actionID uint64, actionCalls, stage int) {
	const stageCount = 3
	gateway, isMeasured := m.selectGateway(), m.now >= m.warmUp
	request := Request{Tenant: gateway.GetTenant(fleetTenant), Calls: 1, ActionID: actionID, IsResumed: m.isResumed}
	if request.IsInProgress = stage > 0 || m.isResumed; stage > 0 {
		request.Calls = (actionCalls - 1) / stageCount
	}
	var reservation Reservation
	// Half of the requests come over HTTP, which checks before it decodes.
	isAdmitted := (m.random.IntN(2) == 0 || request.Tenant.CheckQuota(m.getTime(), request.Calls, request.IsInProgress) == nil) &&
		gateway.Reserve(m.getTime(), request, &reservation) == nil
	reservation.Release()
	switch {
	case !isMeasured:
	case isAdmitted:
		if m.admittedCalls += request.Calls; stage == 0 {
			m.startedCount++
		}
	case stage == 0:
		m.refusedCount++
	default:
		m.brokenCount++
	}
	if isAdmitted && stage < stageCount {
		m.schedule(m.actionDuration/stageCount, func() { m.sendRequest(actionID, actionCalls, stage+1) })
	}
}

// offerAction draws Poisson arrivals by thinning those of a constant rate, which the load may not exceed.
func (m *fleetModel) offerAction(maxLoad float64) {
	if m.random.Float64()*maxLoad < m.getLoad(m.now) {
		m.sendRequest(m.random.Uint64(), m.actionCalls, 0)
	}
	seconds := m.random.ExpFloat64() * float64(m.actionCalls) / (maxLoad * float64(m.limit))
	m.schedule(time.Duration(seconds*float64(time.Second)), func() { m.offerAction(maxLoad) })
}

// runFleet returns the model at its end, and the admitted calls as a multiple of the limit.
func runFleet(c fleetCase) (m *fleetModel, ratio float64) {
	c.actionDuration = cmp.Or(c.actionDuration, 30*time.Millisecond)
	m = &fleetModel{fleetCase: c, random: rand.New(rand.NewPCG(1, uint64(c.gatewayCount))), buckets: &FleetBuckets{}}
	m.gateways = make([]*Limiter, c.gatewayCount)
	for index := range m.gateways {
		m.startGateway(index)
	}
	if c.hasChurn {
		m.repeatEvent(max(100*time.Millisecond, 20*time.Second/time.Duration(c.gatewayCount)), func() {
			m.startGateway(m.random.IntN(c.gatewayCount))
		})
	}
	if c.failoverInterval > 0 {
		m.repeatEvent(c.failoverInterval, func() {
			m.buckets = nil
			m.schedule(time.Second, func() { m.buckets = &FleetBuckets{} })
		})
	}
	if c.shrinksActions {
		m.schedule(20*time.Second, func() { m.actionCalls /= 75 })
	}
	var maxLoad float64
	for now := time.Duration(0); now < c.duration; now += 100 * time.Millisecond {
		maxLoad = max(maxLoad, c.getLoad(now))
	}
	for m.offerAction(maxLoad); m.now < c.duration; {
		event := heap.Pop(&m.events).(fleetEvent)
		m.now = event.at
		event.run()
	}
	return m, float64(m.admittedCalls) / float64(c.limit) / (c.duration - c.warmUp).Seconds()
}

func offerConstantly(load float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return load }
}

func TestFleetLimitHoldsWithinATenth(t *testing.T) {
	for name, edit := range map[string]func(*fleetCase){
		"even":         func(*fleetCase) {},
		"just above":   func(c *fleetCase) { c.getLoad = offerConstantly(1.2) },
		"twenty times": func(c *fleetCase) { c.getLoad = offerConstantly(20) },
		"uneven":       func(c *fleetCase) { c.isUneven = true },
		"churn":        func(c *fleetCase) { c.hasChurn = true },
		"failovers":    func(c *fleetCase) { c.failoverInterval = 9 * time.Second },
		"long actions": func(c *fleetCase) {
			c.actionDuration, c.warmUp, c.duration = 6*time.Second, 30*time.Second, 70*time.Second
		},
		"ten actions":       func(c *fleetCase) { c.limit, c.isUneven, c.hasChurn = 3010, true, true },
		"half of an action": func(c *fleetCase) { c.limit, c.warmUp, c.duration = 150, time.Minute, 4*time.Minute },
		"from the start":    func(c *fleetCase) { c.getLoad, c.warmUp = offerConstantly(10), 0 },
		"smaller actions":   func(c *fleetCase) { c.shrinksActions, c.limit = true, 6020 },
		"short bursts": func(c *fleetCase) {
			c.getLoad = func(now time.Duration) float64 { return 0.5 + 9.5*float64(max(1-now/time.Second%4, 0)) }
		},
	} {
		for _, gatewayCount := range []int{4, 60, 600} {
			if testing.Short() && gatewayCount > 4 {
				continue
			}
			t.Run(fmt.Sprint(name, " on ", gatewayCount), func(t *testing.T) {
				t.Parallel()
				c := fleetCase{
					gatewayCount: gatewayCount, limit: 30_100, actionCalls: 301, getLoad: offerConstantly(3), warmUp: 10 * time.Second,
					duration: 50 * time.Second,
				}
				edit(&c)
				m, ratio := runFleet(c)
				t.Logf("ratio=%.3f started=%d broken=%d", ratio, m.startedCount, m.brokenCount)
				if math.Abs(ratio-1) > 0.1 || m.brokenCount > 0 {
					t.Errorf("ratio=%.3f and broken_count=%d, expected 0.9 to 1.1 and 0", ratio, m.brokenCount)
				}
			})
		}
	}
}

// A burst that passes during a failover exceeds the maximum debt, so the ratio is above 1.1. A forgiven debt gives over 1.5.
func TestFleetDebtSurvivesAFailover(t *testing.T) {
	_, ratio := runFleet(fleetCase{
		gatewayCount: 4, limit: 30_100, actionCalls: 301, failoverInterval: 12 * time.Second, warmUp: 20 * time.Second,
		duration: 80 * time.Second, getLoad: func(now time.Duration) float64 { return 30 * float64(max(1-now/time.Second%5, 0)) },
	})
	if ratio < 0.9 || ratio > 1.3 {
		t.Errorf("ratio=%.3f, expected 0.9 to 1.3", ratio)
	}
}

func TestFleetLimitRefusesLittleBelowItself(t *testing.T) {
	for _, limit := range []int{301, 3010, 301_000} {
		for _, gatewayCount := range []int{4, 100} {
			if testing.Short() && gatewayCount > 4 {
				continue
			}
			// The load is above the limit at first. The measurement covers at least 400 actions.
			m, _ := runFleet(fleetCase{
				gatewayCount: gatewayCount, limit: limit, actionCalls: 301, isUneven: true, warmUp: 20 * time.Second,
				duration: 40*time.Second + 600*301*time.Second/time.Duration(limit),
				getLoad:  func(now time.Duration) float64 { return 0.75 + float64(max(1-now/(5*time.Second), 0)) },
			})
			t.Logf("limit=%d gateway_count=%d refused=%d started=%d", limit, gatewayCount, m.refusedCount, m.startedCount)
			if m.refusedCount*50 > m.startedCount {
				t.Errorf("limit=%d on gateway_count=%d refuses %d actions beside %d, expected at most 2%%", limit, gatewayCount,
					m.refusedCount, m.startedCount)
			}
		}
	}
}

func TestFleetLimitHoldsForATenantThatOnlyContinuesActions(t *testing.T) {
	m, ratio := runFleet(fleetCase{
		gatewayCount: 24, limit: 30_100, actionCalls: 301, getLoad: offerConstantly(3), isResumed: true, warmUp: 20 * time.Second,
		duration: time.Minute,
	})
	t.Logf("ratio=%.3f started=%d broken=%d", ratio, m.startedCount, m.brokenCount)
	if math.Abs(ratio-1) > 0.1 || m.brokenCount*2 > m.startedCount {
		t.Errorf("ratio=%.3f with %d of %d actions broken, expected 0.9 to 1.1 and fewer than half", ratio, m.brokenCount, m.startedCount)
	}
}
