package controller

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/wire"
)

// metrics is a prometheus.Collector. Only the metadata leader exports the cluster's gauges, from the
// reports that its control loop collects anyway, so a scrape sends no request.
type metrics struct {
	// view is that of the most recent round, or nil unless this node runs the control loop.
	view               atomic.Pointer[placement.ClusterView]
	steps              *prometheus.CounterVec
	checksumMismatches prometheus.Counter
	gauges             []clusterGauge
}

var lastBackupDescription = prometheus.NewDesc("kvgate_cluster_last_backup_timestamp_seconds",
	"Start of the last complete backup of the whole cluster, or 0.", nil, nil)

type clusterGauge struct {
	description *prometheus.Desc
	getValue    func(*wire.ClusterStatus) int
}

func newMetrics() *metrics {
	m := &metrics{
		steps: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kvgate_controller_steps_total", Help: "Repair and rebalancing steps, by result.",
		}, []string{"result"}),
		checksumMismatches: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "kvgate_controller_checksum_mismatches_total", Help: "Comparisons in which the replicas of a shard had different data.",
		}),
	}
	m.countSteps(0, 0)
	addGauge := func(name, help string, getValue func(*wire.ClusterStatus) int) {
		m.gauges = append(m.gauges, clusterGauge{prometheus.NewDesc("kvgate_cluster_"+name, help, nil, nil), getValue})
	}
	addGauge("shards", "Data shards.", func(s *wire.ClusterStatus) int { return int(s.ShardCount) })
	addGauge("unavailable_shards", "Shards that serve no requests.", func(s *wire.ClusterStatus) int { return int(s.UnavailableShardCount) })
	addGauge("under_replicated_shards", "Shards with fewer than three live, caught-up voters.", func(s *wire.ClusterStatus) int {
		return int(s.UnderReplicatedShardCount)
	})
	addGauge("shared_zone_shards", "Shards with two voters in one zone.", func(s *wire.ClusterStatus) int {
		return placement.CountMatches(s.Shards, func(shard *wire.ShardSummary) bool { return shard.SharedZone != "" })
	})
	addGauge("copying_shards", "Shards with a learner on a live node.", func(s *wire.ClusterStatus) int {
		return placement.CountMatches(s.Shards, func(shard *wire.ShardSummary) bool { return len(shard.LearnerNodeIds) > 0 })
	})
	addGauge("storage_nodes", "Storage nodes that are neither retired nor replaced.", func(s *wire.ClusterStatus) int {
		return placement.CountMatches(s.Nodes, func(node *wire.NodeStatus) bool { return !placement.IsOutOfUse(node) })
	})
	addGauge("unreachable_storage_nodes", "Storage nodes that are neither retired nor replaced, and sent no report.", func(s *wire.ClusterStatus) int {
		return placement.CountMatches(s.Nodes, func(node *wire.NodeStatus) bool { return !placement.IsOutOfUse(node) && !node.Live })
	})
	addGauge("gateways", "Gateways that clients can discover.", func(s *wire.ClusterStatus) int { return len(s.GatewayAddresses) })
	addGauge("lost_gateways", "Gateways that left without draining and were not dismissed.", func(s *wire.ClusterStatus) int { return len(s.LostGateways) })
	addGauge("config_revision", "Most recent revision of the configuration.", func(s *wire.ClusterStatus) int { return int(s.ConfigRevision) })
	return m
}

func (m *metrics) countSteps(stepCount, failedCount int) {
	m.steps.WithLabelValues("succeeded").Add(float64(stepCount - failedCount))
	m.steps.WithLabelValues("failed").Add(float64(failedCount))
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	m.steps.Describe(descriptions)
	m.checksumMismatches.Describe(descriptions)
	descriptions <- lastBackupDescription
	for _, gauge := range m.gauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	m.steps.Collect(samples)
	m.checksumMismatches.Collect(samples)
	view := m.view.Load()
	if view == nil {
		return
	}
	lastBackupSeconds := float64(view.State.LastBackupUnixMs) / 1000
	samples <- prometheus.MustNewConstMetric(lastBackupDescription, prometheus.GaugeValue, lastBackupSeconds)
	if status := placement.SummarizeStatus(view); status.Error == "" {
		for _, gauge := range m.gauges {
			samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(gauge.getValue(status)))
		}
	}
}
