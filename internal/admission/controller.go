// Package admission decides which requests a client sends, and a gateway or a storage node accepts.
//
// A Controller bounds a server's outstanding work in calls and bytes at all times. While a standing
// queue shows overload, it also refuses requests that cannot meet their deadline, and sheds whole
// actions to hold the queue delay at a target: first those of a hot partition, then those of the
// tenants with the largest weighted share, lowest priority first, new actions before those in
// progress, and last by a hash of the action ID that is the same everywhere. Responses carry the
// resulting Shedding, and an Advice lets the previous hop refuse on the server's behalf.
//
// No estimate outlives its cause by more than about estimateLifetime, and a level falls while
// nothing is measured, so refusals cannot sustain themselves. The package does no I/O and reads no clock.
package admission

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// The values of Decision.Reason. They are fit for metric labels.
const (
	ReasonCallLimit = "call_limit"
	ReasonByteLimit = "byte_limit"
	ReasonDeadline  = "deadline"
	ReasonOverload  = "overload"
)

// RetryAfter is the hint of a refusal by shedding. The level may have changed by then.
const RetryAfter = 100 * time.Millisecond

const (
	estimateLifetime = time.Second
	// bytesPerCall bytes of a request count as one more call in a share, which makes writes dearer.
	bytesPerCall = 128
	// Above reserveStart of a limit, capacity is reserved for actions in progress and for tenants
	// that hold less than smallTenantShare of the limit.
	reserveStart     = 0.75
	smallTenantShare = 0.125
)

// Config configures a Controller. A zero value selects the default.
type Config struct {
	// MaxCalls bounds the outstanding calls. The default is 131,072.
	MaxCalls int
	// MaxBytes bounds the bytes of outstanding requests. The default is 64 MiB.
	MaxBytes int64
	// TargetDelay is the queue delay that shedding maintains. The default is 1 ms.
	TargetDelay time.Duration
	// ActionDelay, unless 0, raises the target while all traffic is shed alike: it is the sum of the queue
	// delays of an action's stages. No flow's latency is protected then, and a longer queue makes larger batches.
	ActionDelay time.Duration
	// EntryDelay is the queue delay at which shedding starts. The default is 5 ms, or TargetDelay if
	// that is higher.
	EntryDelay time.Duration
	// Interval is how long the delay must stay above EntryDelay. The default is 50 ms.
	Interval time.Duration
	// MinQueuedCalls is the shortest queue that can be overload. The delay of a shorter one comes
	// from outside, such as a busy machine, and shedding would not lower it. The default is 64.
	MinQueuedCalls int
	// Margin is how far the level that the server enforces lies below the one that it reports. If the
	// previous hop obeys the reports, refusals then happen there, and do not wait in this server's queues.
	Margin float64
	// MaxTenants bounds the tenants with their own share; the rest share one. The default is 1,024.
	MaxTenants int
	// Disabled admits everything and only measures. It saves nothing and removes all overload
	// protection, so it is only for the control arm of a benchmark. See journal/admission.md.
	Disabled bool
}

// Ticket describes one request.
type Ticket struct {
	// Tenant may alias a network buffer; the controller copies it.
	Tenant string
	// Priority is clamped to the range from -4 to 3. Lower priorities are shed first.
	Priority int32
	// ActionID is 0 for a request that is an action by itself.
	ActionID   uint64
	InProgress bool
	HasWrites  bool
	// Partition is the hash of the partition that most of the calls use, or 0.
	Partition uint64
	Calls     int
	Bytes     int
	// Timeout is the remaining time: 0 if there is no deadline, negative if it has passed.
	Timeout time.Duration
}

// Decision is the result of Admit. Reason and RetryAfter are set for a refusal.
type Decision struct {
	Admitted   bool
	Reason     string
	RetryAfter time.Duration
	// Shedding is what the response should report, whether or not the request was admitted.
	Shedding Shedding
}

// Controller is the admission state of one server. It is safe for concurrent use.
type Controller struct {
	config           Config
	outstandingCalls atomic.Int64

	mutex            sync.Mutex
	outstandingBytes int64
	lastSheddingAt   time.Time
	anonymousCount   uint64
	// continuations counts the requests of actions in progress.
	starts, continuations startRate
	stages                stageCounter
	utilization           float64
	detector              detector
	network               networkQueue
	tenants               tenantTable
	population            population
	partitions            partitionTable
}

