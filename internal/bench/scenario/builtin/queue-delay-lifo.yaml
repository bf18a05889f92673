# The control arm of queue-delay: the same fleet and traffic with no connection caps and no shedding.
extends: queue-delay
cluster:
  storage_args: [--unsafe-disable-overload-protection]
  gateway_args: [--unsafe-disable-overload-protection]
burst:
  # A control arm has no bounds.
  targets:
    recovery_seconds: {}
    max_concurrency_ratio: {}
    goodput_ratio: {}
    broken_action_ratio: {}
    timeout_ratio: {}
    hint_ignoring_refusal_p99_ms: {}
    peak_gateway_rss_mib: {}
