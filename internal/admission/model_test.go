package admission

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The model is one FIFO server in virtual time. It serves modelCapacity actions a second, each of
// modelStageCount sequential requests of modelCallCount calls, unless its source differs. Its gateways learn the report from their own responses.
const (
	modelCapacity   = 1000
	modelStageCount = 6
	modelCallCount  = 50
	modelTimeout    = 2 * time.Second
	modelRoundTrip  = 500 * time.Microsecond
)

var modelEpoch = time.Unix(1_000_000, 0)

// source is a Poisson stream of actions. Its load is a multiple of modelCapacity.
type source struct {
	load       float64
	start, end time.Duration
	// drawFlow returns the flow of each action.
	drawFlow func(*rand.Rand) Flow
	// The arrivals between pauseStart and pauseEnd all come at pauseEnd.
	pauseStart, pauseEnd time.Duration
	// claimsInProgress marks first requests as in progress too.
	claimsInProgress      bool
	stageCount, callCount int
	timeout               time.Duration
	// hiddenCallCount adds to the service time of a request, as a new connection does. The controller does not see it.
	hiddenCallCount int
	// maxOutstandingCount, unless 0, makes it a closed loop, which omits further arrivals.
	maxOutstandingCount, outstandingCount int

	actions []*modelAction
}

func newSource(tenant string, load float64, startSeconds, endSeconds int) *source {
	return &source{
		load: load, start: time.Duration(startSeconds) * time.Second, end: time.Duration(endSeconds) * time.Second,
		stageCount: modelStageCount, callCount: modelCallCount, timeout: modelTimeout,
		drawFlow: func(random *rand.Rand) Flow { return Flow{Tenant: HashTenant(tenant), Partition: random.Uint64()} },
	}
}

// getActionCost returns the cost of an action, relative to those that define modelCapacity.
func (s *source) getActionCost() float64 {
	return float64(s.stageCount*(s.callCount+s.hiddenCallCount)) / (modelStageCount * modelCallCount)
}

// editFlow makes edit change the flow of every action.
func (s *source) editFlow(edit func(*Flow, *rand.Rand)) *source {
	drawFlow := s.drawFlow
	s.drawFlow = func(random *rand.Rand) Flow {
		flow := drawFlow(random)
		edit(&flow, random)
		return flow
	}
	return s
}

type modelAction struct {
	source                     *source
	info                       RequestInfo
	level                      float32
	arrival, latency           time.Duration
	stageIndex                 int
	isServed, isBroken, isLate bool
}

