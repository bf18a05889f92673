# The seed draws the baseline traffic, the traffic of a burst and one fault. `kvbench show overload-random --seed N`
# prints the result as an ordinary scenario.
extends: overload
scale: {users_cpus: 0}
cluster:
  cpus: {storage: 0.1875, gateways: 0.125}
search: {precision: 0.1, step_down: 0.15}
burst:
  random: true
  own_capacity: true
  confirm_duration: 8s
  max_settle_time: 15s
  baseline_duration: 20s
  # A window has its 2,000 actions at any rate from 67 actions/s.
  recovery: {max_window: 30s}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
    fault_baseline_traffic_success_ratio: {}
