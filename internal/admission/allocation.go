package admission

import "math"

// minShare is the part of the capacity below which a flow is not singled out. A server of a large
// fleet sees smaller flows too rarely to measure them, and it bounds the length of a report.
const minShare = 1.0 / 16

// claim is one child of the allocation's root: a heavy tenant, the light tenants together, or a hot partition.
type claim struct {
	// key is a tenant or a partition.
	key         uint64
	isPartition bool
	// weight is 0 for the light tenants.
	weight float64
	flows  priorityMeters
	// demands has the predicted demand of each flow, or 0 if that is spared. total is their sum.
	demands [priorityCount]float64
	total   float64
	// hasGrown is parallel to flows.
	hasGrown [priorityCount]bool
}

// allocation divides a server's capacity among its flows. Steady flows beside a burst are spared. Of the rest, hot partitions get
// what is left, tenants get their weighted max-min fair share, and a tenant's share goes to its priorities from the highest down.
type allocation struct {
	// floor is minShare of the capacity.
	floor  float64
	claims []claim
	// grownDemand is what flows ask for beyond their steady range.
	grownDemand float64
	// protectedDemand is sparedDemand as far as the sum of those flows has not grown either.
	sparedDemand, protectedDemand float64
}

// classifyFlows replaces the claims, and decides which flows are spared.
func (a *allocation) classifyFlows(table *flowTable, capacity, actionCost float64) {
	*a = allocation{floor: minShare * capacity, claims: a.claims[:0]}
	a.collectClaims(table, actionCost)
	// A flow has grown if it has doubled, and if its growth is nearer to that of the total than to none.
	steadyRatio := max(math.Sqrt(table.total.predictDemand(actionCost)/max(table.total.usualDemand, 1)), 2)
	var steady flowMeter
	var grownExcess, maxGrowth float64
	computeGrowth := func(flow *flowMeter) float64 {
		return flow.predictDemand(actionCost) - steadyRatio*(flow.usualDemand+actionCost)
	}
	for claimIndex := range a.claims {
		for index := range a.claims[claimIndex].flows {
			maxGrowth = max(maxGrowth, computeGrowth(&a.claims[claimIndex].flows[index]))
		}
	}
	for claimIndex := range a.claims {
		current := &a.claims[claimIndex]
		for index := range current.flows {
			flow := &current.flows[index]
			demand := flow.predictDemand(actionCost)
			growth := computeGrowth(flow)
			current.demands[index] = demand
			current.total += demand
			// A small flow doubles on one gateway whenever its pool moves a connection there.
			if current.hasGrown[index] = growth > minShare*maxGrowth; current.hasGrown[index] {
				a.grownDemand, grownExcess = a.grownDemand+growth, grownExcess+demand-flow.usualDemand
			} else {
				steady.add(flow)
			}
		}
	}
	steadyDemand := min(steady.usualDemand, significantRatio*steady.demand)
	steadyGrowth := max(steady.computeArrivalGrowth(), steady.demand/(steady.usualDemand+actionCost))
	// At the start of a general burst, only the sum of the other flows shows that they grow too.
	isSumSteady := steadyGrowth < steadyRatio && steadyDemand*(steadyGrowth-1) < max(grownExcess, steadyDemand)/2
	if a.grownDemand > 0 && isSumSteady && steadyDemand < capacity+a.floor {
		a.spareSteadyFlows(capacity)
		a.protectedDemand = a.sparedDemand * (1 - computeSignificance(2*steadyGrowth/steadyRatio))
	}
}

// spareSteadyFlows omits a flow whose usual demand is far above its fair share.
func (a *allocation) spareSteadyFlows(capacity float64) {
	share := a.findFairShare(significantRatio * capacity)
	for claimIndex := range a.claims {
		current := &a.claims[claimIndex]
		for index, allowance := range current.divideByPriority(significantRatio * a.computeAllowance(current, share)) {
			if flow := &current.flows[index]; !current.hasGrown[index] && flow.usualDemand <= allowance {
				a.sparedDemand += flow.demand
				current.total, current.demands[index] = max(current.total-current.demands[index], 0), 0
			}
		}
	}
}

func (a *allocation) collectClaims(table *flowTable, actionCost float64) {
	minWeight, light := math.Inf(1), claim{key: otherTenants, flows: table.overflow.flows}
	for key, tenant := range table.tenants {
		// At a high level one admitted action stands for many, so the demand alone must not make its tenant heavy.
		tenant.isHeavy = max(tenant.usage, tenant.startCount*actionCost) > max(a.floor, minSampleCount/2*actionCost) ||
			tenant.isHeavy && tenant.flows.predictDemand(actionCost) > a.floor/significantRatio
		weight := max(table.weights[key], 1)
		if minWeight = min(minWeight, weight); tenant.isHeavy {
			a.claims = append(a.claims, claim{key: key, weight: weight, flows: tenant.flows})
		} else {
			light.flows.add(&tenant.flows)
		}
	}
	for index := range a.claims {
		a.claims[index].weight /= minWeight
	}
	a.claims = append(a.claims, light)
	for index := range table.partitions {
		if bucket := &table.partitions[index]; bucket.isCulprit {
			a.claims = append(a.claims, claim{key: bucket.partition, isPartition: true, weight: minShare, flows: priorityMeters{bucket.candidate}})
		}
	}
}

// computeAllowance returns what c may use if a tenant of the lowest weight may use share. Once share is
// below the floor, all tenants lose the same fraction, and none is cut further than to the floor.
func (a *allocation) computeAllowance(c *claim, share float64) float64 {
	proportional := c.total * share / a.floor
	if c.weight == 0 {
		return proportional
	}
	return max(c.weight*share, min(proportional, a.floor))
}

// findFairShare returns the share at which the claims use budget, to a thousandth.
func (a *allocation) findFairShare(budget float64) float64 {
	low, high := a.floor*math.Exp(-maxLevel), max(budget, a.floor)/minShare
	for high > 1.001*low {
		share, usage := math.Sqrt(low*high), 0.0
		for index := range a.claims {
			usage += min(a.claims[index].total, a.computeAllowance(&a.claims[index], share))
		}
		if usage > budget {
			high = share
		} else {
			low = share
		}
	}
	return low
}

// divideByPriority leaves every priority minShare of allowance, without which its demand could not be measured.
func (c *claim) divideByPriority(allowance float64) (allowances [priorityCount]float64) {
	remaining := allowance
	for index, demand := range c.demands {
		allowances[index] = max(remaining, minShare*allowance)
		remaining -= demand
	}
	return allowances
}

// buildReport returns the levels that admit admittedRatio of the demand that is not spared, or nil if all are 0.
func (a *allocation) buildReport(table *flowTable, admittedRatio float64) *Report {
	var total float64
	for index := range a.claims {
		total += a.claims[index].total
	}
	if admittedRatio >= 1 || total == 0 {
		return nil
	}
	report, share := &Report{}, a.findFairShare(admittedRatio*total)
	for claimIndex := range a.claims {
		current := &a.claims[claimIndex]
		for index, allowance := range current.divideByPriority(a.computeAllowance(current, share)) {
			key := current.key
			if !current.isPartition {
				key = makeFlowKey(key, index)
			}
			if demand := current.demands[index]; demand > 0 {
				report.add(key, math.Log(demand/allowance))
			} else if current.flows[index].demand > 0 {
				report.add(key, 0)
			}
		}
	}
	for index := range table.partitions {
		if bucket := &table.partitions[index]; bucket.isHot && !bucket.isCulprit {
			report.add(bucket.partition, 0)
		}
	}
	return report
}
