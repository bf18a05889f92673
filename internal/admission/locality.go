package admission

import (
	"math"
	"time"
)

// startTableSize is several times the actions that a storage node has in progress. A collision only lowers Report.LocalShare.
const startTableSize = 4096

// startTable has the IDs of the recent actions whose first request reached this server.
type startTable [startTableSize]uint64

// record reports whether the action of info is local: its first request reached this server.
func (t *startTable) record(info *RequestInfo) (isLocal bool) {
	slot := &t[info.ActionID>>1%startTableSize]
	if !info.InProgress {
		*slot = info.ActionID
	}
	return *slot == info.ActionID
}

// SetPeersSteady records whether most peers are offered no more than usual. A surge then concerns this server alone,
// as when it has just gained leaderships.
func (c *Controller) SetPeersSteady(arePeersSteady bool) { c.arePeersSteady.Store(arePeersSteady) }

// computeLocalShareLocked returns 0, which sheds all actions alike, in two cases. Compactions are also for a follower's writes.
// And the first server that a common surge overloads must protect the others, until they have detected it too.
func (c *Controller) computeLocalShareLocked(now time.Time, report *Report) float32 {
	hasSurged := c.demand.isSurging() || c.demand.isExcessQueueing(minDelayLimit.Seconds())
	if report.HasDebt || hasSurged && !c.arePeersSteady.Load() && now.Sub(c.overloadedAt) < ReportLifetime {
		return 0
	}
	return float32(c.demand.recent.offeredLocalCost / max(c.demand.recent.offeredCost, 1))
}

// Locality compares the actions whose first request reaches one storage node, its local ones, with the remote ones. If they
// bring more than their part of its load, as with a shard key, refusing them first relieves the node with fewer refusals.
//
// Without a DrainLevel, the two levels below together admit as much of the node's load as the level of its report would if it applied to every action.
type Locality struct {
	// ActionShare is the fraction of all actions that are local, and LoadShare the fraction of the node's load that they bring.
	ActionShare, LoadShare float64
	// DrainLevel is the part of the node's levels that only drains its queue sooner. That is not worth the refusal
	// of actions that never reach the node.
	DrainLevel float64
}

// GetLocality returns the Locality of the node that sent r.
func (r *Report) GetLocality(actionShare float64) Locality {
	drainLevel, _ := r.findLevel(drainKey)
	return Locality{ActionShare: actionShare, LoadShare: float64(r.LocalShare), DrainLevel: float64(fadeLevel(drainLevel, 0))}
}

// ShedRemote returns what applies to the remote actions of a node that asks for shedding.
func (l Locality) ShedRemote(shedding Shedding) Shedding {
	if shedding.IsHotPartition || !l.isSignificant() {
		return shedding
	}
	// The second bound keeps ShedLocal from refusing every local action.
	gain := min(l.LoadShare/l.ActionShare, (1-l.ActionShare)/(1-l.LoadShare))
	// The node's whole load is that of ActionShare/LoadShare of all actions.
	unrelatedShare := 1 - l.ActionShare/l.LoadShare
	shedding.Level = max(shedding.Level-float32(math.Log(gain)+unrelatedShare*l.DrainLevel), 0)
	shedding.RunningLevel = min(shedding.RunningLevel, shedding.Level)
	return shedding
}

// ShedLocal returns what applies to the local actions. remoteFraction is how many of the remote ones all nodes together admit.
func (l Locality) ShedLocal(shedding Shedding, remoteFraction float64) Shedding {
	if shedding.Level == 0 || shedding.IsHotPartition || !l.isSignificant() {
		return shedding
	}
	fraction := shedding.GetFraction()
	localFraction := max(fraction-(1-l.LoadShare)*remoteFraction, fraction*l.ActionShare) / l.LoadShare
	shedding.Level = max(shedding.Level, float32(min(-math.Log(localFraction), maxLevel)))
	return shedding
}

// isSignificant is also false for a LoadShare from the network that is NaN or out of range.
func (l Locality) isSignificant() bool {
	return l.ActionShare > 0 && l.LoadShare > l.ActionShare && l.LoadShare <= 1
}
