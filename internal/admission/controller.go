package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

// Config configures a Controller. The zero value is the default.
type Config struct {
	// Disabled sheds nothing and only measures. It saves nothing and removes the protection against overload,
	// so it is only for the control arm of a benchmark. See journal/admission.md.
	Disabled bool
	// IsClient means that requests start in this process, so that their responses also wait for its CPU.
	IsClient bool
	// GetOutstandingCalls, if set, returns the calls that are admitted and not yet answered. It must not block.
	GetOutstandingCalls func() int
}

// Controller is the control loop of one server. It is safe for concurrent use.
type Controller struct {
	config Config
	report atomic.Pointer[Report]
	// tolerance is the result of GetTolerance.
	tolerance      atomic.Int64
	arePeersSteady atomic.Bool

	mutex       sync.Mutex
	windowStart time.Time
	demand      demandMeter
	flows       flowTable
	starts      startTable
	delays      [resourceCount]delayMeter
	// timeoutSlack averages 1 - minDelayLimit/limit over the requests, where limit is what a request's timeout allows.
	timeoutSlack decayingMean
	// urgency averages the inverse of the requests' remaining seconds.
	urgency decayingMean
	// callerTolerance averages Work.Tolerance, and usualCallerTolerance is its last value on the healthy server.
	callerTolerance      decayingMean
	usualCallerTolerance float64
	// maxLinkDelay is the latest result of computeMaxLinkDelayLocked.
	maxLinkDelay float64
	// debtRatio is the latest argument of ObserveCompactionLoad.
	debtRatio float64

	isOverloaded   bool
	overloadedAt   time.Time
	lastSheddingAt time.Time
	// absorbedFor is how long more than the usual load has been served without a queue or a refusal.
	absorbedFor time.Duration
	// capacity is the throughput that the server sustains at the target.
	capacity float64
	// peakCapacity is the highest capacity of this overload, and falls only while the delay stays above the limit.
	// It decides which flows are spared, so that a strict target never costs them.
	peakCapacity float64
	allocation   allocation
	// isAboveTarget describes the previous window. limitRatio is a moving average.
	isAboveTarget [resourceCount]bool
	limitRatio    float64
	// pressure is the error's integral. It raises the levels while they do not lower the delay, because other gateways admit
	// the actions or because the requests claim to be in progress. Below 0, it ends the shedding of a server that is not the bottleneck.
	pressure float64
	// windowWeight, from 0 to 1, is how much a window counts in the estimates of the demand. It falls with the
	// admitted fraction while a queue drains, because so few samples would make them random.
	windowWeight float64
}

// New returns the controller of a healthy server.
func New(config Config) *Controller {
	return &Controller{config: config, windowWeight: 1, flows: flowTable{tenants: map[uint64]*tenantMeter{}}}
}

// Work is the size of an admitted request.
type Work struct {
	Calls, Bytes int
	// Timeout is the remaining time.
	Timeout time.Duration
	// Tolerance is GetTolerance of the previous server, if there is one.
	Tolerance time.Duration
	// Level is the highest level that was applied to the action's first request.
	Level float32
}

// RecordWork charges an admitted request to its flow.
func (c *Controller) RecordWork(now time.Time, info *RequestInfo, work Work) {
	calls, starts, offeredCount := float64(work.Calls), info.countStarts(), info.estimateOfferedCount(work.Level)
	timeoutSlack := 1 - 1/max(float64(work.Timeout)/float64(maxStageCount*minDelayLimit), 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	// One large request is no burst, and must not set the cost of an action.
	cost := calls + min(float64(work.Bytes)/bytesPerCall, c.demand.recent.cost/minSampleCount)
	request := traffic{
		cost: cost, calls: calls, requests: 1, starts: starts, actions: info.countActions(),
		offeredStarts: starts * offeredCount, offeredCost: cost * offeredCount,
	}
	if c.starts.record(info) {
		request.offeredLocalCost = request.offeredCost
	}
	if c.demand.window.addTraffic(1, &request); offeredCount > 1 || !c.isOverloaded {
		c.demand.sampleCount += starts / offeredCount
	}
	c.flows.record(info, cost, starts, offeredCount*c.windowWeight)
	c.timeoutSlack.add(timeoutSlack, 1)
	c.urgency.add(1/max(work.Timeout, minDelayLimit).Seconds(), 1)
	c.callerTolerance.add(work.Tolerance.Seconds(), 1)
}

// ObserveDelay records the time that one request spent at resource.
func (c *Controller) ObserveDelay(now time.Time, resource Resource, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.observeDelayLocked(resource, delay)
}

func (c *Controller) observeDelayLocked(resource Resource, delay time.Duration) {
	seconds := max(delay, 0).Seconds()
	if resource == Link {
		seconds = min(seconds, c.maxLinkDelay)
	}
	c.delays[resource].addSample(seconds)
}

// ObserveRoundTrip records a call to the next server, which reported that it held the call for residence.
func (c *Controller) ObserveRoundTrip(now time.Time, roundTrip, residence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.observeDelayLocked(Link, roundTrip-residence)
	c.observeDelayLocked(Downstream, residence)
}

// ObserveCompactionLoad records the recent rate of work that is paid for later, such as by compactions, over the rate
// that the server can sustain. A ratio above significantRatio is an overload although no request waits yet, and its target is 1.
func (c *Controller) ObserveCompactionLoad(ratio float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.debtRatio = ratio
}

// GetReport returns the current levels, or nil if the server sheds nothing.
func (c *Controller) GetReport() *Report { return c.report.Load() }

// GetTolerance returns what a burst may add to a request's latency. The next server cannot tell that, because it does not see the network.
func (c *Controller) GetTolerance() time.Duration { return time.Duration(c.tolerance.Load()) }

// GetDelay returns the recent mean of resource. It decays to 0 once there are no observations.
func (c *Controller) GetDelay(now time.Time, resource Resource) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	return c.delays[resource].getRecentDelay()
}

// IsDemandSteady reports whether no more is offered than usual.
func (c *Controller) IsDemandSteady() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.demand.isSurging() && c.flows.total.demand <= significantRatio*c.flows.total.usualDemand
}

// LastSheddingAt returns when a flow last had a level above 0, or the zero time.
func (c *Controller) LastSheddingAt() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastSheddingAt
}

// SetTenantWeights replaces the tenants' relative shares, by name. An absent or zero weight means 1.
func (c *Controller) SetTenantWeights(weights map[string]uint32) {
	byHash := make(map[uint64]float64, len(weights))
	for name, weight := range weights {
		byHash[HashTenant(name)] = float64(weight)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flows.weights = byHash
}
