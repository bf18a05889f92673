package storage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/invalidation"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

type metrics struct {
	calls, refusedCalls            prometheus.Counter
	replicas                       replica.Metrics
	scripts, scriptConflicts       prometheus.Counter
	intentWaits, recoveredIntents  prometheus.Counter
	invalidations                  invalidation.Metrics
	readQueries                    prometheus.Counter
	confirmRounds                  prometheus.Counter
	snapshotsSent                  prometheus.Counter
	watchReplies, watchReplyBytes  prometheus.Counter
	snapshotBytes                  prometheus.Counter
	diskFullWrites, pressureWrites prometheus.Counter
	latency, syncDuration          prometheus.Histogram

	collectors []prometheus.Collector
	registerer prometheus.Registerer
}

func newMetrics() *metrics {
	m := &metrics{}
	newCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "kvgate_storage_" + name + "_total", Help: help})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	m.calls = newCounter("calls", "Operations that were admitted and answered.")
	m.refusedCalls = newCounter("refused_calls", "Operations refused by admission control.")
	m.replicas.Proposals = newCounter("proposals", "Log entries proposed by this node's leaders.")
	m.replicas.AppliedEntries = newCounter("applied_entries", "Log entries applied by this node's replicas.")
	m.confirmRounds = newCounter("confirm_rounds", "Messages sent to confirm leadership for reads.")
	m.readQueries = newCounter("read_queries", "Requests of gateways that only validate a read from another replica or from their cache.")
	m.scripts = newCounter("scripts", "Redis scripts that this node's leaders have queued.")
	m.scriptConflicts = newCounter("script_conflicts", "Attempts to commit those scripts whose rows had changed.")
	m.intentWaits = newCounter("intent_waits", "Operations that waited for a prepared Redis pipeline.")
	m.recoveredIntents = newCounter("recovered_intents", "Prepared Redis programs that a leader tried to end without their sidecar.")
	m.replicas.Elections = newCounter("elections_won", "Leaderships that this node's replicas have started.")
	m.replicas.ExpiredKeys = newCounter("expired_keys", "Expired rows and request records that the sweep has found and deleted.")
	m.snapshotsSent = newCounter("snapshots_sent", "Snapshots sent completely.")
	m.replicas.SnapshotsInstalled = newCounter("snapshots_installed", "Snapshots installed.")
	m.snapshotBytes = newCounter("snapshot_sent_bytes", "Snapshot data sent to repair or move replicas.")
	m.watchReplies = newCounter("watch_replies", "Answers to the long polls for leaders, cluster state and the gateway list.")
	m.watchReplyBytes = newCounter("watch_reply_bytes", "Size of those answers.")
	refusedWrites := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "kvgate_storage_refused_writes_total", Help: "Admitted writes that a leader refused because of its replicas' disks, by cause.",
	}, []string{"cause"})
	m.diskFullWrites, m.pressureWrites = refusedWrites.WithLabelValues("disk_full"), refusedWrites.WithLabelValues("write_pressure")
	newHistogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "kvgate_storage_" + name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		})
	}
	m.latency = newHistogram("request_duration", "Time from the arrival of an admitted request to its response.")
	m.syncDuration = newHistogram("log_sync_duration", "Time to write and fsync one group of Raft log records.")
	invalidationWait := newHistogram("cache_invalidation_wait", "Time for which a write to a cached partition waited for its invalidation.")
	m.invalidations = invalidation.Metrics{
		Invalidations: newCounter("cache_invalidations", "Keys that this node's leaders have invalidated in the gateways' caches."),
		Batches:       newCounter("cache_log_batches", "Batches of the invalidation log that this node has committed as its leader."),
		RefusedWrites: newCounter("cache_refused_writes", "Operations that were refused because their invalidation took too long."),
		Wait:          invalidationWait,
	}
	m.collectors = append(m.collectors, refusedWrites, m.latency, m.syncDuration, invalidationWait)
	return m
}

func (m *metrics) observeSync(duration time.Duration) {
	m.syncDuration.Observe(duration.Seconds())
}

func (m *metrics) countWatchReply(reply interface{ SizeVT() int }) {
	m.watchReplies.Inc()
	m.watchReplyBytes.Add(float64(reply.SizeVT()))
}

// countRefusedWrites takes the code of a refusal from admitWrites. A redirect is not counted.
func (m *metrics) countRefusedWrites(code wire.Code, writeCount int) {
	switch code {
	case wire.CodeUnavailable:
		m.diskFullWrites.Add(float64(writeCount))
	case wire.CodeOverloaded:
		m.pressureWrites.Add(float64(writeCount))
	}
}

