# One tenant's 9,000 HTTP callers make six immediate attempts of each request, beside SDK tenants whose load does not change.
extends: overload
cluster:
  gateways: 8
  cpus: {storage: 0.17, gateways: 0.09}
burst:
  baseline_load: 0.75
  source:
    clients: 150
    own_tenant: true
    own_process: true
    client_kind: http
    # A stage of reads, then a stage of reads and 2 KB puts.
    workload:
      extends: flat
      action: {stages: 2, write_stages: 1, gets: 36, writes: 12}
      shared: {keys: 30000, size: {bytes: 2000}, zipf_exponent: 0}
    rate: 14000
    max_outstanding_actions: 9000
  http: {max_idle_connections: 64, send_action_headers: false, send_timeout: true, max_attempts: 6}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
    hint_ignoring_refusals_per_second: {}
