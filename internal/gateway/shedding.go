package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// findStorageShedding returns the highest level among the storage nodes that lead the request's
// shards. A request that one of them would refuse is sent to none, and the others' traffic is spared.
func (e *execution) findStorageShedding(now time.Time) (highest admission.Shedding) {
	if now.Sub(e.gateway.startedAt) >= time.Duration(e.gateway.storageSheddingUntil.Load()) {
		return highest
	}
	view, previousNode := e.gateway.view.Load(), noNode
	for _, operation := range e.request.Operations {
		if nodeIndex := view.findNode(view.table.FindRoute(operation.RoutingHash()).LeaderNodeID); nodeIndex != noNode && nodeIndex != previousNode {
			highest, previousNode = highest.Max(view.nodes[nodeIndex].advice.Lookup(now, &e.ticket)), nodeIndex
		}
	}
	return highest
}

// recordSheddingLocked keeps what node reported, for later requests and for this one's response.
func (e *execution) recordSheddingLocked(now time.Time, node *storageNode, load *wire.Load) {
	shedding := admission.Shedding{Level: load.GetShedLevel(), Partition: load.GetShedPartition()}
	node.advice.Record(now, node.address, &e.ticket, shedding)
	if shedding.Level > 0 {
		e.gateway.storageSheddingUntil.Store(int64(now.Sub(e.gateway.startedAt) + admission.AdviceLifetime))
		// The client cannot apply the level of a partition that dominates only one node's frame.
		if shedding.Partition == 0 || shedding.Partition == e.ticket.Partition {
			e.shedding = e.shedding.Max(shedding)
		}
	}
}

// buildLoad returns the gateway's load and the shedding that applies to the request.
func (e *execution) buildLoad(now time.Time) *wire.Load {
	load := e.gateway.getLoad(now)
	load.ShedLevel, load.ShedPartition = e.shedding.Level, e.shedding.Partition
	return load
}

func (e *execution) refuseAsOverloaded(now time.Time, cause string, retryAfter time.Duration, message string) *wire.Response {
	e.countRefusals(cause, e.ticket.Calls)
	return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, retryAfter, message), Load: e.buildLoad(now)}
}
