package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// sustainedOverloadAge is how long peers must be overloaded before this node compacts as if it were too.
	// A shorter burst leaves little backlog, and its recovery is not delayed by the 2 s for which peers stay overloaded.
	sustainedOverloadAge = 30 * time.Second
)

// loadControl connects admission control with the compaction pacing. Only the ticker uses it.
type loadControl struct {
	// peerOverloadFreeAt is the latest tick at which no live peer was overloaded.
	peerOverloadFreeAt time.Duration
}

// sampleLoad runs once per tick.
func (n *Node) sampleLoad() {
	now := n.getUptime()
	hasSustainedPeerOverload := n.loadControl.recordPeerOverload(now, n.hasOverloadedPeer())
	n.store.SetOverloaded(time.Since(n.admission.LastSheddingAt()) < admission.RetryAfter || hasSustainedPeerOverload)
}

// recordPeerOverload reports whether some peer has been overloaded at every tick for sustainedOverloadAge.
// The peers' shedding can keep this node's queue short, although it applies the same writes as they do.
// If its compactions then used only idle time, their backlog would outlast the overload (journal/large-data.md).
func (h *loadControl) recordPeerOverload(now time.Duration, hasOverloadedPeer bool) bool {
	if !hasOverloadedPeer {
		h.peerOverloadFreeAt = now
	}
	return now-h.peerOverloadFreeAt >= sustainedOverloadAge
}

func (n *Node) hasOverloadedPeer() bool {
	for _, remote := range n.peers.load() {
		if state := remote.state.Load(); state.live && state.health.IsOverloaded {
			return true
		}
	}
	return false
}

// chargeFlow counts a request that a gateway has admitted. A storage node refuses none by its levels,
// because another node may already be executing the rest of the request.
func (n *Node) chargeFlow(now time.Time, request *wire.Request, sizeBytes int, timeout time.Duration) {
	ticket := admission.Ticket{
		Flow:     admission.Flow{Tenant: request.ActionOrigin, Priority: request.Priority, Partition: request.ActionPartition},
		ActionID: request.ActionId, InProgress: request.ActionInProgress, IsStandalone: request.IsStandalone,
	}
	if ticket.Tenant == 0 {
		ticket.Tenant = admission.HashTenant(request.Tenant)
	}
	n.admission.RecordWork(now, &ticket, admission.Work{Calls: len(request.Operations), Bytes: sizeBytes, Timeout: timeout, Level: request.ShedLevel})
}

func convertReport(report *admission.Report) *wire.ShedReport {
	if report == nil {
		return nil
	}
	return &wire.ShedReport{Keys: report.Keys, Levels: report.Levels}
}
