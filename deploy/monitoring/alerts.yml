# Alerts for kvgate. Scrape every admin address in a job whose name starts with "kvgate". With several
# clusters in one Prometheus, give the targets a "cluster" label. alerts_test.yml tests each rule.
groups:
  - name: kvgate-clients
    rules:
      - alert: KvgateCallsRefused
        expr: |
          sum by (cluster) (rate(kvgate_gateway_refused_calls_total{cause!~"tenant_limit|cancelled"}[2m]))
            / sum by (cluster) (rate(kvgate_gateway_calls_total[2m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Gateways refuse over 1% of calls.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecallsrefused
      - alert: KvgateCallsUnanswered
        expr: |
          sum by (cluster) (rate(kvgate_gateway_unanswered_calls_total[2m]))
            / sum by (cluster) (rate(kvgate_gateway_calls_total[2m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 0.1% of calls time out, which fails about one 300-call action in four.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecallsunanswered
      - alert: KvgateLatencyHigh
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(kvgate_gateway_request_duration_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The p99 latency of requests is over 250 ms.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatelatencyhigh
  - name: kvgate-gateways
    rules:
      - alert: KvgateGatewaysMissing
        expr: max by (cluster) (kvgate_cluster_gateways) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The cluster has no gateway.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgategatewaysmissing
      - alert: KvgateGatewayHot
        expr: |
          rate(kvgate_gateway_call_seconds_total[2m]) > 10
            and rate(kvgate_gateway_call_seconds_total[2m])
              > on (cluster) group_left 2 * avg by (cluster) (rate(kvgate_gateway_call_seconds_total[2m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} carries over twice the mean concurrency."
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgategatewayhot
      - alert: KvgateGatewayQueueDelayHigh
        expr: histogram_quantile(0.99, rate(kvgate_gateway_queue_wait_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of requests wait 100 ms before {{ $labels.instance }} works on them.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgategatewayqueuedelayhigh
      - alert: KvgateConfigNotApplied
        expr: kvgate_gateway_config_revision < on (cluster) group_left max by (cluster) (kvgate_cluster_config_revision)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} uses an old configuration."
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateconfignotapplied
  - name: kvgate-shards
    rules:
      - alert: KvgateShardsUnavailable
        expr: max by (cluster) (kvgate_cluster_unavailable_shards) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Shards serve no requests.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateshardsunavailable
      - alert: KvgateControllerMissing
        expr: count by (cluster) (kvgate_storage_replicas) unless count by (cluster) (kvgate_cluster_shards)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No node leads the metadata shard, so nothing is repaired and shard alerts cannot fire.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecontrollermissing
      - alert: KvgateShardsUnderReplicated
        expr: max by (cluster) (kvgate_cluster_under_replicated_shards) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Shards have had fewer than three caught-up voters for 15 minutes.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateshardsunderreplicated
      - alert: KvgateRepairStalled
        expr: |
          max by (cluster) (kvgate_cluster_under_replicated_shards) > 0
            unless sum by (cluster) (rate(kvgate_storage_snapshot_sent_bytes_total[5m])) > 0
        for: 20m
        labels: {severity: page}
        annotations:
          summary: Shards are under-replicated and no data is being copied.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgaterepairstalled
      - alert: KvgateVotersShareZone
        expr: max by (cluster) (kvgate_cluster_shared_zone_shards) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Shards have two voters in one zone and would stop if it failed.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatevoterssharezone
      - alert: KvgateReplicaChecksumMismatch
        expr: sum by (cluster) (increase(kvgate_controller_checksum_mismatches_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: The replicas of a shard hold different data.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatereplicachecksummismatch
      - alert: KvgateElectionsFrequent
        expr: |
          sum by (cluster) (increase(kvgate_storage_elections_won_total[5m]))
            > sum by (cluster) (kvgate_storage_leaders)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Shards change their leader more than once in 5 minutes on average.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateelectionsfrequent
  - name: kvgate-storage
    rules:
      - alert: KvgateDiskFull
        expr: kvgate_storage_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.instance }} is full.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatediskfull
      - alert: KvgateDiskFilling
        expr: |
          predict_linear(kvgate_storage_disk_free_bytes[6h], 3 * 24 * 3600) < 0
            and kvgate_storage_disk_free_bytes < kvgate_storage_state_bytes
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within 3 days.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatediskfilling
      - alert: KvgateDiskSlow
        expr: kvgate_storage_disk_slow + kvgate_storage_disk_stalled > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} is slow or stalled.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatediskslow
      - alert: KvgateNodeEvicted
        expr: kvgate_storage_evicted - kvgate_storage_disk_slow > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Gateways find {{ $labels.instance }} slow or cannot reach it.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatenodeevicted
  - name: kvgate-processes
    rules:
      - alert: KvgateProcessDown
        expr: up{job=~"kvgate.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Prometheus cannot scrape {{ $labels.instance }}.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateprocessdown
      - alert: KvgateMetricsMissing
        expr: absent(kvgate_ready)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No kvgate process is scraped, so no other alert can fire.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatemetricsmissing
      - alert: KvgateProcessNotReady
        expr: kvgate_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready."
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateprocessnotready
      - alert: KvgateCertificateExpiring
        expr: kvgate_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 14 days.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecertificateexpiring
      - alert: KvgateBackupOutdated
        # A daily backup that takes 6 hours is up to 30 hours old.
        expr: time() - max by (cluster) (kvgate_cluster_last_backup_timestamp_seconds) > 36 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No complete backup has started within 36 hours.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatebackupoutdated
      - alert: KvgateContinuousBackupBehind
        expr: time() - max by (cluster, backup_namespace, worker) (kvgate_storage_backup_restorable_timestamp_seconds) > 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Worker {{ $labels.worker }} of the continuous backup of {{ $labels.backup_namespace }} is over a minute behind.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecontinuousbackupbehind
      - alert: KvgateStandbyBehind
        expr: max by (cluster, standby_namespace) (kvgate_storage_standby_lag_seconds) > 30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The standby of {{ $labels.standby_namespace }} is over 30 s behind, or its switchover has not finished.
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatestandbybehind
      - alert: KvgateLogsDropped
        expr: increase(kvgate_log_dropped_records_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} drops log records because its stderr is blocked."
          runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatelogsdropped
