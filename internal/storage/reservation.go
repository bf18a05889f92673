package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// resultMemory is the charge of one request's results, from the read until the transport has them. The
// request worker uses it, and then the part that finishes last.
type resultMemory struct {
	charge quota.Charge
	// limitBytes is what the gateway has reserved, or 0.
	limitBytes int
	// largeReads is nil once the request has had its turn.
	largeReads *quota.Scheduler
	tenant     *quota.Tenant
}

// openResultMemory charges the results to the request's tenant and to the gateway's connection.
func (e *execution) openResultMemory(tenant *quota.Tenant) {
	e.memory.limitBytes = int(e.request.ReservedResponseBytes)
	e.memory.largeReads = e.node.largeReads
	e.memory.tenant = tenant
	e.memory.charge = quota.Charge{
		Pool: e.node.limiter.Responses, Tenant: &tenant.Responses, Peer: e.call.AssignTenant(&tenant.Responses), IsInProgress: e.request.ActionInProgress,
	}
}

// waitForTurn reports whether it has queued a request that the gateway has sent again for large results.
func (e *execution) waitForTurn(now time.Time, tenant *quota.Tenant) bool {
	sizeBytes := float64(e.memory.limitBytes - quota.MaxSmallBytes)
	if sizeBytes <= quota.MaxSmallBytes {
		return false
	}
	e.memory.largeReads = nil
	if e.node.largeReads.TryStart(now, tenant, sizeBytes) {
		return false
	}
	work := quota.Work{Tenant: tenant, Cost: sizeBytes, IsInProgress: e.request.ActionInProgress, MaxWait: quota.ComputeMaxWait(e.deadline.Sub(now))}
	e.node.largeReads.Enqueue(work, func(mayStart bool) {
		e.pacedFor = time.Since(now)
		if mayStart {
			e.enqueue()
		} else {
			e.refuse(2*quota.MaxAcceptedWait, "the tenant has its share of the time for large reads")
		}
	})
	return true
}

// Reserve implements kv.Reserver. The refusal tells the gateway how much to reserve for a second attempt.
func (m *resultMemory) Reserve(sizeBytes int) *wire.Result {
	isSmall := sizeBytes <= quota.MaxSmallBytes
	if m.fitsLimit(sizeBytes) && (isSmall || m.largeReads.TryStart(time.Now(), m.tenant, float64(sizeBytes))) && m.charge.TryAdd(sizeBytes) {
		return nil
	}
	return m.newRefusal(sizeBytes)
}

// ResizeReply implements kv.ReplyReserver. It does not pace, because a reply has cost its CPU time once its size is known.
func (m *resultMemory) ResizeReply(previousBytes, sizeBytes int) *wire.Result {
	if m.tryAdd(sizeBytes - previousBytes) {
		return nil
	}
	m.charge.Add(-previousBytes)
	return m.newRefusal(sizeBytes)
}

// newRefusal adds the wait of a second attempt to the hint, so that the gateway can refuse the read before its own wait.
func (m *resultMemory) newRefusal(sizeBytes int) *wire.Result {
	retryAfter := min(quota.RetryAfter+m.largeReads.PredictWait(time.Now(), m.tenant, m.charge.IsInProgress), wire.MaxTimeout)
	refusal := wire.NewRefusal(wire.CodeOverloaded, retryAfter, "the tenant has its share of the memory for responses")
	refusal.Detail.RequiredBytes = uint32(sizeBytes)
	return refusal
}

func (m *resultMemory) fitsLimit(sizeBytes int) bool {
	return m.limitBytes == 0 || m.charge.Size()+sizeBytes <= m.limitBytes
}

func (m *resultMemory) tryAdd(sizeBytes int) bool {
	return m.fitsLimit(sizeBytes) && m.charge.TryAdd(sizeBytes)
}

// coverResults raises the charge to the size of count results, which the store has not reserved if they
// are short, lookups, key listings or from the log. It refuses the reads that do not fit, and reports
// whether that was enough: the result of a write cannot be refused.
func (m *resultMemory) coverResults(count int, getResult func(index int) (*wire.Operation, *wire.Result)) bool {
	totalBytes := 0
	for index := range count {
		_, result := getResult(index)
		totalBytes += measureResult(result)
	}
	if m.charge.Pool == nil || totalBytes <= m.charge.Size() || m.tryAdd(totalBytes-m.charge.Size()) {
		return true
	}
	m.charge.Release()
	isCovered := true
	for index := range count {
		operation, result := getResult(index)
		switch sizeBytes := measureResult(result); {
		case sizeBytes == 0:
		case operation.IsWrite():
			isCovered = m.charge.TryAdd(sizeBytes) && isCovered
		default:
			if refusal := m.Reserve(sizeBytes); refusal != nil {
				result.Code, result.Value, result.Version, result.ExpiresAtMs, result.Detail = refusal.Code, nil, 0, 0, refusal.Detail
			}
		}
	}
	return isCovered
}

// measureResult returns the bytes of the data in result.
func measureResult(result *wire.Result) int {
	if result.Code != wire.CodeOK {
		return 0
	}
	return result.MeasureMemory()
}
