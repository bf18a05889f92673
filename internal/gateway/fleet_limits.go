package gateway

import (
	"context"
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	usageExchangeTimeout = 500 * time.Millisecond
	// A node that has failed maxUsageFailureCount exchanges in a row is avoided for usageNodeBackoff. Before that, a failed leader is
	// usually replaced, which moves all gateways at once.
	maxUsageFailureCount = 4
	usageNodeBackoff     = 10 * time.Second
)

// A usageReporter exchanges the usage of the tenants with a fleet limit. All gateways choose the same node: the leader of the first shard.
type usageReporter struct {
	*Gateway
	interval time.Duration
	// failureCount is that of the node with lastNodeID.
	lastNodeID   uint64
	failureCount int
	avoidedUntil map[uint64]time.Time
}

// runUsageReports does nothing while no tenant has a fleet limit.
func (g *Gateway) runUsageReports() {
	reporter := &usageReporter{Gateway: g, interval: quota.ComputeReportInterval(0), avoidedUntil: map[uint64]time.Time{}}
	for g.ctx.Err() == nil {
		report := g.limiter.TakeUsage(time.Now())
		if report == nil {
			select {
			case <-g.ctx.Done():
			case <-g.tenantsChanged:
			}
			continue
		}
		if node := reporter.selectNode(time.Now()); node == nil || !reporter.exchangeUsage(node, report) {
			g.limiter.ReturnUsage(report)
		}
		contexttime.Sleep(g.ctx, jitter.Spread(reporter.interval))
	}
}

// selectNode returns the leader of the first shard whose leader is known and not avoided, or nil.
func (r *usageReporter) selectNode(now time.Time) *storageNode {
	for nodeID, until := range r.avoidedUntil {
		if now.After(until) {
			delete(r.avoidedUntil, nodeID)
		}
	}
	view := r.view.Load()
	for hash := wire.MetadataHash + 1; len(view.nodes) > 0; {
		route := view.table.FindRoute(hash)
		if index := view.findNode(route.LeaderNodeID); index != noNode && r.avoidedUntil[route.LeaderNodeID].IsZero() {
			return view.nodes[index]
		}
		if route.Last == math.MaxUint64 {
			break
		}
		hash = route.Last + 1
	}
	return nil
}

// exchangeUsage reports whether node has answered. If not, the throttles stay for quota.MaxThrottleAge.
func (r *usageReporter) exchangeUsage(node *storageNode, report *wire.FleetUsageReport) bool {
	ctx, cancel := context.WithTimeout(r.ctx, usageExchangeTimeout)
	defer cancel()
	answer := &wire.FleetThrottles{}
	err := node.channel.Call(ctx, wire.Method_METHOD_EXCHANGE_USAGE, report, answer)
	if err == nil || node.id != r.lastNodeID {
		r.lastNodeID = node.id
		r.failureCount = 0
	}
	if err == nil {
		r.limiter.SetThrottles(time.Now(), answer.Throttles)
		r.interval = time.Duration(answer.IntervalMs) * time.Millisecond
	} else if r.failureCount++; r.failureCount >= maxUsageFailureCount {
		r.avoidedUntil[node.id] = time.Now().Add(usageNodeBackoff)
	}
	return err == nil
}
