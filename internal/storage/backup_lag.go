package storage

import (
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

var backupTimeDescription = prometheus.NewDesc("kvgate_storage_backup_restorable_timestamp_seconds",
	"The latest time that a worker of a continuous backup can restore, as of its last read from this node, or 0.",
	[]string{"backup_namespace", "worker"}, nil)

// backupReports has what the workers of continuous backups report with their reads, so that they need no port of their own.
// The report of a worker that has stopped remains until its namespace has no feed.
type backupReports struct {
	mutex   sync.Mutex
	reports map[backupWorker]*wire.BackupReport
}

type backupWorker struct {
	namespaceID, number uint32
}

// recordRead takes a request of METHOD_READ_CHANGE_LOG.
func (b *backupReports) recordRead(request *wire.Request) {
	query, namespaceID := &wire.ChangeQuery{}, request.NamespaceId
	if len(request.Operations) != 1 || query.UnmarshalVT(request.Operations[0].Value) != nil || query.Backup.GetNamespace() == "" {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reports == nil {
		b.reports = map[backupWorker]*wire.BackupReport{}
	}
	// A backup with fewer workers has replaced the earlier one.
	maps.DeleteFunc(b.reports, func(worker backupWorker, _ *wire.BackupReport) bool {
		return worker.namespaceID == namespaceID && worker.number > query.Backup.WorkerCount
	})
	b.reports[backupWorker{namespaceID, query.Backup.WorkerNumber}] = query.Backup
}

type backupCollector struct{ node *Node }

// Describe implements prometheus.Collector.
func (backupCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- backupTimeDescription
}

// Collect implements prometheus.Collector.
func (c backupCollector) Collect(metrics chan<- prometheus.Metric) {
	b, replicas := &c.node.backups, c.node.replicas.GetTable().ByHash
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A dropped namespace and its successor can have one name.
	timesMs := map[[2]string]uint64{}
	for worker, report := range b.reports {
		hasFeed := func(held *replica.Replica) bool {
			return held.GetShard().State().Feeds.FindFeed(worker.namespaceID) != nil
		}
		if !slices.ContainsFunc(replicas, hasFeed) {
			delete(b.reports, worker)
			continue
		}
		labels := [2]string{report.Namespace, strconv.Itoa(int(worker.number))}
		timesMs[labels] = max(timesMs[labels], report.RestorableTimeMs)
	}
	for labels, timeMs := range timesMs {
		metric, err := prometheus.NewConstMetric(backupTimeDescription, prometheus.GaugeValue, float64(timeMs)/1000, labels[:]...)
		if err == nil {
			metrics <- metric
		}
	}
}
