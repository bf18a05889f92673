# One storage node runs 10 ms of every 100.
extends: overload
cluster: {storage: 6}
burst:
  # The other five nodes can serve this load.
  baseline_load: 0.5
  load: 0.5
  disturbance: {storage_nodes: 1, pause: 90ms, period: 100ms}
  target_delay: 2s
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 2}
    elections: {}
