# Pipelining Redis clients, which know nothing of actions or hints, at five times their peak rate.
extends: overload
# The peak rate is limited by throughput, not by latency.
search: {max_action_p99: 400ms}
workload:
  extends: flat
  shared: {keys: 50000}
cluster:
  sidecars: 1
  cpus: {sidecar_count: 6}
burst:
  client_kind: redis
  targets:
    # The clients cannot observe the gateways behind the sidecar.
    max_concurrency_ratio: {}
