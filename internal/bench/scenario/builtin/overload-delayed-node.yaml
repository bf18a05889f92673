# One storage node has 100 ms of network delay.
extends: overload
cluster: {storage: 6}
burst:
  # The other five nodes can serve this load.
  baseline_load: 0.5
  load: 0.5
  disturbance: {storage_nodes: 1, delay: 100ms}
  target_delay: 2s
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 2}
    elections: {}
