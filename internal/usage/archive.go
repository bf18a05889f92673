// Package usage sums the calls and bytes of tenants over all gateway processes, running or stopped, and the stored bytes of
// namespaces over all storage nodes.
//
// Invariants:
//   - A sum is marked complete only if every source that could have added to it is known to be included.
//   - A chain of reports that pass on their state counts no call twice.
//   - No comparison uses the clocks of two machines.
package usage

import (
	"container/list"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxArchiveBytes keeps the reports of a node within one response. It holds about 500 of them with 400 tenants each.
	maxArchiveBytes = 8 << 20
	// reportOverheadBytes makes the limit bound the number of reports without counts too.
	reportOverheadBytes = 256
)

// An Archive is a storage node's memory of the gateway processes. Its times are the node's uptime. The zero value is empty,
// and it is safe for concurrent use.
type Archive struct {
	mutex sync.Mutex
	// reports has each *archivedReport in the order of arrival, and elements has them by gateway ID.
	reports   list.List
	elements  map[uint64]*list.Element
	sizeBytes int
	// forgottenAt is the arrival of the latest report that was removed for lack of space.
	forgottenAt time.Duration
}

type archivedReport struct {
	*wire.GatewayUsage
	receivedAt time.Duration
	sizeBytes  int
}

// isLater compares two reports of one process. earlier may be nil.
func isLater(report, earlier *wire.GatewayUsage) bool {
	return earlier == nil || !earlier.IsFinal && (report.IsFinal || report.UptimeUs > earlier.UptimeUs)
}

// AddReport keeps report, unless the archive has a later one of its process.
func (a *Archive) AddReport(now time.Duration, report *wire.GatewayUsage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if element := a.elements[report.GatewayId]; element != nil {
		if !isLater(report, element.Value.(*archivedReport).GatewayUsage) {
			return
		}
		a.removeLocked(element)
	}
	if a.elements == nil {
		a.elements = map[uint64]*list.Element{}
	}
	added := &archivedReport{report, now, report.SizeVT() + reportOverheadBytes}
	a.elements[report.GatewayId] = a.reports.PushBack(added)
	for a.sizeBytes += added.sizeBytes; a.sizeBytes > maxArchiveBytes; {
		a.forgottenAt = a.removeLocked(a.reports.Front()).receivedAt
	}
}

func (a *Archive) removeLocked(element *list.Element) *archivedReport {
	removed := a.reports.Remove(element).(*archivedReport)
	delete(a.elements, removed.GatewayId)
	a.sizeBytes -= removed.sizeBytes
	return removed
}

// ListReports returns the archive's part of a node's answer. Its tenants must not be modified.
func (a *Archive) ListReports(now time.Duration) *wire.NodeUsage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	response := &wire.NodeUsage{HistoryMs: uint64((now - a.forgottenAt).Milliseconds())}
	for element := a.reports.Front(); element != nil; element = element.Next() {
		report := element.Value.(*archivedReport)
		response.Gateways = append(response.Gateways, &wire.GatewayUsage{
			GatewayId: report.GatewayId, Address: report.Address, UptimeUs: report.UptimeUs, IsFinal: report.IsFinal, Tenants: report.Tenants,
			AgeMs: uint64(max(now-report.receivedAt, 0).Milliseconds()),
		})
	}
	return response
}
