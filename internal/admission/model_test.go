package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// The model is one FIFO server under open-loop load, in virtual time. An action is stageCount
// sequential requests, and fails at its first refusal or at its deadline.
const (
	stageCount    = 5
	callsPerStage = 60
	// modelCapacity is in actions per second.
	modelCapacity = 1000
	actionTimeout = time.Second
	modelTick     = 50 * time.Microsecond
	stageCost     = time.Second / modelCapacity / stageCount
)

var modelEpoch = time.Unix(1_800_000_000, 0)

// stream is the traffic of one tenant and priority. load is a multiple of modelCapacity.
type stream struct {
	tenant string
	// tenantCount, unless 0, spreads the actions over that many tenants.
	tenantCount int
	priority    int32
	load        float64
	// partition is used by every action; 0 gives each action its own.
	partition uint64
	// alwaysInProgress marks even the first request of an action as in progress.
	alwaysInProgress bool
	// extraCost is added to stageCost, although the ticket is the same.
	extraCost time.Duration
}

type modelAction struct {
	ticket     Ticket
	stats      *streamStats
	stage      int
	extraCost  time.Duration
	startedAt  time.Time
	enqueuedAt time.Time
}

type streamStats struct {
	offeredCount, refusedCount int
	// abandonedCount counts the actions that were refused after their first stage.
	abandonedCount int
	// latencies has one entry per action that met its deadline.
	latencies []time.Duration
}

func (s *streamStats) computeP99() time.Duration {
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)*99/100]
}

func (s *streamStats) computeGoodput(duration time.Duration) float64 {
	return float64(len(s.latencies)) / duration.Seconds() / modelCapacity
}

type model struct {
	controller *Controller
	random     *rand.Rand
	now        time.Time
	queue      []*modelAction
	current    *modelAction
	// busyUntil is when current ends; the server starts nothing before pausedUntil.
	busyUntil, pausedUntil time.Time
	// extraLatency is added to every reported service time and occupies no capacity.
	extraLatency time.Duration
	// extraDelay is added to every observed queue delay, as on a busy machine.
	extraDelay time.Duration
	// queuesInNetwork makes the queue part of the round trip to the next hop, which is otherwise roundTrip.
	queuesInNetwork bool
	roundTrip       time.Duration
	// queuesForWorker reports the queue as a shard's wait for a replication worker.
	queuesForWorker bool
}

func newModel(config Config, seed uint64) *model {
	return &model{controller: New(config), random: rand.New(rand.NewPCG(seed, 0)), now: modelEpoch}
}

// run offers streams for duration, and returns the statistics of the actions that each one started.
func (m *model) run(duration time.Duration, streams ...stream) []*streamStats {
	stats := make([]*streamStats, len(streams))
	for index := range stats {
		stats[index] = &streamStats{}
	}
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(modelTick) {
		for index, stream := range streams {
			if m.random.Float64() < stream.load*modelCapacity*modelTick.Seconds() {
				stats[index].offeredCount++
				if stream.tenantCount > 0 {
					stream.tenant += strconv.Itoa(m.random.IntN(stream.tenantCount))
				}
				m.submit(&modelAction{stats: stats[index], startedAt: m.now, extraCost: stream.extraCost, ticket: Ticket{
					Tenant: stream.tenant, Priority: stream.priority, ActionID: m.random.Uint64(),
					Partition:  cmp.Or(stream.partition, m.random.Uint64()),
					InProgress: stream.alwaysInProgress, Calls: callsPerStage, Bytes: 50 * callsPerStage,
				}})
			}
		}
		m.serve()
	}
	return stats
}

func (m *model) submit(action *modelAction) {
	action.ticket.Timeout = action.startedAt.Add(actionTimeout).Sub(m.now)
	if action.ticket.Timeout <= 0 {
		return
	}
	if m.controller.Admit(m.now, action.ticket).Admitted {
		action.enqueuedAt = m.now
		m.queue = append(m.queue, action)
		return
	}
	action.stats.refusedCount++
	if action.stage > 0 {
		action.stats.abandonedCount++
	}
}

func (m *model) serve() {
	if action := m.current; action != nil && !m.now.Before(m.busyUntil) {
		m.current = nil
		m.controller.Release(m.now, action.ticket, stageCost+m.extraLatency)
		action.stage++
		action.ticket.InProgress = true
		if latency := m.now.Sub(action.startedAt); action.stage < stageCount {
			m.submit(action)
		} else if latency <= actionTimeout {
			action.stats.latencies = append(action.stats.latencies, latency)
		}
	}
	if m.current == nil && len(m.queue) > 0 && !m.now.Before(m.pausedUntil) {
		m.current, m.queue = m.queue[0], m.queue[1:]
		m.busyUntil = m.now.Add(stageCost + m.current.extraCost)
		queueDelay, roundTrip := m.now.Sub(m.current.enqueuedAt), m.roundTrip
		if m.queuesInNetwork {
			queueDelay, roundTrip = 0, roundTrip+queueDelay
		}
		if m.queuesForWorker {
			m.controller.ObserveWorkerDelay(m.now, queueDelay)
			queueDelay = 0
		}
		m.controller.ObserveQueueDelay(m.now, queueDelay+m.extraDelay)
		m.controller.ObserveRoundTrip(roundTrip)
	}
}
