# One storage node is reachable by its peers but by no gateway.
extends: overload
cluster: {storage: 6}
burst:
  # The other five nodes can serve this load.
  baseline_load: 0.5
  load: 0.5
  disturbance: {storage_nodes: 1, block_gateways: true}
  target_delay: 2s
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 2}
    status_names_node: {min: 1}
    elections: {}
