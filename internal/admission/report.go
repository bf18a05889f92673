package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// ReportLifetime is the age at which a report has faded completely.
	ReportLifetime = time.Second
	// RetryAfter is the hint of a refusal by shedding. The level may have changed by then.
	RetryAfter = 100 * time.Millisecond
	// maxLevel admits one new action in about 3,000.
	maxLevel = 8
	// runningKey is the key of the highest level that applies to the actions in progress of a shed flow.
	runningKey = math.MaxUint64
	// drainKey is the key of Locality.DrainLevel.
	drainKey = runningKey - 1
	// otherTenants stands for every tenant that a report does not list.
	otherTenants = 0
)

// Report has the levels that one server asks for. It is immutable, and a nil Report sheds nothing.
// It is short whatever the number of tenants, so every response carries all of it.
type Report struct {
	// Keys and Levels are parallel. A key is a partition's hash, a result of makeFlowKey, runningKey or drainKey.
	Keys   []uint64
	Levels []float32
	// HasDebt means that the ratio of Controller.ObserveCompactionLoad is near or above its target.
	HasDebt bool
	// LocalShare is Locality.LoadShare.
	LocalShare float32
	// CreatedAt is on the clock of the process that holds the report.
	CreatedAt time.Time
}

func makeFlowKey(tenant uint64, priorityIndex int) uint64 {
	return mixBits(tenant + uint64(priorityIndex) + 1)
}

func (r *Report) add(key uint64, level float64) {
	r.Keys, r.Levels = append(r.Keys, key), append(r.Levels, float32(min(max(level, 0), maxLevel)))
}

func (r *Report) findLevel(key uint64) (level float32, isListed bool) {
	index := slices.Index(r.Keys, key)
	if index < 0 || index >= len(r.Levels) {
		return 0, false
	}
	return r.Levels[index], true
}

// Lookup returns the shedding of flow.
func (r *Report) Lookup(now time.Time, flow *Flow) Shedding {
	if r == nil || now.Sub(r.CreatedAt) >= ReportLifetime {
		return Shedding{}
	}
	level, isListed := r.findLevel(makeFlowKey(flow.Tenant, flow.getPriorityIndex()))
	if !isListed {
		level, _ = r.findLevel(makeFlowKey(otherTenants, flow.getPriorityIndex()))
	}
	partitionLevel, isHot := r.findLevel(flow.Partition)
	level = fadeLevel(max(level, partitionLevel), now.Sub(r.CreatedAt))
	shedding := Shedding{Level: level, IsHotPartition: isHot}
	if added, isListed := r.findLevel(runningKey); isListed {
		shedding.RunningLevel = min(level, fadeLevel(added, now.Sub(r.CreatedAt)))
	}
	return shedding
}

// SinglesOut reports whether r lists the tenant of flow by name, and spares other traffic.
func (r *Report) SinglesOut(flow *Flow) bool {
	_, isListed := r.findLevel(makeFlowKey(flow.Tenant, flow.getPriorityIndex()))
	return isListed && slices.Contains(r.Levels, 0)
}

// fadeLevel fades slowly at first, since most reports are renewed long before they expire. It also bounds
// a level that came from the network.
func fadeLevel(level float32, age time.Duration) float32 {
	if !(level > 0) { // Also NaN.
		return 0
	}
	fraction := float32(min(max(age, 0), ReportLifetime)) / float32(ReportLifetime)
	return min(level, maxLevel) * (1 - fraction*fraction)
}
