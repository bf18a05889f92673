# One tenant's HTTP clients send their next request at once, whatever the retry hint.
extends: overload
burst:
  source: {clients: 64, own_tenant: true, own_process: true, client_kind: http, workload: small-batch, rate: 100000, max_outstanding_actions: 2000}
  http: {max_idle_connections: 64, send_action_headers: false, send_timeout: false}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 2}
    hint_ignoring_refusal_p99_ms: {}
    hint_ignoring_refusals_per_second: {}