// New returns a controller with no outstanding work.
func New(config Config) *Controller {
	config.MaxCalls = cmp.Or(config.MaxCalls, 128<<10)
	config.MaxBytes = cmp.Or(config.MaxBytes, 64<<20)
	config.TargetDelay = cmp.Or(config.TargetDelay, 1*time.Millisecond)
	config.EntryDelay = max(cmp.Or(config.EntryDelay, 5*time.Millisecond), config.TargetDelay)
	config.Interval = cmp.Or(config.Interval, 50*time.Millisecond)
	config.MinQueuedCalls = cmp.Or(config.MinQueuedCalls, 64)
	config.MaxTenants = cmp.Or(config.MaxTenants, 1024)
	return &Controller{config: config, detector: newDetector(config), tenants: newTenantTable(config.MaxTenants)}
}

// Admit decides on ticket. The caller must call Release once if it is admitted.
func (c *Controller) Admit(now time.Time, ticket Ticket) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	decision, tenant, ticketFlow := c.decideLocked(now, &ticket)
	cost := float64(ticket.Calls + ticket.Bytes/bytesPerCall)
	c.population.recordRequest(tenant, &ticket, cost, decision.Admitted)
	if !decision.Admitted {
		return decision
	}
	ticketFlow.usage += cost
	c.stages.recordRequest(&ticket)
	if !ticket.InProgress {
		ticketFlow.starts.windowCount++
		c.starts.windowCount++
	} else {
		c.continuations.windowCount++
	}
	c.partitions.recordCalls(ticket.Partition, cost)
	c.outstandingCalls.Add(int64(ticket.Calls))
	c.outstandingBytes += int64(ticket.Bytes)
	tenant.outstandingCalls += int64(ticket.Calls)
	tenant.outstandingBytes += int64(ticket.Bytes)
	return decision
}

func (c *Controller) decideLocked(now time.Time, ticket *Ticket) (Decision, *tenant, *flow) {
	c.advanceLocked(now)
	tenant := c.tenants.getOrCreate(ticket.Tenant, now)
	if ticket.ActionID == 0 {
		c.anonymousCount++
		ticket.ActionID = c.anonymousCount
	}
	ticketFlow, shedding := c.partitions.findHotFlow(ticket.Partition), Shedding{Partition: ticket.Partition}
	if ticketFlow == nil {
		ticketFlow, shedding = tenant.getFlow(ticket.Priority), Shedding{}
	}
	shedding.Level = float32(ticketFlow.level)
	shedding = shedding.Max(Shedding{Level: float32(c.population.common.getFlow(ticket.Priority).level)})
	if reason := c.findRefusalLocked(ticket, tenant, shedding); reason != "" {
		return Decision{Reason: reason, RetryAfter: min(RetryAfter+c.detector.getStandingDelay(), estimateLifetime), Shedding: shedding}, tenant, ticketFlow
	}
	return Decision{Admitted: true, Shedding: shedding}, tenant, ticketFlow
}

// findRefusalLocked returns the reason to refuse ticket, or "" to admit it.
func (c *Controller) findRefusalLocked(ticket *Ticket, tenant *tenant, shedding Shedding) string {
	outstandingCalls := c.outstandingCalls.Load()
	switch {
	case c.config.Disabled:
		return ""
	case ticket.Timeout < 0:
		return ReasonDeadline
	case (Shedding{Level: shedding.Level - float32(c.config.Margin)}).Refuses(ticket):
		return ReasonOverload
	case outstandingCalls == 0:
		return ""
	case exceedsLimit(outstandingCalls+int64(ticket.Calls), tenant.outstandingCalls, int64(c.config.MaxCalls), ticket):
		return ReasonCallLimit
	case exceedsLimit(c.outstandingBytes+int64(ticket.Bytes), tenant.outstandingBytes, c.config.MaxBytes, ticket):
		return ReasonByteLimit
	case c.detector.overloaded && ticket.Timeout > 0 && ticket.Timeout < c.detector.estimateLatency():
		return ReasonDeadline
	}
	return ""
}

func exceedsLimit(total, tenantTotal, limit int64, ticket *Ticket) bool {
	mayUseReserve := ticket.InProgress || float64(tenantTotal) < smallTenantShare*float64(limit)
	return total > limit || (!mayUseReserve && float64(total) > reserveStart*float64(limit))
}

