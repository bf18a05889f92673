package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

// Storage nodes remember each gateway process and its counts, so that "kvgate usage" includes the gateways that have stopped,
// and knows which have crashed. See journal/tenant-usage.md.
const (
	// usageInterval bounds the counts that a crash loses.
	usageInterval = time.Minute
	// registrationInterval is the first wait for a cluster state, and for the nodes that have not answered.
	registrationInterval = 100 * time.Millisecond
	usageTimeout         = time.Second
	// usageCopyCount nodes get the counts. The others only learn that the process exists.
	usageCopyCount = 3
)

func (g *Gateway) newUsageReport() *wire.GatewayUsage {
	uptimeUs := uint64(time.Since(g.startedAt).Microseconds())
	return &wire.GatewayUsage{ClusterId: g.ClusterID(), GatewayId: g.id, Address: g.config.Address, UptimeUs: uptimeUs}
}

func (g *Gateway) buildUsageReport() *wire.GatewayUsage {
	report := g.newUsageReport()
	report.Tenants = g.telemetry.Tenants.ListUsage()
	return report
}

func (g *Gateway) runUsageReports() {
	isRegistered := map[uint64]bool{}
	for interval := registrationInterval; contexttime.Sleep(g.ctx, interval); {
		nodes := g.view.Load().nodes
		if len(nodes) == 0 {
			continue
		}
		// A registration has no uptime, so it never replaces counts.
		registration := g.newUsageReport()
		registration.UptimeUs = 0
		unregistered := slices.DeleteFunc(slices.Clone(nodes), func(node *storageNode) bool { return isRegistered[node.id] })
		for _, node := range sendUsage(g.ctx, unregistered, registration) {
			isRegistered[node.id] = true
		}
		if interval == usageInterval {
			g.storeUsage(g.ctx, g.buildUsageReport())
		}
		if interval = min(4*interval, usageInterval); len(unregistered) == 0 {
			interval = usageInterval
		}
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
		if len(sendUsage(ctx, group, report)) > 0 {
			return
		}
	}
}

// sendUsage returns the nodes that have stored report.
func sendUsage(ctx context.Context, nodes []*storageNode, report *wire.GatewayUsage) []*storageNode {
	stored := make([]*storageNode, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			response := &wire.AdminResponse{}
			err := callWithTimeout(ctx, usageTimeout, node.channel, wire.Method_METHOD_REPORT_USAGE, report, response)
			if err == nil && response.Err() == nil {
				stored[index] = node
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(stored, func(node *storageNode) bool { return node == nil })
}
