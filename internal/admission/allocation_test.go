package admission

import "testing"

// Eight of 12 tenants have clearly grown. The other four have too few samples to show it one by one.
func TestFlowsWhoseSumHasGrownAreNotSpared(t *testing.T) {
	const actionCost, usualRate = 300, 5
	for laggingGrowth, expectsSpared := range map[float64]bool{1: true, 3.3: false} {
		table := flowTable{tenants: map[uint64]*tenantMeter{}}
		for index := range uint64(12) {
			rate := 12.0 * usualRate
			if index >= 8 {
				rate = laggingGrowth * usualRate
			}
			flow := flowMeter{demand: rate * actionCost, arrivalRate: rate, usualDemand: usualRate * actionCost, usualArrivalRate: usualRate}
			table.tenants[index+1] = &tenantMeter{flows: priorityMeters{flow}, usage: flow.demand}
			table.total.add(&flow)
		}
		var result allocation
		result.classifyFlows(&table, 2*table.total.usualDemand, actionCost)
		if isSpared := result.sparedDemand > 0; isSpared != expectsSpared {
			t.Errorf("lagging_growth=%g: is_spared=%t, expected %t", laggingGrowth, isSpared, expectsSpared)
		}
	}
}