// advanceLocked closes the measurement window once it is due, and sets the next one's levels.
func (c *Controller) advanceLocked(now time.Time) {
	elapsed := now.Sub(c.detector.windowStart)
	if elapsed < windowLength {
		return
	}
	outstandingCalls := c.outstandingCalls.Load()
	c.network.closeInterval(now, now.Sub(c.lastSheddingAt) < baselinePeriod)
	c.detector.closeWindow(now, outstandingCalls, c.network.computeError(&c.detector, c.partitions.callCount, outstandingCalls))
	decay := math.Exp(-float64(elapsed) / float64(usageTimeConstant))
	c.tenants.decayUsage(now, decay)
	c.population.decayUsage(c.tenants.active, decay, elapsed)
	c.partitions.decayUsage(decay)
	c.stages.decayCounts(elapsed)
	c.detectSurgesLocked(now, elapsed)
	if !c.detector.overloaded || c.config.Disabled {
		c.population.healthyAt = now
		if !c.network.isCongested() {
			c.detector.recordHealthyUsage(c.partitions.callCount, elapsed)
		}
		return
	}
	step := controlStep{seconds: elapsed.Seconds()}
	c.visitFlowsLocked(func(_ *flow, share float64) { step.maxShare = max(step.maxShare, share) })
	step.delayError = c.detector.delayError - max(c.computeDemandReliefLocked(), c.computeBatchingReliefLocked(step.maxShare))
	c.visitFlowsLocked(func(current *flow, share float64) {
		if current.adjustLevel(step, share); current.level > 0 || current.integral > 0 {
			c.lastSheddingAt = now
		}
	})
	if c.population.adjustLevels(now, step) {
		c.lastSheddingAt = now
	}
	if now.Sub(c.lastSheddingAt) >= estimateLifetime {
		// The loop outlasts a dip of the levels. Otherwise the queue would have to reach the entry threshold
		// again, and the usage until then would count as healthy.
		c.detector.overloaded = false
	}
}

func (c *Controller) visitFlowsLocked(visit func(*flow, float64)) {
	c.tenants.visitFlows(visit)
	c.partitions.visitFlows(visit)
}

// ObserveWriteDelay records how long the writes of one request waited for their proposal. That
// queue can grow while the CPU is idle, behind a disk or a single shard.
func (c *Controller) ObserveWriteDelay(now time.Time, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLocked(now)
	c.detector.writes.addSample(delay / writeDelayDiscount)
}

// ObserveWorkerDelay records how long a shard with pending input waited for a replication worker. Writes
// overload those workers, on followers too, while requests are still dequeued at once.
func (c *Controller) ObserveWorkerDelay(now time.Time, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLocked(now)
	c.detector.workers.addSample(delay)
}

// ObserveBacklog records that admitted work leaves a growing debt, such as compactions. That starts no
// shedding, but during an overload it holds the load near what the server took before.
func (c *Controller) ObserveBacklog(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detector.backlogAt = now
}

// ObserveQueueDelay records how long one request waited before the server began to work on it.
func (c *Controller) ObserveQueueDelay(now time.Time, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLocked(now)
	c.detector.observeDelay(now, max(delay, 0))
}

// Release ends an admitted ticket that took serviceTime to answer, not counting its queue delay.
func (c *Controller) Release(now time.Time, ticket Ticket, serviceTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLocked(now)
	c.outstandingCalls.Add(-int64(ticket.Calls))
	c.outstandingBytes -= int64(ticket.Bytes)
	c.tenants.release(&ticket)
	c.detector.observeCompletion(now, ticket.Calls, serviceTime)
}

// OutstandingCalls returns the calls that are admitted and not released.
func (c *Controller) OutstandingCalls() int {
	return int(c.outstandingCalls.Load())
}

// QueueDelay returns a short moving average of the observed delay. It decays to 0 within a second
// of the last observation.
func (c *Controller) QueueDelay(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.detector.getAverageDelay(now)
}

// LastSheddingAt returns when a flow last had a level above 0, or the zero time.
func (c *Controller) LastSheddingAt() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastSheddingAt
}

// SetTenantWeights replaces the tenants' relative shares. An absent or zero weight means 1. The
// caller must not modify weights afterwards.
func (c *Controller) SetTenantWeights(weights map[string]uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tenants.weights = weights
}

// Config returns the configuration with its defaults filled in. The caller must not modify it.
func (c *Controller) Config() *Config {
	return &c.config
}
