package admission

import (
	"maps"
	"math"
	"time"
)

const (
	// demandTimeConstant smooths the total demand. The levels follow from it, so it is also the loop's integral time.
	demandTimeConstant = 200 * time.Millisecond
	// timeScaleRatio separates two other time constants from it. The starts of all actions are measured that much
	// faster, because they announce a burst. In a long overload a flow is measured that much slower, because few
	// of its actions are admitted.
	timeScaleRatio = 5
	// usualTimeConstant smooths whatever describes the healthy server.
	usualTimeConstant = 2 * time.Second
	// growthTimeConstant is how slowly a demand that lasts through an overload becomes the usual one.
	growthTimeConstant = 10 * time.Minute
	// bytesPerCall bytes of a request cost as much as one more call, which makes writes dearer.
	bytesPerCall = 128
	// maxTenants bounds the tenants that are measured one by one. The others are shed alike.
	maxTenants = 1024
	// A partition is hot if the actions that start on it make up 1/partitionSlotCount of the demand.
	partitionSlotCount = 8
	// minSampleCount is the fewest actions from which a share or a rise is more than noise.
	minSampleCount = 16
)

// meter has decaying sums, each scaled to what arrives in one demandTimeConstant.
type meter struct {
	// demand is the cost of the offered requests, refused ones included.
	demand float64
	// starts counts the offered actions that announce further requests.
	starts float64
	// usualDemand and usualStarts follow both while the server is healthy.
	usualDemand, usualStarts float64
}

// decayFactors are the factors by which the sums of a meter shrink in one window.
type decayFactors struct{ demand, starts, usual float64 }

func (m *meter) decay(factors decayFactors) {
	m.demand, m.starts = m.demand*factors.demand, m.starts*factors.starts
	m.usualDemand = m.demand + (m.usualDemand-m.demand)*factors.usual
	m.usualStarts = m.starts + (m.usualStarts-m.starts)*factors.usual
}

// countExcessStarts returns the starts beyond what noise reaches.
func (m *meter) countExcessStarts() float64 { return max(m.starts-2*m.usualStarts-2, 0) }

// tenantMeter has one meter per priority, the highest first.
type tenantMeter [priorityCount]meter

func (t *tenantMeter) sumDemand() (demand float64) {
	for index := range t {
		demand += t[index].demand
	}
	return demand
}

// partitionSlot is a counter of the Misra-Gries summary of the partitions on which actions start.
type partitionSlot struct {
	partition uint64
	// demand is a lower bound. usualDemand follows it while the server is healthy.
	demand, usualDemand float64
	// actionCount decays like demand. One long action does not make a partition hot.
	actionCount  float64
	lastActionID uint64
	// isCulprit means that the partition is hot and used not to be. Its actions are then a flow of their
	// own, measured in meter, so that shedding them spares the rest of their tenants.
	isHot, isCulprit bool
	meter            meter
}

// demandTable measures the traffic of every flow.
type demandTable struct {
	total      meter
	tenants    map[uint64]*tenantMeter
	overflow   tenantMeter
	partitions [partitionSlotCount]partitionSlot
	// weights has the configured tenants.
	weights map[uint64]float64
	// usage is the cost of the admitted requests, on the scale of total. usualUsage follows it while the server is healthy.
	usage, usualUsage float64
	// requestCount and actionCount are decaying counts of what was admitted.
	requestCount, actionCount float64
	// flowSlowdown is what the time constant of a flow adds to demandTimeConstant, as a multiple of that.
	flowSlowdown float64
	// arrivals counts the offered actions of the current window.
	arrivals float64
	// Both rates are per second. excessArrivals is a decaying count of the actions beyond the usual rate.
	arrivalRate, usualArrivalRate, excessArrivals float64
}

func (t *demandTable) record(ticket *Ticket, cost, offeredCount float64) {
	starts := 0.0
	if t.requestCount++; !ticket.InProgress {
		t.actionCount++
		if t.arrivals += offeredCount; !ticket.IsStandalone {
			starts = offeredCount
		}
	}
	t.addCost(ticket, cost, offeredCount, starts)
}

func (t *demandTable) addCost(ticket *Ticket, cost, offeredCount, starts float64) {
	demand := cost * offeredCount
	t.usage, t.total.demand, t.total.starts = t.usage+cost, t.total.demand+demand, t.total.starts+starts*timeScaleRatio
	flow := t.findMeter(ticket, t.countPartition(ticket, demand))
	flow.demand, flow.starts = flow.demand+demand/(1+t.flowSlowdown), flow.starts+starts
}

// findMeter returns the meter of the ticket's flow. slot is that of its partition, or nil.
func (t *demandTable) findMeter(ticket *Ticket, slot *partitionSlot) *meter {
	if slot != nil && slot.isCulprit {
		return &slot.meter
	}
	tenant := t.tenants[ticket.Tenant]
	if tenant == nil {
		// A configured tenant always gets a meter, so arbitrary names cannot displace it.
		if _, isConfigured := t.weights[ticket.Tenant]; isConfigured || len(t.tenants) < maxTenants {
			tenant = &tenantMeter{}
			t.tenants[ticket.Tenant] = tenant
		} else {
			tenant = &t.overflow
		}
	}
	return &tenant[ticket.getPriorityIndex()]
}

