# The control arm: the fleet and load of burst with LIFO pools, no connection caps and no shedding.
extends: burst
cluster:
  storage_args: [--unsafe-disable-overload-protection]
  gateway_args: [--unsafe-disable-overload-protection]
burst:
  client_kind: lifo
  # Without shedding the whole fleet has a backlog for 2 s after the burst. A slowdown that ended
  # before it, or whose pauses were shorter than its queue, would leave no trace in the pools.
  # burst-linger gives the product the same slowdown.
  slowdown: {period: 2s, pause: 1900ms, linger: 6s}
  # A control arm has no bounds.
  targets:
    recovery_seconds: {}
    max_concurrency_ratio: {}
    goodput_ratio: {}
    broken_action_ratio: {}
    timeout_ratio: {}
    hint_ignoring_refusal_p99_ms: {}
    peak_gateway_rss_mib: {}
