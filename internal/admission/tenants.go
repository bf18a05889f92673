package admission

import (
	"slices"
	"strings"
	"time"
)

const (
	minPriority = -4
	maxPriority = 3
)

func clampPriority(priority int32) int32 { return min(max(priority, minPriority), maxPriority) }

type tenant struct {
	name             string
	lastSeenAt       time.Time
	outstandingCalls int64
	outstandingBytes int64
	// demand is a decaying estimate of the offered load; see population.
	demand float64
	// flows is in descending order of priority.
	flows [maxPriority - minPriority + 1]flow
}

func newTenant(name string) *tenant { return &tenant{name: strings.Clone(name)} }

func (t *tenant) getFlow(priority int32) *flow { return &t.flows[maxPriority-clampPriority(priority)] }

// tenantTable holds the tenants that were active within estimateLifetime or have outstanding work.
type tenantTable struct {
	maxTenants int
	weights    map[string]uint32
	byName     map[string]*tenant
	// overflow stands for every tenant that found byName full.
	overflow *tenant
	// active is overflow and the values of byName.
	active []*tenant
}

func newTenantTable(maxTenants int) tenantTable {
	overflow := newTenant("")
	return tenantTable{maxTenants: maxTenants, byName: map[string]*tenant{}, overflow: overflow, active: []*tenant{overflow}}
}

func (t *tenantTable) getOrCreate(name string, now time.Time) *tenant {
	entry := t.byName[name]
	if entry == nil {
		// A configured tenant always gets an entry, so arbitrary names cannot displace it.
		if _, configured := t.weights[name]; !configured && len(t.byName) >= t.maxTenants {
			return t.overflow
		}
		entry = newTenant(name)
		t.byName[entry.name] = entry
		t.active = append(t.active, entry)
	}
	entry.lastSeenAt = now
	return entry
}

// release charges overflow for whatever the tenant's own entry does not hold, since the entry may
// have been created after ticket was admitted.
func (t *tenantTable) release(ticket *Ticket) {
	calls, bytes := int64(ticket.Calls), int64(ticket.Bytes)
	if entry := t.byName[ticket.Tenant]; entry != nil {
		ownCalls, ownBytes := min(calls, entry.outstandingCalls), min(bytes, entry.outstandingBytes)
		entry.outstandingCalls -= ownCalls
		entry.outstandingBytes -= ownBytes
		calls, bytes = calls-ownCalls, bytes-ownBytes
	}
	t.overflow.outstandingCalls -= calls
	t.overflow.outstandingBytes -= bytes
}

// decayUsage also removes the idle tenants.
func (t *tenantTable) decayUsage(now time.Time, factor float64) {
	t.active = slices.DeleteFunc(t.active, func(entry *tenant) bool {
		for index := range entry.flows {
			entry.flows[index].usage *= factor
		}
		isIdle := entry != t.overflow && entry.outstandingCalls == 0 && entry.outstandingBytes == 0 &&
			now.Sub(entry.lastSeenAt) > estimateLifetime
		if isIdle {
			delete(t.byName, entry.name)
		}
		return isIdle
	})
}

// visitFlows calls visit with each flow that has had traffic, and its share: its tenant's usage at
// its priority and above, over the tenant's weight. The lowest priority is therefore shed first.
func (t *tenantTable) visitFlows(visit func(*flow, float64)) {
	for _, entry := range t.active {
		entry.visitFlows(float64(max(t.weights[entry.name], 1)), visit)
	}
}

func (t *tenant) visitFlows(weight float64, visit func(*flow, float64)) {
	usage := 0.0
	for index := range t.flows {
		if current := &t.flows[index]; *current != (flow{}) {
			usage += current.usage
			visit(current, current.inflateShare(usage/weight))
		}
	}
}
