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
}

// Controller is the control loop of one server. It is safe for concurrent use.
type Controller struct {
	config Config
	report atomic.Pointer[Report]

	mutex       sync.Mutex
	windowStart time.Time
	demand      demandTable
	delays      [resourceCount]delayMeter
	// timeoutSlack averages 1 - minDelayLimit/limit over the requests, where limit is what a request's timeout allows.
	timeoutSlack decayingMean
	// debtRatio is the latest argument of ObserveDebt.
	debtRatio float64

	isOverloaded   bool
	lastSheddingAt time.Time
	// capacity is the usage that the server sustains at the target, in the unit of meter.usage.
	capacity float64
	// peakCapacity is the highest capacity of this overload, and falls only while the delay is far too long. The
	// shares are those of it, so that a strict target costs only the flows above their share.
	peakCapacity float64
	allocation   allocation
	// isAboveTarget describes the previous window. limitRatio is a moving average.
	isAboveTarget [resourceCount]bool
	limitRatio    float64
	// pressure is the error's integral over seconds. It raises the levels while they do not lower the delay, because
	// other gateways admit the actions or because the requests claim to be in progress.
	pressure float64
}

// New returns the controller of a healthy server.
func New(config Config) *Controller {
	return &Controller{config: config, demand: demandTable{tenants: map[uint64]*tenantMeter{}}}
}

// Work is the size of an admitted request.
type Work struct {
	Calls, Bytes int
	// Timeout is the remaining time.
	Timeout time.Duration
	// Level is the highest level that was applied to the action's first request.
	Level float32
}

// RecordWork charges an admitted request to its flow.
func (c *Controller) RecordWork(now time.Time, ticket *Ticket, work Work) {
	offeredCount := ticket.estimateOfferedCount(work.Level)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.demand.record(ticket, float64(work.Calls)+float64(work.Bytes)/bytesPerCall, offeredCount)
	c.timeoutSlack.add(1-1/max(timeoutFraction*work.Timeout.Seconds()/minDelayLimit.Seconds(), 1), 1)
}

// ObserveDelay records the time that one request spent at resource.
func (c *Controller) ObserveDelay(now time.Time, resource Resource, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	c.delays[resource].window.add(max(delay, 0).Seconds(), 1)
}

// ObserveRoundTrip records a call to the next server, which reported that it held the call for residence.
func (c *Controller) ObserveRoundTrip(now time.Time, roundTrip, residence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	linkDelay := max(roundTrip-residence, 0).Seconds()
	if !c.isOverloaded {
		// With this bound, the limit is reached only if most links are slow. One slow node is no overload of this server.
		linkDelay = min(linkDelay, 2*c.computeBaseLimitLocked())
	}
	c.delays[Link].window.add(linkDelay, 1)
	c.delays[Downstream].window.add(residence.Seconds(), 1)
}

// ObserveDebt records the recent rate of work that is paid for later, such as by compactions, over the rate
// that the server can sustain. A ratio above 1 is an overload, although no request waits yet.
func (c *Controller) ObserveDebt(ratio float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.debtRatio = ratio
}

// GetReport returns the current levels, or nil if the server sheds nothing.
func (c *Controller) GetReport() *Report { return c.report.Load() }

// GetDelay returns the recent mean of resource. It decays to 0 once there are no observations.
func (c *Controller) GetDelay(now time.Time, resource Resource) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeDueWindowLocked(now)
	mean := c.delays[resource].recent
	mean.add(c.delays[resource].window.sum, c.delays[resource].window.count)
	return time.Duration(mean.get() * float64(time.Second))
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
	c.demand.weights = byHash
}
