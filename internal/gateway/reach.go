package gateway

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/admission"
)

const (
	// minSheddingReach is the fraction of the actions that overloaded nodes must serve before any action is refused for their sake.
	// Below it, such refusals would cost more actions than they save. See journal/local-shedding.md.
	minSheddingReach = 0.25
	// reachWindowStarts is the number of started actions between the updates of each reachMeter.
	reachWindowStarts = 32
)

// A reachMeter estimates the fraction of the named actions that send one storage node an operation. Its zero value reports 1, and it
// overestimates if it forgets an action. Concurrent updates may be lost.
type reachMeter struct {
	recentActionIDs [16]atomic.Uint64
	actionCount     atomic.Uint32
	// unreachedBits is the moving average of 1 minus the fraction.
	unreachedBits atomic.Uint64
}

func (m *reachMeter) recordRequest(info *admission.RequestInfo) {
	if slot := &m.recentActionIDs[info.ActionID>>1%uint64(len(m.recentActionIDs))]; !info.IsStandalone && slot.Load() != info.ActionID {
		slot.Store(info.ActionID)
		m.actionCount.Add(1)
	}
}

func (m *reachMeter) closeWindow() {
	unreached := 1 - min(float64(m.actionCount.Swap(0))/reachWindowStarts, 1)
	m.unreachedBits.Store(math.Float64bits((math.Float64frombits(m.unreachedBits.Load()) + unreached) / 2))
}

func (m *reachMeter) getReach() float64 { return 1 - math.Float64frombits(m.unreachedBits.Load()) }

// countActionStart precedes a request's first frames. At its admission, a queue of starts would lower every reach.
func (g *Gateway) countActionStart(info *admission.RequestInfo) {
	if !info.InProgress && !info.IsStandalone && g.actionStartCount.Add(1)%reachWindowStarts == 0 {
		for _, node := range g.view.Load().nodes {
			node.reach.closeWindow()
		}
	}
}

// remoteShedding is what one node asks of the actions that do not start on it.
type remoteShedding struct {
	shedding admission.Shedding
	reach    float64
}

// isReachIrrelevant reports whether a node's shedding applies to remote actions however few of them reach it. That is so if they have
// caused its overload, or if it would otherwise refuse actions in progress.
func isReachIrrelevant(report *admission.Report, flow *admission.Flow, shedding admission.Shedding) bool {
	isLoadMostlyRemote := report.LocalShare > 0 && report.LocalShare < 0.5
	return isLoadMostlyRemote || report.SinglesOut(flow) || shedding.IsHotPartition || report.HasDebt || shedding.RunningLevel > 0
}

// combineRemoteShedding returns the highest shedding that nodes with a joint reach of minSheddingReach ask for. It sorts requests.
func combineRemoteShedding(requests []remoteShedding) (combined admission.Shedding) {
	slices.SortFunc(requests, func(left, right remoteShedding) int { return cmp.Compare(right.shedding.Level, left.shedding.Level) })
	jointReach := 0.0
	for _, request := range requests {
		if jointReach += request.reach; jointReach >= minSheddingReach {
			combined = combined.Max(request.shedding)
		}
	}
	return combined
}