// visitFlows calls visit with the meter of every flow that has demand.
func (t *demandTable) visitFlows(visit func(*meter)) {
	visitTenant := func(tenant *tenantMeter) {
		for index := range tenant {
			if tenant[index].demand > 0 {
				visit(&tenant[index])
			}
		}
	}
	visitTenant(&t.overflow)
	for _, tenant := range t.tenants {
		visitTenant(tenant)
	}
	for index := range t.partitions {
		visit(&t.partitions[index].meter)
	}
}

// predictDemand counts the later requests of the actions that have just started. A saturated server serves
// no more than its capacity, so the usage shows a burst only in part.
func (t *demandTable) predictDemand() {
	surplus := t.total.starts*t.usualUsage/max(t.total.usualStarts, 1) - t.total.demand
	if surplus <= 0 || t.total.countExcessStarts() < minSampleCount {
		return
	}
	var excessStarts float64
	t.visitFlows(func(flow *meter) { excessStarts += flow.starts })
	excessStarts -= t.total.usualStarts
	t.visitFlows(func(flow *meter) { flow.demand += surplus * min(flow.countExcessStarts()/max(excessStarts, 1), 1) })
	t.total.demand += surplus
}

// countPartition returns the slot of the ticket's partition, or nil if it has none.
func (t *demandTable) countPartition(ticket *Ticket, demand float64) *partitionSlot {
	if ticket.Partition == 0 {
		return nil
	}
	var free *partitionSlot
	for index := range t.partitions {
		slot := &t.partitions[index]
		if slot.partition == ticket.Partition {
			if slot.demand += demand; slot.lastActionID != ticket.ActionID {
				slot.actionCount, slot.lastActionID = slot.actionCount+1, ticket.ActionID
			}
			return slot
		}
		if slot.demand == 0 && !slot.isHot {
			free = slot
		}
	}
	if free != nil {
		*free = partitionSlot{partition: ticket.Partition, demand: demand}
		return free
	}
	for index := range t.partitions {
		if slot := &t.partitions[index]; !slot.isHot {
			slot.demand = max(slot.demand-demand, 0)
		}
	}
	return nil
}

// closeWindow ages every sum by elapsed. isHealthy lets the usual values follow.
func (t *demandTable) closeWindow(elapsed time.Duration, isHealthy bool) {
	usualDecay := computeDecay(elapsed, usualTimeConstant)
	factors := decayFactors{demand: computeDecay(elapsed, demandTimeConstant), starts: computeDecay(elapsed*timeScaleRatio, demandTimeConstant), usual: computeDecay(elapsed, growthTimeConstant)}
	if t.flowSlowdown = min(t.flowSlowdown+elapsed.Seconds()/demandTimeConstant.Seconds()/2, timeScaleRatio-1); isHealthy {
		factors.usual, t.flowSlowdown = usualDecay, 0
	}
	// The actions that a pause delays are first missing and then in excess, so they cancel out.
	t.excessArrivals = t.excessArrivals*usualDecay + t.arrivals - t.usualArrivalRate*min(elapsed, usualTimeConstant).Seconds()
	t.usualArrivalRate += (t.arrivals/elapsed.Seconds() - t.usualArrivalRate) * (1 - factors.usual)
	t.arrivalRate += (t.arrivals/elapsed.Seconds() - t.arrivalRate) * (1 - factors.starts)
	if t.excessArrivals > 0 && !t.isRateElevated() {
		// An earlier rise of the load must not make a later pause look like a surge.
		t.excessArrivals *= factors.starts
	}
	t.arrivals, t.usage = 0, t.usage*factors.demand
	t.requestCount, t.actionCount = t.requestCount*usualDecay, t.actionCount*usualDecay
	t.usualUsage += (t.usage - t.usualUsage) * (1 - factors.usual)
	t.total.decay(factors)
	for index := range t.partitions {
		t.partitions[index].closeWindow(t, factors)
	}
	factors.starts, factors.demand = factors.demand, math.Pow(factors.demand, 1/(1+t.flowSlowdown))
	t.visitFlows(func(flow *meter) {
		if flow.decay(factors); flow.demand < 1.0/minSampleCount {
			*flow = meter{}
		}
	})
	maps.DeleteFunc(t.tenants, func(_ uint64, tenant *tenantMeter) bool { return tenant.sumDemand() == 0 })
}

func (s *partitionSlot) closeWindow(t *demandTable, factors decayFactors) {
	s.demand, s.actionCount = s.demand*factors.demand, s.actionCount*factors.demand
	s.usualDemand += (s.demand - s.usualDemand) * (1 - factors.usual)
	share := s.demand / t.total.demand
	s.isHot = share*partitionSlotCount > 1 && s.actionCount > minSampleCount || s.isHot && share*partitionSlotCount > 0.5
	// A partition that the actions always read has kept its share, so it is not the cause of an overload.
	s.isCulprit = s.isHot && share > 2*s.usualDemand/max(t.usualUsage, 1)
}

func (t *demandTable) isRateElevated() bool {
	return t.arrivalRate > significantRatio*t.usualArrivalRate
}

// isSurging reports whether clearly more actions have been offered lately than usual.
func (t *demandTable) isSurging() bool {
	usualCount := t.usualArrivalRate * usualTimeConstant.Seconds()
	return t.isRateElevated() && t.excessArrivals > max(t.usualArrivalRate*demandTimeConstant.Seconds(), math.Sqrt(minSampleCount*usualCount/2), minSampleCount)
}

// computeDecay returns the factor by which a sum with timeConstant shrinks in elapsed.
func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}
