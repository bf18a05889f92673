package controller

import (
	"context"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// PreferUpgradedStatus replaces a status from a node of an earlier release, which names no reporter and checks no clocks,
// with that of an upgraded node. It returns status if it reaches no such node, or if that node's status may be outdated.
func PreferUpgradedStatus(ctx context.Context, pool *transport.Pool, status *wire.ClusterStatus) *wire.ClusterStatus {
	if status.ReporterName != "" {
		return status
	}
	var addresses []string
	for _, report := range collectReports(ctx, pool, ListLiveAddresses(status), statusHedgeDelay) {
		if report.MaxEntryVersion >= wire.EntryVersion4 {
			addresses = append(addresses, report.Node.Address)
		}
	}
	upgraded, err := FetchClusterStatus(ctx, pool, addresses, status.ClusterId)
	if err != nil || upgraded.MayBeOutdated {
		return status
	}
	return upgraded
}
