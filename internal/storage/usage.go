package storage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/usage"
	"github.com/kiwave/kvgate/internal/wire"
)

func (n *Node) handleArchiveUsage(_ *transport.Call, report *wire.GatewayUsage) *wire.AdminResponse {
	if err := n.checkClusterID(report.ClusterId); err != nil {
		return wire.NewAdminFailure(wire.CodeInvalidArgument, "%v", err)
	}
	n.gatewayUsage.AddReport(n.scope.GetUptime(), report.CloneVT())
	return &wire.AdminResponse{}
}

// handleReadUsage answers a caller of another cluster with nothing.
func (n *Node) handleReadUsage(_ *transport.Call, request *wire.UsageRequest) *wire.NodeUsage {
	if n.checkClusterID(request.ClusterId) != nil {
		return &wire.NodeUsage{}
	}
	if request.IsStoredBytesOnly {
		return &wire.NodeUsage{Stored: n.replicas.GetStoredBytes()}
	}
	n.replicas.RefreshStoredBytes(usage.RefreshTimeout)
	response := n.gatewayUsage.ListReports(n.scope.GetUptime())
	response.Stored = n.replicas.GetStoredBytes()
	return response
}

var (
	storedBytesMetric = prometheus.NewDesc("kvgate_namespace_stored_bytes",
		"Keys and values of the live rows in the shards that this node measures. The sum over the nodes counts each row once.",
		[]string{"namespace"}, nil)
	measuredRatioMetric = prometheus.NewDesc("kvgate_storage_measured_hashes_ratio",
		"Share of all hashes that this node's stored bytes cover. They are complete if the sum over the nodes is 1.", nil, nil)
	measurementAgeMetric = prometheus.NewDesc("kvgate_storage_measurement_age_seconds",
		"Age of the oldest measurement in this node's stored bytes.", nil, nil)
)

type storedBytesCollector struct{ node *Node }

// Describe implements prometheus.Collector.
func (storedBytesCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- storedBytesMetric
	descriptions <- measuredRatioMetric
	descriptions <- measurementAgeMetric
}

// Collect implements prometheus.Collector.
func (c storedBytesCollector) Collect(metrics chan<- prometheus.Metric) {
	stored := c.node.replicas.GetStoredBytes()
	for name, sizeBytes := range stored.NamespaceBytes {
		metrics <- prometheus.MustNewConstMetric(storedBytesMetric, prometheus.GaugeValue, float64(sizeBytes), name)
	}
	age := time.Duration(stored.AgeMs) * time.Millisecond
	metrics <- prometheus.MustNewConstMetric(measuredRatioMetric, prometheus.GaugeValue, usage.MeasureHashShare(stored.MeasuredRanges))
	metrics <- prometheus.MustNewConstMetric(measurementAgeMetric, prometheus.GaugeValue, age.Seconds())
}
