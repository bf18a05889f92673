package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/balancer"
	"github.com/kiwave/kvgate/internal/wire"
)

// buildConcurrencyReport returns nil unless a report to node is due. The reports and the fleet's mean
// travel on storage requests and their responses, so an idle gateway sends nothing.
func (g *Gateway) buildConcurrencyReport(now time.Time, node *storageNode) *wire.ConcurrencyReport {
	age, reportedAt := int64(now.Sub(g.startedAt)), node.reportedAt.Load()
	if age-reportedAt < int64(balancer.ConcurrencyReportInterval) || !node.reportedAt.CompareAndSwap(reportedAt, age) {
		return nil
	}
	return &wire.ConcurrencyReport{GatewayId: g.id, Concurrency: float32(g.concurrency.SampleConcurrency(now))}
}

// ConcurrencyRatio returns the gateway's recent concurrency over the fleet's mean, or 0 if it is unknown.
func (g *Gateway) ConcurrencyRatio(now time.Time) float64 {
	return g.concurrency.GetComparison(now).Ratio
}
