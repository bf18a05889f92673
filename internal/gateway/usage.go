package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

// Storage nodes remember each gateway process and its counts, so that "kvgate usage" includes the gateways that have stopped,
// and knows which have crashed. See journal/tenant-usage.md.
const (
	// usageInterval bounds the counts that a crash loses.
	usageInterval = time.Minute
	usageTimeout  = time.Second
	// usageCopyCount nodes get the counts. The others only learn that the process exists.
	usageCopyCount = 3
)

func (g *Gateway) buildUsageReport() *wire.GatewayUsage {
	return &wire.GatewayUsage{
		ClusterId: g.ClusterID(), GatewayId: g.id, Address: g.config.Address,
		UptimeUs: uint64(time.Since(g.startedAt).Microseconds()), Tenants: g.telemetry.Tenants.ListUsage(),
	}
}

// registerProcess tells node that the process exists. A registration has no uptime, so it never replaces counts.
func (g *Gateway) registerProcess(ctx context.Context, node *storageNode, clusterID uint64) {
	registration := &wire.GatewayUsage{ClusterId: clusterID, GatewayId: g.id, Address: g.config.Address}
	for interval := time.Second; !sendUsage(ctx, node, registration) && contexttime.Sleep(ctx, interval); {
		interval = min(4*interval, usageInterval)
	}
}

func (g *Gateway) runUsageArchiving() {
	for contexttime.Sleep(g.ctx, usageInterval) {
		g.storeUsage(g.ctx, g.buildUsageReport())
	}
}

// ReportFinalUsage follows the gateway's last request. It returns after a few seconds at most.
func (g *Gateway) ReportFinalUsage(ctx context.Context) {
	report := g.buildUsageReport()
	report.IsFinal = true
	g.storeUsage(ctx, report)
}

// storeUsage prefers the same nodes each time, and tries others only if none of those answers.
func (g *Gateway) storeUsage(ctx context.Context, report *wire.GatewayUsage) {
	nodes := slices.SortedFunc(slices.Values(g.view.Load().nodes), func(left, right *storageNode) int {
		return cmp.Compare(wire.MixFingerprint(g.id, left.id), wire.MixFingerprint(g.id, right.id))
	})
	for group := range slices.Chunk(nodes[:min(len(nodes), 2*usageCopyCount)], usageCopyCount) {
		var calls sync.WaitGroup
		var isStored atomic.Bool
		for _, node := range group {
			calls.Go(func() { isStored.CompareAndSwap(false, sendUsage(ctx, node, report)) })
		}
		if calls.Wait(); isStored.Load() {
			return
		}
	}
}

// sendUsage reports whether node has stored report.
func sendUsage(ctx context.Context, node *storageNode, report *wire.GatewayUsage) bool {
	response := &wire.AdminResponse{}
	err := callWithTimeout(ctx, usageTimeout, node.channel, wire.Method_METHOD_ARCHIVE_USAGE, report, response)
	return err == nil && response.Err() == nil
}
