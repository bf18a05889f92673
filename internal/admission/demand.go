package admission

import (
	"maps"
	"math"
	"time"
)

const (
	// demandTimeConstant smooths the demand. The levels follow from it, so it is also the loop's integral time.
	demandTimeConstant = 200 * time.Millisecond
	startTimeConstant  = 40 * time.Millisecond
	startScale         = float64(demandTimeConstant / startTimeConstant)
	// usualTimeConstant smooths whatever is measured to describe the healthy server.
	usualTimeConstant = 2 * time.Second
	// bytesPerCall bytes of a request cost as much as one more call, which makes writes dearer.
	bytesPerCall = 128
	// maxTenants bounds the tenants that are measured one by one. The others are shed alike.
	maxTenants = 1024
	// A partition is hot if the actions that start on it make up 1/partitionSlotCount of the demand.
	partitionSlotCount = 8
	// minSampleCount is the fewest actions from which a share or a rise is more than noise.
	minSampleCount = 16
)

// meter has sums that decay with demandTimeConstant.
type meter struct {
	// usage is the admitted cost, and demand the offered cost that it stands for.
	usage, demand float64
	// starts counts the offered actions that announce further requests. It has the scale of the other sums,
	// but reacts within startTimeConstant. usualStarts follows it slowly.
	starts, usualStarts float64
}

func (m *meter) add(other meter) {
	m.usage, m.demand, m.starts = m.usage+other.usage, m.demand+other.demand, m.starts+other.starts
}

// decayFactors are the factors of one window.
type decayFactors struct{ demand, starts, usualStarts float64 }

func (m *meter) decay(factors decayFactors) {
	m.usage, m.demand, m.starts = m.usage*factors.demand, m.demand*factors.demand, m.starts*factors.starts
	m.usualStarts = m.starts + (m.usualStarts-m.starts)*factors.usualStarts
}

// predictDemand raises the demand to what the starts announce, if those have doubled. A saturated server
// serves no more than its capacity, so the usage shows a burst only in part.
func (m *meter) predictDemand(costPerStart float64) float64 {
	if m.starts > 2*m.usualStarts+minSampleCount*startScale/2 {
		m.demand = max(m.demand, m.starts*costPerStart)
	}
	return m.demand
}

// tenantMeter has one meter per priority, the highest first.
type tenantMeter [priorityCount]meter

func (t *tenantMeter) predictDemand(costPerStart float64) (total float64) {
	for index := range t {
		total += t[index].predictDemand(costPerStart)
	}
	return total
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
	// usual follows total while the server is healthy.
	usual meter
	// arrivals counts the offered actions of the current window.
	arrivals float64
	// usualArrivalRate is per second. excessArrivals is a decaying count of the actions beyond that rate.
	usualArrivalRate, excessArrivals float64
}

func (t *demandTable) record(ticket *Ticket, cost, offeredCount float64) {
	sample := meter{usage: cost, demand: cost * offeredCount}
	if !ticket.InProgress {
		t.arrivals += offeredCount
		if !ticket.IsStandalone {
			sample.starts = offeredCount * startScale
		}
	}
	t.total.add(sample)
	if slot := t.countPartition(ticket, sample.demand); slot != nil && slot.isCulprit {
		slot.meter.add(sample)
		return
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
	tenant[ticket.getPriorityIndex()].add(sample)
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
	factors, usualWeight := decayFactors{demand: computeDecay(elapsed, demandTimeConstant), starts: computeDecay(elapsed, startTimeConstant)}, 0.0
	if factors.usualStarts = factors.demand; isHealthy {
		factors.usualStarts = computeDecay(elapsed, usualTimeConstant)
		usualWeight = 1 - factors.usualStarts
	}
	// The actions that a pause delays are first missing and then in excess, so they cancel out.
	t.excessArrivals = t.excessArrivals*computeDecay(elapsed, usualTimeConstant) + t.arrivals - t.usualArrivalRate*min(elapsed, usualTimeConstant).Seconds()
	t.usualArrivalRate += (t.arrivals/elapsed.Seconds() - t.usualArrivalRate) * usualWeight
	t.arrivals = 0
	t.total.decay(factors)
	t.usual.demand += (t.total.demand - t.usual.demand) * usualWeight
	t.usual.starts += (t.total.starts - t.usual.starts) * usualWeight
	for index := range t.partitions {
		t.partitions[index].closeWindow(t, factors, usualWeight)
	}
	decayTenant := func(_ uint64, tenant *tenantMeter) (isIdle bool) {
		isIdle = true
		for index := range tenant {
			if current := &tenant[index]; current.demand > 1.0/minSampleCount {
				current.decay(factors)
				isIdle = false
			} else {
				*current = meter{}
			}
		}
		return isIdle
	}
	decayTenant(otherTenants, &t.overflow)
	maps.DeleteFunc(t.tenants, decayTenant)
}

func (s *partitionSlot) closeWindow(t *demandTable, factors decayFactors, usualWeight float64) {
	s.demand, s.actionCount = s.demand*factors.demand, s.actionCount*factors.demand
	s.usualDemand += (s.demand - s.usualDemand) * usualWeight
	s.meter.decay(factors)
	share := s.demand * partitionSlotCount / t.total.demand
	if !s.isHot {
		s.isHot = share > 1 && s.actionCount > minSampleCount
	} else if !(share > 0.5) {
		s.isHot = false
	}
	// A partition that the actions always read has kept its share, so it is not the cause of an overload.
	s.isCulprit = s.isHot && s.demand/t.total.demand > 2*s.usualDemand/max(t.usual.demand, 1)
}

// isSurging reports whether clearly more actions have been offered lately than usual.
func (t *demandTable) isSurging() bool {
	usualCount := t.usualArrivalRate * usualTimeConstant.Seconds()
	return t.excessArrivals > max(t.usualArrivalRate*demandTimeConstant.Seconds(), math.Sqrt(minSampleCount*usualCount/2), minSampleCount)
}

// getCostPerStart returns the usual cost of an action.
func (t *demandTable) getCostPerStart() float64 { return t.usual.demand / max(t.usual.starts, 1) }

// computeDecay returns the factor by which a sum with timeConstant shrinks in elapsed.
func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}
