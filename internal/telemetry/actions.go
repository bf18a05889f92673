package telemetry

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

// actionCounts has a window's actions by tenant. The zero value is empty.
type actionCounts struct {
	byTenant map[string]*wire.ActionCount
	// remainder has the tenants past maxRecordedRefusals.
	remainder wire.ActionCount
}

// RecordActions counts actions that have started, refusedCount of which were refused.
func (r *Recorder) RecordActions(tenant string, startedCount, refusedCount uint32) {
	if !r.isRecording.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current != nil {
		count := r.current.actions.getCount(truncateName(tenant))
		count.StartedCount += uint64(startedCount)
		count.RefusedCount += uint64(refusedCount)
	}
}

func (a *actionCounts) getCount(tenant string) *wire.ActionCount {
	if a.byTenant == nil {
		a.byTenant = map[string]*wire.ActionCount{}
	}
	if a.byTenant[tenant] == nil && len(a.byTenant) < maxRecordedRefusals {
		// The name aliases a request's payload, which the map must not retain.
		a.byTenant[strings.Clone(tenant)] = &wire.ActionCount{Tenant: []byte(tenant)}
	}
	return cmp.Or(a.byTenant[tenant], &a.remainder)
}

// listLargestCounts preserves the sums.
func (a *actionCounts) listLargestCounts() []*wire.ActionCount {
	sorted := slices.SortedFunc(maps.Values(a.byTenant), func(a, b *wire.ActionCount) int {
		return cmp.Or(cmp.Compare(b.RefusedCount, a.RefusedCount), cmp.Compare(b.StartedCount, a.StartedCount))
	})
	if len(sorted) <= maxReportedRefusals {
		return sorted
	}
	remainder := &wire.ActionCount{StartedCount: a.remainder.StartedCount, RefusedCount: a.remainder.RefusedCount, IsRemainder: true}
	for _, count := range sorted[maxReportedRefusals:] {
		remainder.StartedCount += count.StartedCount
		remainder.RefusedCount += count.RefusedCount
	}
	return append(sorted[:maxReportedRefusals:maxReportedRefusals], remainder)
}
