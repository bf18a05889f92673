package admission

import "time"

const (
	// flowTimeConstant smooths the traffic of one flow, of which few actions may be admitted. It is one second, so its sums are rates.
	flowTimeConstant = time.Second
	// maxTenants bounds the tenants that a process keeps state for. The others are shed alike, and only by gateways.
	maxTenants = 1024
	// tenantsPerWindow tenants are aged per window on average under a steady load. More of them are aged together, after several windows.
	tenantsPerWindow = 32
	// minPendingDecay bounds the resulting error when windows are long, as on an idle server.
	minPendingDecay = 0.9
)

// flowMeter measures the offered traffic of one flow, refused actions included.
type flowMeter struct {
	// demand is a cost. arrivalRate counts actions, and shows a burst sooner.
	demand, arrivalRate float64
	// These follow both while nothing is shed.
	usualDemand, usualArrivalRate float64
	// These count only the admitted traffic, and ignore Controller.windowWeight.
	admittedDemand, admittedRate float64
}

func (m *flowMeter) add(other *flowMeter) {
	m.demand, m.usualDemand = m.demand+other.demand, m.usualDemand+other.usualDemand
	m.arrivalRate, m.usualArrivalRate = m.arrivalRate+other.arrivalRate, m.usualArrivalRate+other.usualArrivalRate
	m.admittedDemand, m.admittedRate = m.admittedDemand+other.admittedDemand, m.admittedRate+other.admittedRate
}

// flowDecay has the factors by which one window shrinks the sums of a flowMeter.
type flowDecay struct {
	offered, admitted, usual float64
	// isHealthy makes the usual traffic follow the admitted one, because the offered one still includes the refusals of a past burst.
	isHealthy bool
}

// applyDecay keeps the offered traffic at or above the admitted one. Otherwise a spared flow could burst
// unmeasured, because the queue that it builds lowers the weight of every window.
func (m *flowMeter) applyDecay(factors flowDecay) {
	m.admittedDemand, m.admittedRate = m.admittedDemand*factors.admitted, m.admittedRate*factors.admitted
	m.demand, m.arrivalRate = max(m.demand*factors.offered, m.admittedDemand), max(m.arrivalRate*factors.offered, m.admittedRate)
	demand, arrivalRate := m.demand, m.arrivalRate
	if factors.isHealthy {
		demand, arrivalRate = m.admittedDemand, m.admittedRate
	}
	m.usualDemand += (demand - m.usualDemand) * (1 - factors.usual)
	m.usualArrivalRate += (arrivalRate - m.usualArrivalRate) * (1 - factors.usual)
}

func (m *flowMeter) computeArrivalGrowth() float64 { return m.arrivalRate / (m.usualArrivalRate + 1) }

// computeCostGrowth returns the cost of an action over the usual one.
func (m *flowMeter) computeCostGrowth() float64 {
	return (m.demand + 1) / (m.arrivalRate + 1) / ((m.usualDemand + 1) / (m.usualArrivalRate + 1))
}

// predictDemand includes the later requests of a burst's first actions.
func (m *flowMeter) predictDemand(actionCost float64) float64 {
	return max(m.demand, m.usualDemand+(m.arrivalRate-significantRatio*m.usualArrivalRate)*actionCost)
}

// priorityMeters has one flow per priority, the highest first.
type priorityMeters [priorityCount]flowMeter

func (p *priorityMeters) add(other *priorityMeters) {
	for index := range p {
		p[index].add(&other[index])
	}
}

func (p *priorityMeters) predictDemand(actionCost float64) (demand float64) {
	for index := range p {
		demand += p[index].predictDemand(actionCost)
	}
	return demand
}

type tenantMeter struct {
	flows priorityMeters
	// startCount and usage are the actions and the cost that were admitted.
	startCount, usage float64
	// isHeavy means that the tenant has levels of its own.
	isHeavy bool
}

// applyDecay returns the demand that remains.
func (t *tenantMeter) applyDecay(factors flowDecay) (demand float64) {
	t.startCount, t.usage = t.startCount*factors.offered, t.usage*factors.offered
	for index := range t.flows {
		flow := &t.flows[index]
		if flow.demand == 0 {
			continue
		}
		if flow.applyDecay(factors); flow.demand < 1.0/minSampleCount {
			*flow = flowMeter{}
		}
		demand += flow.demand
	}
	return demand
}

// flowTable measures the traffic of every flow.
type flowTable struct {
	total   flowMeter
	tenants map[uint64]*tenantMeter
	// overflow has the tenants for which there was no room.
	overflow   tenantMeter
	partitions [partitionBucketCount]partitionBucket
	// weights has the configured tenants.
	weights map[uint64]float64
	// pendingDecay is the product of the pendingWindowCount windows since the tenants were aged.
	pendingDecay       flowDecay
	pendingWindowCount int
}

// record counts an admitted request that stands for offeredCount offered ones.
func (t *flowTable) record(info *RequestInfo, cost, starts, offeredCount float64) {
	sample := &flowMeter{demand: cost * offeredCount, arrivalRate: starts * offeredCount, admittedDemand: cost, admittedRate: starts}
	t.total.add(sample)
	hasPartition := info.Partition != 0 && info.Partition < drainKey
	if hasPartition && t.partitions[info.Partition%partitionBucketCount].record(info, sample, &t.total, starts) {
		return
	}
	tenant := t.findTenant(info.Tenant)
	tenant.flows[info.getPriorityIndex()].add(sample)
	tenant.startCount, tenant.usage = tenant.startCount+starts, tenant.usage+cost
}

func (t *flowTable) findTenant(key uint64) *tenantMeter {
	tenant := t.tenants[key]
	if tenant != nil {
		return tenant
	}
	if len(t.tenants) >= maxTenants && !t.isConfigured(key) {
		return &t.overflow
	}
	tenant = &tenantMeter{}
	t.tenants[key] = tenant
	return tenant
}

// isConfigured reports whether the tenant always gets a meter, so that arbitrary names cannot displace it.
func (t *flowTable) isConfigured(key uint64) bool {
	_, hasWeight := t.weights[key]
	return hasWeight
}

// applyDecay ages the sums by one window. isSteady means that no level depends on the tenants' sums, so they may lag.
func (t *flowTable) applyDecay(factors flowDecay, isSteady bool) {
	t.total.applyDecay(factors)
	for index := range t.partitions {
		t.partitions[index].applyDecay(factors, &t.total)
	}
	if pending := t.pendingDecay; t.pendingWindowCount > 0 {
		factors = flowDecay{factors.offered * pending.offered, factors.admitted * pending.admitted, factors.usual * pending.usual, factors.isHealthy}
	}
	t.pendingDecay = factors
	t.pendingWindowCount++
	isDue := t.pendingWindowCount*tenantsPerWindow >= len(t.tenants) || factors.admitted < minPendingDecay
	if isDue || !isSteady || len(t.tenants) >= maxTenants {
		t.pendingWindowCount = 0
		t.applyTenantDecay(factors)
	}
}

// applyTenantDecay frees at least half of a full table, so that a new burst gets a meter at once.
func (t *flowTable) applyTenantDecay(factors flowDecay) {
	t.overflow.applyDecay(factors)
	isFull := len(t.tenants) >= maxTenants
	for key, tenant := range t.tenants {
		if demand := tenant.applyDecay(factors); demand == 0 || isFull && demand < 2*t.total.demand/maxTenants && !t.isConfigured(key) {
			t.overflow.flows.add(&tenant.flows)
			delete(t.tenants, key)
		}
	}
}
