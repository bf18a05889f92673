package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// sampleLoad runs once per tick. It paces the store's background work, and makes admission control shed new
// actions while they write faster than compactions can sustain.
func (n *Node) sampleLoad() {
	debtRatio := n.store.AdvancePacing(n.scope.GetUptime())
	if debtRatio > 0 && canPeersKeepUp(n.peers.ListStates()) {
		debtRatio = 0
	}
	n.admission.ObserveCompactionLoad(debtRatio)
}

// canPeersKeepUp reports whether there are peers, and all are live and have no compaction backlog. A backlog is then
// this node's own fault. It must not lower the cluster's write rate: the node reaches write pressure, hands over
// its leaderships and falls behind as a follower.
func canPeersKeepUp(states []*peer.State) bool {
	for _, state := range states {
		if !state.IsLive || state.Health.HasBacklog {
			return false
		}
	}
	return len(states) > 0
}

// chargeFlow counts a request that a gateway has admitted. A storage node refuses none by its levels,
// because another node may already be executing the rest of the request.
func (n *Node) chargeFlow(now time.Time, request *wire.Request, sizeBytes int, timeout time.Duration) {
	info := newRequestInfo(request)
	n.admission.RecordWork(now, &info, admission.Work{
		Calls: len(request.Operations), Bytes: sizeBytes, Level: request.ShedLevel,
		Timeout: timeout, Tolerance: time.Duration(request.DelayToleranceUs) * time.Microsecond,
	})
}

// chargeResponse adds the size of the results to the cost of the request's flow.
func (e *execution) chargeResponse(now time.Time) {
	info := newRequestInfo(e.request)
	e.node.admission.RecordResponse(now, &info, admission.Work{Calls: len(e.request.Operations), Bytes: e.memory.charge.Size(), Level: e.request.ShedLevel})
}

func newRequestInfo(request *wire.Request) admission.RequestInfo {
	info := admission.RequestInfo{
		Flow:     admission.Flow{Tenant: request.ActionOrigin, Priority: request.Priority, Partition: request.ActionPartition},
		ActionID: request.ActionId, InProgress: request.ActionInProgress, IsStandalone: request.IsStandalone,
	}
	if info.Tenant == 0 {
		info.Tenant = admission.HashTenant(request.Tenant)
	}
	return info
}

func convertReport(report *admission.Report) *wire.ShedReport {
	if report == nil {
		return nil
	}
	return &wire.ShedReport{Keys: report.Keys, Levels: report.Levels, HasDebt: report.HasDebt, LocalShare: report.LocalShare}
}
