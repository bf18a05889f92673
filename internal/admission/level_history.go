package admission

import (
	"sync"
	"time"
)

// levelHistoryPeriod is the shortest time for which a level is remembered. A client applies a level for up to
// ReportLifetime, and repeats it in the action's later requests.
const levelHistoryPeriod = 2 * ReportLifetime

// LevelHistory has the highest levels that one gateway has recently applied to each flow. A request that claims
// the level L counts as exp(L) offered ones, so without this bound a few requests could pose as a burst.
//
// The zero value is empty. It is safe for concurrent use, and takes no lock for a level of 0.
type LevelHistory struct {
	mutex sync.Mutex
	// current has the period that began at rotatedAt. A key has a partition only if that is hot.
	current, previous map[Flow]float32
	rotatedAt         time.Time
}

// RecordShedding notes that shedding applies to flow.
func (h *LevelHistory) RecordShedding(now time.Time, flow Flow, shedding Shedding) {
	if shedding.Level == 0 {
		return
	}
	if !shedding.IsHotPartition {
		flow.Partition = 0
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.rotateLocked(now)
	if len(h.current) >= maxTenants*priorityCount {
		// The flows that are recorded after a flood of other names must still fit.
		h.previous, h.current, h.rotatedAt = h.current, map[Flow]float32{}, now
	}
	h.current[flow] = max(h.current[flow], shedding.Level)
}

// LimitClaim returns claimedLevel, or the highest recent level of flow if that is lower.
func (h *LevelHistory) LimitClaim(now time.Time, flow Flow, claimedLevel float32) float32 {
	if !(claimedLevel > 0) { // Also NaN.
		return 0
	}
	general := Flow{Tenant: flow.Tenant, Priority: flow.Priority}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.rotateLocked(now)
	return min(claimedLevel, max(h.current[flow], h.previous[flow], h.current[general], h.previous[general]))
}

func (h *LevelHistory) rotateLocked(now time.Time) {
	age := now.Sub(h.rotatedAt)
	if age < levelHistoryPeriod {
		return
	}
	if h.previous, h.current, h.rotatedAt = h.current, map[Flow]float32{}, now; age >= 2*levelHistoryPeriod {
		h.previous = nil
	}
}
