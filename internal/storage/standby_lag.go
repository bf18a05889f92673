package storage

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/wire"
)

var standbyLagDescription = prometheus.NewDesc("kvgate_storage_standby_lag_seconds",
	"The age of the oldest write that the shards which this node leads may lack. It counts from the start of a seeding or a switchover "+
		"until that ends.", []string{"standby_namespace"}, nil)

// A standbyCollector reads the lag from the replicated state, so it also grows while no worker runs.
type standbyCollector struct{ node *Node }

// Describe implements prometheus.Collector.
func (standbyCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- standbyLagDescription
}

// Collect implements prometheus.Collector.
func (c standbyCollector) Collect(metrics chan<- prometheus.Metric) {
	config, lags := c.node.ClusterState().GetConfig(), map[string]time.Duration{}
	for _, member := range c.node.replicas.GetTable().ByHash {
		state := member.GetState()
		for _, role := range state.GetRoles() {
			name := findNamespaceName(config, role.NamespaceId)
			if role.Mode == wire.RolePrimary || name == "" || member.GetLeadership() == nil {
				continue
			}
			timeMs := role.StartTimeMs
			if role.Mode == wire.RoleStandby {
				timeMs = cmp.Or(state.GetResolvedTimeMs(role.NamespaceId), timeMs)
			}
			lags[name] = max(lags[name], time.Since(time.UnixMilli(int64(timeMs))))
		}
	}
	for name, lag := range lags {
		metrics <- prometheus.MustNewConstMetric(standbyLagDescription, prometheus.GaugeValue, lag.Seconds(), name)
	}
}

// findNamespaceName also finds a name that a restore has only reserved.
func findNamespaceName(config *wire.ClusterConfig, namespaceID uint32) string {
	for _, restore := range config.GetRestores() {
		for _, namespace := range restore.ListNamespaces() {
			if namespace.Id == namespaceID {
				return namespace.Name
			}
		}
	}
	return config.FindNamespaceByID(namespaceID).GetName()
}
