# One tenant bursts over HTTP, with LIFO pools, no action ID and immediate retries, beside tenants that use the SDK.
extends: overload
burst:
  load: 3
  source: {clients: 48, own_tenant: true, client_kind: http}
  http: {send_action_headers: false, send_timeout: false, max_attempts: 3}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
    # The bursting clients name no actions. burst-http-retries bounds this figure for such clients.
    broken_action_ratio: {}