type event struct {
	at  time.Duration
	run func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any)    { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type model struct {
	controller *Controller
	random     *rand.Rand
	events     eventQueue
	now        time.Duration
	idleAt     time.Duration
	// reports has the latest report of each gateway.
	reports []*Report
	// costFactor scales the service time, and extraDelay adds to the latency without using the server.
	costFactor float64
	extraDelay func() time.Duration
	// stageGap is the time between a response and the next request, which the server does not see.
	stageGap         time.Duration
	outstandingCalls int
}

func newModel(config Config, gatewayCount int) *model {
	m := &model{
		random: rand.New(rand.NewPCG(1, 2)), reports: make([]*Report, gatewayCount),
		costFactor: 1, extraDelay: func() time.Duration { return 0 },
	}
	config.GetOutstandingCalls = func() int { return m.outstandingCalls }
	m.controller = New(config)
	return m
}

func (m *model) schedule(at time.Duration, run func()) { heap.Push(&m.events, event{at, run}) }

func (m *model) run(sources ...*source) {
	for _, current := range sources {
		m.scheduleArrival(current, current.start)
	}
	for len(m.events) > 0 {
		next := heap.Pop(&m.events).(event)
		m.now = next.at
		next.run()
	}
}

func (m *model) scheduleArrival(s *source, after time.Duration) {
	at := after + time.Duration(m.random.ExpFloat64()*s.getActionCost()/(s.load*modelCapacity)*float64(time.Second))
	if at >= s.end {
		return
	}
	startAt := at
	if at >= s.pauseStart && at < s.pauseEnd {
		startAt = s.pauseEnd
	}
	m.schedule(startAt, func() {
		if s.maxOutstandingCount == 0 || s.outstandingCount < s.maxOutstandingCount {
			info := RequestInfo{Flow: s.drawFlow(m.random), ActionID: m.random.Uint64(), InProgress: s.claimsInProgress}
			action := &modelAction{source: s, info: info, arrival: at}
			s.actions = append(s.actions, action)
			s.outstandingCount++
			m.sendStage(action)
		}
		m.scheduleArrival(s, at)
	})
}

func (m *model) sendStage(action *modelAction) {
	s := action.source
	now, gateway, sentAt := modelEpoch.Add(m.now), m.random.IntN(len(m.reports)), m.now
	shedding, timeout := m.reports[gateway].Lookup(now, &action.info.Flow), action.arrival+s.timeout-m.now
	if timeout < 0 || shedding.Refuses(now, &action.info) {
		action.isBroken = action.stageIndex > 0
		action.isLate = timeout < 0
		s.outstandingCount--
		return
	}
	if action.stageIndex == 0 {
		action.level = shedding.Level
	}
	m.controller.RecordWork(now, &action.info, Work{Calls: s.callCount, Timeout: timeout, Level: action.level})
	m.outstandingCalls += s.callCount
	m.idleAt = max(m.idleAt, m.now) + time.Duration(m.random.ExpFloat64()*m.costFactor*s.getActionCost()*float64(time.Second/modelCapacity)/float64(s.stageCount))
	m.schedule(m.idleAt+modelRoundTrip+m.extraDelay(), func() {
		m.controller.ObserveDelay(modelEpoch.Add(m.now), Reads, m.now-sentAt)
		m.outstandingCalls -= s.callCount
		m.reports[gateway] = m.controller.GetReport()
		if action.stageIndex++; action.stageIndex < s.stageCount {
			action.info.InProgress = true
			m.startNextStage(action)
			return
		}
		s.outstandingCount--
		action.latency = m.now - action.arrival
		action.isLate = action.latency > s.timeout
		action.isServed = !action.isLate
	})
}

func (m *model) startNextStage(action *modelAction) {
	if m.stageGap == 0 {
		m.sendStage(action)
	} else {
		m.schedule(m.now+m.stageGap, func() { m.sendStage(action) })
	}
}

// outcome describes the actions that arrived in a period.
type outcome struct {
	// goodput is a multiple of modelCapacity. p99Ms is that of the served actions.
	goodput, successRatio, timeoutRatio, p99Ms float64
	brokenCount                                int
}

func summarize(startSeconds, endSeconds float64, sources ...*source) (result outcome) {
	var latencies []time.Duration
	offeredCount, lateCount := 0, 0
	for _, current := range sources {
		for _, action := range current.actions {
			if at := action.arrival.Seconds(); at < startSeconds || at >= endSeconds {
				continue
			}
			if offeredCount++; action.isServed {
				latencies = append(latencies, action.latency)
				result.goodput += current.getActionCost() / (endSeconds - startSeconds) / modelCapacity
			} else if action.isBroken {
				result.brokenCount++
			}
			if action.isLate {
				lateCount++
			}
		}
	}
	result.timeoutRatio = float64(lateCount) / float64(offeredCount)
	result.successRatio, result.p99Ms = float64(len(latencies))/float64(offeredCount), math.Inf(1)
	if slices.Sort(latencies); len(latencies) > 0 {
		result.p99Ms = latencies[len(latencies)*99/100].Seconds() * 1000
	}
	return result
}

func expectBetween(t *testing.T, name string, actual, low, high float64) {
	t.Helper()
	if !(actual >= low && actual <= high) {
		t.Errorf("%s=%.4g, expected %v to %v", name, actual, low, high)
	}
}