// register adds gauges that never wait for the disk, so that a scrape succeeds while it is stalled.
func (m *metrics) register(n *Node) {
	if m.registerer = n.config.Registerer; m.registerer == nil {
		return
	}
	addGauge := func(name, help string, getValue func() int64) {
		m.collectors = append(m.collectors, prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "kvgate_storage_" + name, Help: help}, func() float64 { return float64(getValue()) }))
	}
	addGauge("replicas", "Replicas on this node.", func() int64 { return int64(len(n.replicas.GetTable().ByShard)) })
	addGauge("leaders", "Shards that this node serves.", func() int64 { return int64(len(n.leadership.load().GetShards())) })
	addGauge("outstanding_calls", "Operations admitted and not answered.", func() int64 { return int64(n.limiter.OutstandingCalls()) })
	addGauge("request_buffer_bytes", "Memory held by requests.", n.limiter.Requests.Used)
	addGauge("response_buffer_bytes", "Memory held by responses.", n.limiter.Responses.Used)
	addGauge("disk_free_bytes", "Free space in the data directory.", func() int64 { return int64(n.disk.freeBytes.Load()) })
	addGauge("cache_log_position", "Position in the invalidation log; 0 if the node has none, and so validates no cached read.",
		func() int64 { return int64(n.invalidations.GetPosition().GetPosition()) })
	addGauge("log_pending_bytes", "Log records that wait for the disk.", n.log.PendingBytes)
	addGauge("recovering_replicas", "Replicas that have restarted and wait for answers from the other voters.", n.countRecoveringReplicas)
	addGauge("unreachable_peers", "Nodes that do not answer the heartbeats of this one, and share a shard with it or did when they became silent.", n.countUnreachablePeers)
	addGauge("outgoing_snapshots", "Snapshots that are being sent.", func() int64 { return int64(n.snapshots.CountOutgoing()) })
	addGauge("state_bytes", "Disk space of the stored data, without the Raft log.", func() int64 { return int64(n.store.Statistics().DiskBytes) })
	addGauge("compaction_debt_bytes", "Estimate of the data that waits for compaction.", func() int64 { return int64(n.store.Statistics().CompactionDebtBytes) })
	addGauge("level0_sublevels", "Sublevels of the LSM tree's level 0.", func() int64 { return int64(n.store.Statistics().Level0SublevelCount) })
	addGauge("entry_version", "The cluster's entry version as this node knows it. A release with a lower max_entry_version cannot serve.",
		func() int64 { return int64(n.ClusterState().GetEntryVersion()) })
	addGauge("max_entry_version", "The highest entry version of this node's release.", func() int64 { return int64(n.config.MaxEntryVersion) })
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() int64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("disk_full", "1 if only the reserve of the disk is free.", n.isDiskFull)
	addFlag("disk_stalled", "1 if the disk is blocked, so that peers treat the node as failed.", func() bool { return n.getHealth().IsStalled })
	addFlag("evicted", "1 if the node gives up its leaderships because it is slow or gateways cannot reach it.",
		func() bool { return n.getHealth().Condition != health.Healthy })
	addFlag("disk_slow", "1 if the node hands its shards to other voters because its disk is slow.", n.health.isDiskSlow.Load)
	m.collectors = append(m.collectors, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "kvgate_storage_queue_delay_seconds", Help: "Recent wait of a request for a worker."},
		func() float64 { return n.admission.GetDelay(time.Now(), admission.Queue).Seconds() }))
	m.collectors = append(m.collectors, backupCollector{n}, storedBytesCollector{n}, standbyCollector{n})
	m.registerer.MustRegister(m.collectors...)
}

func (n *Node) countRecoveringReplicas() (count int64) {
	for _, member := range n.replicas.GetTable().ByShard {
		if member.IsRecovering() {
			count++
		}
	}
	return count
}

func (n *Node) countUnreachablePeers() (count int64) {
	for _, remote := range n.peers.List() {
		if !remote.IsIdle() && !remote.IsLive() {
			count++
		}
	}
	return count
}

// unregister lets a node that is opened again in the same process register its metrics.
func (m *metrics) unregister() {
	if m.registerer == nil {
		return
	}
	for _, collector := range m.collectors {
		m.registerer.Unregister(collector)
	}
}

// GetAdmissionUtilization returns admission.Controller.GetUtilization.
func (n *Node) GetAdmissionUtilization(now time.Time) float64 {
	return n.admission.GetUtilization(now)
}
