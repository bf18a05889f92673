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

// describeAction adds to a storage request what the node needs to charge the action's flow.
func (r *admittedRequest) describeAction(request *wire.Request) {
	request.ActionId, request.Priority, request.ActionInProgress = r.info.ActionID, r.info.Priority, r.info.InProgress
	request.IsStandalone, request.ActionPartition, request.ShedLevel = r.info.IsStandalone, r.info.Partition, r.level
	request.DelayToleranceUs = uint32(r.gateway.admission.GetTolerance().Microseconds())
	if r.request.ActionOrigin != 0 {
		request.ActionOrigin = r.info.Tenant
	}
}

// buildLoad returns the gateway's load and the current shedding of the request's flow.
func (r *admittedRequest) buildLoad(now time.Time) *wire.Load {
	g := r.gateway
	view := g.view.Load()
	shedding := g.computeShedLevels(now, view, &r.info, &r.leaders)
	g.levels.RecordShedding(now, r.info.Flow, shedding.applied)
	return r.addShedding(g.getLoad(now), view, shedding)
}

func (r *admittedRequest) addShedding(load *wire.Load, view *view, shedding verdict) *wire.Load {
	if load.ShedLevel, load.StorageShedLevel = shedding.advised.Level, shedding.storageLevel; shedding.advised.IsHotPartition {
		load.ShedPartition = r.info.Partition
	}
	if !r.info.InProgress && !r.info.IsStandalone {
		load.ActionOrigin, load.AdmissionLevel = view.settings.origins.getReference(r.info.Tenant), r.level
	}
	return load
}
