package admission

import (
	"math"
)

const (
	// minShare is the part of the throughput below which a flow is not singled out. A server of a large
	// fleet sees smaller flows too rarely to measure them, and it bounds the length of a report.
	minShare = 1.0 / 16
	// maxCorrection leaves a flow a twentieth of its allowance. Those actions measure the delay and carry the next report.
	maxCorrection = 3
	// bisectionStepCount finds the fair share to about a thousandth.
	bisectionStepCount = 14
)

// claim is the demand of one child of the allocation's root: a tenant, the light tenants together, or a hot partition.
type claim struct {
	// key is a tenant, or a partition if weight is 0.
	key    uint64
	weight float64
	// demands is in the order of tenantMeter, and total is their sum.
	demands [priorityCount]float64
	total   float64
	// usualTotal is the total of the healthy server.
	usualTotal float64
}

func (c *claim) addTenant(tenant *tenantMeter) {
	for index := range tenant {
		c.demands[index] += tenant[index].demand
		c.total += tenant[index].demand
		c.usualTotal += tenant[index].usualDemand
	}
}

func (c *claim) computeGrowth() float64 { return max(c.total-significantRatio*max(c.usualTotal, 0), 0) }

// flowShare is one flow's result.
type flowShare struct {
	key uint64
	// excess is the logarithm of the demand over the flow's allowance. It is negative if that is not used up.
	excess float64
	// isSpared means that the flow is within its allowance and has not grown.
	isSpared bool
	// growth is the flow's part of allocation.grownDemand.
	growth float64
}

// allocation divides a server's capacity among its flows: hot partitions get what is left, tenants get their
// weighted max-min fair share, and a tenant's share goes to its priorities from the highest down.
type allocation struct {
	// floor is minShare of the capacity.
	floor  float64
	light  claim
	claims []claim
	flows  []flowShare
	// totalDemand is that of all flows. sparedDemand is that of the flows within their allowance that have not grown.
	totalDemand, sparedDemand float64
	// grownDemand is what the tenants and hot partitions ask for beyond significantRatio times their usual demand.
	grownDemand float64
}

// compute replaces the allocation. It reuses the memory of the previous one.
func (a *allocation) compute(table *demandTable, capacity float64) {
	a.collectClaims(table, capacity)
	share := a.findFairShare(capacity)
	a.flows, a.sparedDemand, a.grownDemand = a.flows[:0], 0, a.light.computeGrowth()
	a.divideByPriority(&a.light, a.light.total*share/a.floor)
	for index := range a.claims {
		current := &a.claims[index]
		a.grownDemand += current.computeGrowth()
		switch allowance := a.computeAllowance(current, share); {
		case current.weight == 0:
			a.addFlow(current, current.key, current.total, allowance)
		case share > a.floor || allowance > current.total*share/a.floor || allowance == a.floor:
			a.divideByPriority(current, allowance)
		}
	}
}

func (a *allocation) collectClaims(table *demandTable, capacity float64) {
	minWeight := math.Inf(1)
	a.floor, a.claims, a.light = minShare*capacity, a.claims[:0], claim{key: otherTenants}
	a.light.addTenant(&table.overflow)
	for key, tenant := range table.tenants {
		weight := max(table.weights[key], 1)
		if minWeight = min(minWeight, weight); tenant.sumDemand() <= a.floor {
			a.light.addTenant(tenant)
			continue
		}
		a.claims = append(a.claims, claim{key: key, weight: weight})
		a.claims[len(a.claims)-1].addTenant(tenant)
	}
	for index := range table.partitions {
		if slot := &table.partitions[index]; slot.isCulprit {
			a.claims = append(a.claims, claim{key: slot.partition, total: slot.meter.demand})
		}
	}
	// The meters of light tenants come and go, so their usual demand is what the others leave.
	a.totalDemand, a.light.usualTotal = a.light.total, table.usualUsage
	for index := range a.claims {
		a.claims[index].weight /= minWeight
		a.totalDemand += a.claims[index].total
		a.light.usualTotal -= a.claims[index].usualTotal
	}
}

// computeAllowance returns what c may use if a tenant of the lowest weight may use share. Once share is
// below the floor, all tenants lose the same fraction, and none is cut further than to the floor.
func (a *allocation) computeAllowance(c *claim, share float64) float64 {
	weight := c.weight
	if weight == 0 {
		weight = minShare
	}
	return max(weight*share, min(c.total*share/a.floor, a.floor))
}

// findFairShare returns the share at which the flows use capacity. If they cannot, it is the heaviest flow's.
func (a *allocation) findFairShare(capacity float64) float64 {
	low, high := a.floor*math.Exp(-maxDemandLevel), a.floor
	for index := range a.claims {
		high = max(high, a.claims[index].total/max(a.claims[index].weight, minShare))
	}
	if a.totalDemand <= capacity {
		return high
	}
	for range bisectionStepCount {
		share := math.Sqrt(low * high)
		usage := a.light.total * min(share/a.floor, 1)
		for index := range a.claims {
			usage += min(a.claims[index].total, a.computeAllowance(&a.claims[index], share))
		}
		if usage > capacity {
			high = share
		} else {
			low = share
		}
	}
	return low
}

// divideByPriority leaves every priority minShare of allowance, without which its demand could not be measured.
func (a *allocation) divideByPriority(c *claim, allowance float64) {
	remaining := allowance
	for index, demand := range c.demands {
		if demand > 0 {
			a.addFlow(c, makeFlowKey(c.key, index), demand, max(remaining, minShare*allowance))
			remaining -= demand
		}
	}
}

func (a *allocation) addFlow(parent *claim, key uint64, demand, allowance float64) {
	flow := flowShare{key: key, excess: math.Log(demand / allowance), isSpared: demand < min(allowance, significantRatio*parent.usualTotal)}
	flow.growth = parent.computeGrowth() * demand / parent.total
	if a.flows = append(a.flows, flow); flow.isSpared {
		a.sparedDemand += demand
	}
}

// buildReport adds correction to every flow's level. A flow that does not use its allowance gets
// less of it, and a spared one none, so that draining a queue costs those that filled it. It returns nil if no flow is shed.
func (a *allocation) buildReport(table *demandTable, correction float64) *Report {
	report, isShedding := &Report{}, false
	for _, flow := range a.flows {
		// A saturated server sees no more demand than it serves. So the light tenants seem to be within their
		// allowance even if they are most of a burst, and only their growth shows it.
		weight := max(math.Exp(2*min(flow.excess, 0)), min(2*flow.growth/max(a.grownDemand, a.floor), 1))
		if flow.isSpared {
			weight = 0
		}
		level := flow.excess + min(correction, maxCorrection)*weight
		report.add(flow.key, level)
		isShedding = isShedding || level > 0
	}
	if !isShedding {
		return nil
	}
	if correction > maxCorrection {
		report.add(runningKey, correction-maxCorrection)
	}
	for index := range table.partitions {
		if slot := &table.partitions[index]; slot.isHot && !slot.isCulprit {
			report.add(slot.partition, 0)
		}
	}
	return report
}
