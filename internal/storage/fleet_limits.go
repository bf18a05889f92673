package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// handleUsageReport needs no leadership, because the gateways decide which node has the buckets.
func (n *Node) handleUsageReport(call *transport.Call, report *wire.FleetUsageReport) {
	call.Reply(&wire.FleetThrottles{
		Throttles:  n.fleetBuckets.ExchangeUsage(time.Now(), report),
		IntervalMs: uint32(quota.ComputeReportInterval(len(n.gateways.list.load().GetAddresses())).Milliseconds()),
	})
}
