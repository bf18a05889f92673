package gateway

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// originTable translates between tenants and the references by which an action names the tenant that started
// it. Without tokens a reference is the hash of the name. With tokens it is the end of a token's hash, which
// another tenant cannot guess, so that no tenant can have its load charged to another. The hash's start is the token's public ID.
type originTable struct {
	// referenceByTenant and tenantByReference are empty without tokens. A tenant is an admission.HashTenant.
	referenceByTenant, tenantByReference map[uint64]uint64
}

func newOriginTable(tokens []*wire.Token) originTable {
	table := originTable{map[uint64]uint64{}, map[uint64]uint64{}}
	for _, token := range tokens {
		if len(token.Hash) >= 8 {
			tenant, reference := admission.HashTenant(token.Tenant), binary.LittleEndian.Uint64(token.Hash[len(token.Hash)-8:])
			table.referenceByTenant[tenant], table.tenantByReference[reference] = reference, tenant
		}
	}
	return table
}

func (t *originTable) getReference(tenant uint64) uint64 {
	if len(t.referenceByTenant) == 0 {
		return tenant
	}
	return t.referenceByTenant[tenant]
}

// findTenant returns 0 for an unknown reference.
func (t *originTable) findTenant(reference uint64) uint64 {
	if len(t.tenantByReference) == 0 {
		return reference
	}
	return t.tenantByReference[reference]
}

// newRequestInfo describes request for shedding, and gives it an action ID if it has none.
func (v *view) newRequestInfo(request *wire.Request) admission.RequestInfo {
	if request.ActionId == 0 {
		request.ActionId, request.IsStandalone = rand.Uint64()|1, true
	}
	info := admission.RequestInfo{
		Flow:     admission.Flow{Priority: request.Priority, Partition: request.ActionPartition},
		ActionID: request.ActionId, InProgress: request.ActionInProgress, IsStandalone: request.IsStandalone,
	}
	if !info.InProgress {
		info.Partition = request.FindDominantPartition()
	} else if request.ActionOrigin != 0 {
		info.Tenant = v.settings.origins.findTenant(request.ActionOrigin)
	}
	if info.Tenant == 0 {
		info.Tenant = admission.HashTenant(request.Tenant)
	}
	return info
}

// verdict is the shedding that applies to one request.
type verdict struct {
	// own is that of the gateway's controller, and applied the highest that concerns the request.
	own, applied admission.Shedding
	// advised is what the client may apply to further requests of the flow, whatever their keys.
	advised admission.Shedding
	// storageLevel is the part of advised.Level that every gateway applies.
	storageLevel float32
}

// computeShedLevels combines the levels of the gateway and of the storage nodes. A named action can reach any leader
// later, so all of them count. For a standalone request, only those that lead the shards of its operations do. A node
// without a leadership was often evicted, and its delay describes that fault. It counts only for its compaction debt,
// which it reports when a quorum may need it.
func (g *Gateway) computeShedLevels(now time.Time, view *view, info *admission.RequestInfo, request *wire.Request) verdict {
	own := g.admission.GetReport().Lookup(now, &info.Flow)
	result := verdict{own, own, own, 0}
	if now.Sub(g.startedAt) >= time.Duration(g.storageSheddingUntil.Load()) {
		return result
	}
	var lowest, highest admission.Shedding
	isLeader, isFirst := view.markLeaders(), true
	for index, node := range view.nodes {
		report := node.report.Load()
		if !isLeader[index] && (report == nil || !report.HasDebt) {
			continue
		}
		shedding := report.Lookup(now, &info.Flow)
		if highest = highest.Max(shedding); isFirst || shedding.Level < lowest.Level {
			lowest, isFirst = shedding, false
		}
	}
	if !info.IsStandalone {
		return verdict{own, own.Max(highest), own.Max(highest), highest.Level}
	}
	previousNode := noNode
	for _, operation := range request.Operations {
		route := view.table.FindRoute(operation.RoutingHash(request.ShardKey))
		if nodeIndex := view.findNode(route.LeaderNodeID); nodeIndex != noNode && nodeIndex != previousNode {
			result.applied, previousNode = result.applied.Max(view.nodes[nodeIndex].report.Load().Lookup(now, &info.Flow)), nodeIndex
		}
	}
	if result.advised, result.storageLevel = own.Max(lowest), lowest.Level; result.applied.IsHotPartition {
		result.advised = result.applied
	}
	return result
}

// findRefusal returns the cause and the result of a refusal, or nil. timeout is the remaining time.
func (g *Gateway) findRefusal(now time.Time, info *admission.RequestInfo, shedding verdict, timeout time.Duration) (cause string, refusal *wire.Result) {
	switch {
	case g.config.Admission.Disabled:
		return "", nil
	case timeout < 0 || shedding.applied.Level > 0 && timeout < g.admission.GetDelay(now, admission.Downstream):
		return causeDeadline, deadlineRefusal
	case shedding.own.Refuses(now, info) && (info.InProgress || shedding.own.Level == shedding.applied.Level):
		return causeOverload, gatewayOverloadRefusal
	case shedding.applied.Refuses(now, info):
		return causeStorage, storageOverloadRefusal
	}
	return "", nil
}

var (
	deadlineRefusal        = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "the gateway is overloaded: reason="+causeDeadline)
	gatewayOverloadRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "the gateway is overloaded: reason="+causeOverload)
	storageOverloadRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "storage is overloaded: "+causeOverload)
)

// recordStorageReport keeps what node returned with a response. report is nil if the node sheds nothing.
func (g *Gateway) recordStorageReport(now time.Time, node *storageNode, report *wire.ShedReport) {
	if report != nil {
		node.report.Store(&admission.Report{Keys: report.Keys, Levels: report.Levels, HasDebt: report.HasDebt, CreatedAt: now})
		g.storageSheddingUntil.Store(int64(now.Sub(g.startedAt) + admission.ReportLifetime))
	} else if node.report.Load() != nil {
		node.report.Store(nil)
	}
}

// describeAction adds to a storage request what the node needs to charge the action's flow.
func (e *execution) describeAction(request *wire.Request) {
	request.ActionId, request.Priority, request.ActionInProgress = e.info.ActionID, e.info.Priority, e.info.InProgress
	request.IsStandalone, request.ActionPartition, request.ShedLevel = e.info.IsStandalone, e.info.Partition, e.level
	request.DelayToleranceUs = uint32(e.gateway.admission.GetTolerance().Microseconds())
	if e.request.ActionOrigin != 0 {
		request.ActionOrigin = e.info.Tenant
	}
}

// buildLoad returns the gateway's load and the current shedding of the request's flow.
func (e *execution) buildLoad(now time.Time) *wire.Load {
	g := e.gateway
	view := g.view.Load()
	shedding := g.computeShedLevels(now, view, &e.info, e.request)
	g.levels.RecordShedding(now, e.info.Flow, shedding.applied)
	return e.addShedding(g.getLoad(now), view, shedding)
}

func (e *execution) addShedding(load *wire.Load, view *view, shedding verdict) *wire.Load {
	if load.ShedLevel, load.StorageShedLevel = shedding.advised.Level, shedding.storageLevel; shedding.advised.IsHotPartition {
		load.ShedPartition = e.info.Partition
	}
	if !e.info.InProgress && !e.info.IsStandalone {
		load.ActionOrigin, load.AdmissionLevel = view.settings.origins.getReference(e.info.Tenant), e.level
	}
	return load
}
