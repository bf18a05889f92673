# promtool test rules alerts_test.yml
# Every series has one sample per minute. It is healthy, or just below the threshold, for 20 minutes and then fails.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: KvgateCallsRefused
    interval: 1m
    input_series:
      - {series: 'kvgate_gateway_calls_total{cluster="a", instance="n1"}', values: 0+60000x19 1200000+60000x40}
      - {series: 'kvgate_gateway_refused_calls_total{cluster="a", instance="n1", cause="overload"}', values: 0+300x19 8700+3000x40}
      - {series: 'kvgate_gateway_refused_calls_total{cluster="a", instance="n1", cause="tenant_limit"}', values: 0+12000x19 240000+12000x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateCallsRefused}
      - eval_time: 58m
        alertname: KvgateCallsRefused
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: Gateways refuse over 1% of calls.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecallsrefused
  - name: KvgateCallsUnanswered
    interval: 1m
    input_series:
      - {series: 'kvgate_gateway_calls_total{cluster="a", instance="n1"}', values: 0+600000x19 12000000+600000x40}
      - {series: 'kvgate_gateway_unanswered_calls_total{cluster="a", instance="n1", code="outcome_unknown"}', values: 0+300x19 6900+1200x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateCallsUnanswered}
      - eval_time: 58m
        alertname: KvgateCallsUnanswered
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: Over 0.1% of calls time out, which fails about one 300-call action in four.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecallsunanswered
  - name: KvgateLatencyHigh
    interval: 1m
    input_series:
      - {series: 'kvgate_gateway_request_duration_seconds_bucket{cluster="a", instance="n1", le="0.128"}', values: 0+6000x19 119400+5400x40}
      - {series: 'kvgate_gateway_request_duration_seconds_bucket{cluster="a", instance="n1", le="0.512"}', values: 0+6000x19 120000+6000x40}
      - {series: 'kvgate_gateway_request_duration_seconds_bucket{cluster="a", instance="n1", le="+Inf"}', values: 0+6000x19 120000+6000x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateLatencyHigh}
      - eval_time: 58m
        alertname: KvgateLatencyHigh
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: The p99 latency of requests is over 250 ms.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatelatencyhigh
  - name: KvgateGatewaysMissing
    interval: 1m
    input_series:
      - {series: 'kvgate_cluster_gateways{cluster="a", instance="n1"}', values: 1x19 0x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateGatewaysMissing}
      - eval_time: 58m
        alertname: KvgateGatewaysMissing
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: The cluster has no gateway.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgategatewaysmissing
  - name: KvgateGatewayHot
    interval: 1m
    input_series:
      - {series: 'kvgate_gateway_call_seconds_total{cluster="a", instance="n1"}', values: 0+1800x19 40200+6000x40}
      - {series: 'kvgate_gateway_call_seconds_total{cluster="a", instance="n2"}', values: 0+1200x19 24000+1200x40}
      - {series: 'kvgate_gateway_call_seconds_total{cluster="a", instance="n3"}', values: 0+1200x19 24000+1200x40}
      - {series: 'kvgate_gateway_call_seconds_total{cluster="a", instance="n4"}', values: 0+1200x19 24000+1200x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateGatewayHot}
      - eval_time: 58m
        alertname: KvgateGatewayHot
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: n1 carries over twice the mean concurrency.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgategatewayhot
  - name: KvgateGatewayQueueDelayHigh
    interval: 1m
    input_series:
      - {series: 'kvgate_gateway_queue_wait_seconds_bucket{cluster="a", instance="n1", le="0.025"}', values: 0+6000x19 119400+5400x40}
      - {series: 'kvgate_gateway_queue_wait_seconds_bucket{cluster="a", instance="n1", le="0.3"}', values: 0+6000x19 120000+6000x40}
      - {series: 'kvgate_gateway_queue_wait_seconds_bucket{cluster="a", instance="n1", le="+Inf"}', values: 0+6000x19 120000+6000x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateGatewayQueueDelayHigh}
      - eval_time: 58m
        alertname: KvgateGatewayQueueDelayHigh
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: Over 1% of requests wait 100 ms before n1 works on them.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgategatewayqueuedelayhigh
  - name: KvgateConfigNotApplied
    interval: 1m
    input_series:
      - {series: 'kvgate_gateway_config_revision{cluster="a", instance="n1"}', values: 1x19 1x40}
      - {series: 'kvgate_gateway_config_revision{cluster="a", instance="n2"}', values: 1x19 2x40}
      - {series: 'kvgate_cluster_config_revision{cluster="a", instance="n3"}', values: 1x19 2x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateConfigNotApplied}
      - eval_time: 58m
        alertname: KvgateConfigNotApplied
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: n1 uses an old configuration.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateconfignotapplied
  - name: KvgateShardsUnavailable
    interval: 1m
    input_series:
      - {series: 'kvgate_cluster_unavailable_shards{cluster="a", instance="n1"}', values: 0x13 3 0x4 3x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateShardsUnavailable}
      - eval_time: 58m
        alertname: KvgateShardsUnavailable
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: Shards serve no requests.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateshardsunavailable
  - name: KvgateControllerMissing
    interval: 1m
    input_series:
      - {series: 'kvgate_storage_replicas{cluster="a", instance="n1"}', values: 9x19 9x40}
      - {series: 'kvgate_cluster_shards{cluster="a", instance="n1"}', values: 48x19 stale}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateControllerMissing}
      - eval_time: 58m
        alertname: KvgateControllerMissing
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: No node leads the metadata shard, so nothing is repaired and shard alerts cannot fire.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecontrollermissing
  - name: KvgateShardsUnderReplicated
    interval: 1m
    input_series:
      - {series: 'kvgate_cluster_under_replicated_shards{cluster="a", instance="n1"}', values: 0x4 9x10 0x3 9x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateShardsUnderReplicated}
      - eval_time: 58m
        alertname: KvgateShardsUnderReplicated
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations:
              summary: Shards have had fewer than three caught-up voters for 15 minutes.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateshardsunderreplicated
  - name: KvgateRepairStalled
    interval: 1m
    input_series:
      - {series: 'kvgate_cluster_under_replicated_shards{cluster="a", instance="n1"}', values: 0x19 9x40}
      - {series: 'kvgate_storage_snapshot_sent_bytes_total{cluster="a", instance="n1"}', values: 7x19 7x40}
      - {series: 'kvgate_cluster_under_replicated_shards{cluster="repairing", instance="n1"}', values: 0x19 9x40}
      - {series: 'kvgate_storage_snapshot_sent_bytes_total{cluster="repairing", instance="n1"}', values: 0+0x19 60000+60000x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateRepairStalled}
      - eval_time: 58m
        alertname: KvgateRepairStalled
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: Shards are under-replicated and no data is being copied.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgaterepairstalled
  - name: KvgateVotersShareZone
    interval: 1m
    input_series:
      - {series: 'kvgate_cluster_shared_zone_shards{cluster="a", instance="n1"}', values: 0x19 2x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateVotersShareZone}
      - eval_time: 58m
        alertname: KvgateVotersShareZone
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations:
              summary: Shards have two voters in one zone and would stop if it failed.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatevoterssharezone
  - name: KvgateReplicaChecksumMismatch
    interval: 1m
    input_series:
      - {series: 'kvgate_controller_checksum_mismatches_total{cluster="a", instance="n1"}', values: 0x19 1x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateReplicaChecksumMismatch}
      - eval_time: 58m
        alertname: KvgateReplicaChecksumMismatch
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations:
              summary: The replicas of a shard hold different data.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatereplicachecksummismatch
  - name: KvgateElectionsFrequent
    interval: 1m
    input_series:
      - {series: 'kvgate_storage_elections_won_total{cluster="a", instance="n1"}', values: 0+60x19 1440+300x40}
      - {series: 'kvgate_storage_leaders{cluster="a", instance="n1"}', values: 1000x19 1000x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateElectionsFrequent}
      - eval_time: 58m
        alertname: KvgateElectionsFrequent
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations:
              summary: Shards change their leader more than once in 5 minutes on average.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateelectionsfrequent
  - name: KvgateDiskFull
    interval: 1m
    input_series:
      - {series: 'kvgate_storage_disk_full{cluster="a", instance="n1"}', values: 0x19 1x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateDiskFull}
      - eval_time: 58m
        alertname: KvgateDiskFull
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: page}
            exp_annotations:
              summary: The disk of n1 is full.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatediskfull
  - name: KvgateDiskFilling
    interval: 1m
    input_series:
      - {series: 'kvgate_storage_disk_free_bytes{cluster="a", instance="n1"}', values: 1000x19 990-10x40}
      - {series: 'kvgate_storage_state_bytes{cluster="a", instance="n1"}', values: 2000x19 2000x40}
      - {series: 'kvgate_storage_disk_free_bytes{cluster="a", instance="new"}', values: 1000x19 990-10x40}
      - {series: 'kvgate_storage_state_bytes{cluster="a", instance="new"}', values: 10x19 10x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateDiskFilling}
      - eval_time: 58m
        alertname: KvgateDiskFilling
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: The disk of n1 will be full within 3 days.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatediskfilling
  - name: KvgateDiskSlow
    interval: 1m
    input_series:
      - {series: 'kvgate_storage_disk_slow{cluster="a", instance="n1"}', values: 0x19 0x40}
      - {series: 'kvgate_storage_disk_stalled{cluster="a", instance="n1"}', values: 0x19 1x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateDiskSlow}
      - eval_time: 58m
        alertname: KvgateDiskSlow
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: The disk of n1 is slow or stalled.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatediskslow
  - name: KvgateNodeEvicted
    interval: 1m
    input_series:
      - {series: 'kvgate_storage_evicted{cluster="a", instance="n1"}', values: 1x60}
      - {series: 'kvgate_storage_disk_slow{cluster="a", instance="n1"}', values: 1x19 0x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateNodeEvicted}
      - eval_time: 58m
        alertname: KvgateNodeEvicted
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: Gateways find n1 slow or cannot reach it.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatenodeevicted
  - name: KvgateProcessDown
    interval: 1m
    input_series:
      - {series: 'up{cluster="a", instance="n1", job="kvgate"}', values: 1x19 0x40}
      - {series: 'up{cluster="a", instance="n1", job="other"}', values: 0x19 0x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateProcessDown}
      - eval_time: 58m
        alertname: KvgateProcessDown
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, job: kvgate, severity: ticket}
            exp_annotations:
              summary: Prometheus cannot scrape n1.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateprocessdown
  - name: KvgateMetricsMissing
    interval: 1m
    input_series:
      - {series: 'kvgate_ready{cluster="a", instance="n1"}', values: 1x19 stale}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateMetricsMissing}
      - eval_time: 58m
        alertname: KvgateMetricsMissing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No kvgate process is scraped, so no other alert can fire.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatemetricsmissing
  - name: KvgateProcessNotReady
    interval: 1m
    input_series:
      - {series: 'kvgate_ready{cluster="a", instance="n1"}', values: 1x19 0x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateProcessNotReady}
      - eval_time: 58m
        alertname: KvgateProcessNotReady
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: n1 runs but is not ready.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgateprocessnotready
  - name: KvgateCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'kvgate_certificate_expiry_timestamp_seconds{cluster="a", instance="n1"}', values: 1211100x19 1211100x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateCertificateExpiring}
      - eval_time: 58m
        alertname: KvgateCertificateExpiring
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: The certificate of n1 expires within 14 days.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecertificateexpiring
  - name: KvgateBackupOutdated
    interval: 1m
    input_series:
      - {series: 'kvgate_cluster_last_backup_timestamp_seconds{cluster="a", instance="n1"}', values: 600x2300}
    alert_rule_test:
      - {eval_time: 36h, alertname: KvgateBackupOutdated}
      - eval_time: 37h
        alertname: KvgateBackupOutdated
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations:
              summary: No complete backup has started within 36 hours.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatebackupoutdated
  - name: KvgateContinuousBackupBehind
    interval: 1m
    input_series:
      # n1 has led the worker's shards only at the start, and the worker stops after 20 minutes.
      - series: kvgate_storage_backup_restorable_timestamp_seconds{cluster="a", instance="n1", backup_namespace="chat", worker="2"}
        values: 0x40
      - series: kvgate_storage_backup_restorable_timestamp_seconds{cluster="a", instance="n2", backup_namespace="chat", worker="2"}
        values: 0+60x20 1200x20
    alert_rule_test:
      - {eval_time: 25m, alertname: KvgateContinuousBackupBehind}
      - eval_time: 35m
        alertname: KvgateContinuousBackupBehind
        exp_alerts:
          - exp_labels: {cluster: a, backup_namespace: chat, worker: "2", severity: ticket}
            exp_annotations:
              summary: Worker 2 of the continuous backup of chat is over a minute behind.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatecontinuousbackupbehind
  - name: KvgateStandbyBehind
    interval: 1m
    input_series:
      # The worker of the shards that n2 leads stops after 10 minutes.
      - {series: 'kvgate_storage_standby_lag_seconds{cluster="b", instance="n1", standby_namespace="chat"}', values: 1x30}
      - {series: 'kvgate_storage_standby_lag_seconds{cluster="b", instance="n2", standby_namespace="chat"}', values: 1x10 60+60x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: KvgateStandbyBehind}
      - eval_time: 20m
        alertname: KvgateStandbyBehind
        exp_alerts:
          - exp_labels: {cluster: b, standby_namespace: chat, severity: ticket}
            exp_annotations:
              summary: The standby of chat is over 30 s behind, or its switchover has not finished.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatestandbybehind
  - name: KvgateLogsDropped
    interval: 1m
    input_series:
      - {series: 'kvgate_log_dropped_records_total{cluster="a", instance="n1"}', values: 0+0x19 60+60x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: KvgateLogsDropped}
      - eval_time: 58m
        alertname: KvgateLogsDropped
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations:
              summary: n1 drops log records because its stderr is blocked.
              runbook_url: https://github.com/kiwave/kvgate/blob/main/docs/monitoring.md#kvgatelogsdropped
