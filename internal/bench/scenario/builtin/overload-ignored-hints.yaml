# One tenant's HTTP clients send their next request at once, whatever the retry hint.
extends: overload
burst:
  source: {clients: 64, own_tenant: true, own_process: true, client_kind: http, workload: small-batch, rate: 100000, max_outstanding_actions: 2000}
  http: {max_idle_connections: 64, send_action_headers: false, send_timeout: false}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
    # A lower rate means that the callers did not all run.
    hint_ignoring_refusals_per_second: {min: 1500}
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
