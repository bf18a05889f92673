# One gateway runs 10 ms of every 100, and each of many clients sends an action about every 10 s, so it
# has no load report when it does. The rate is fixed, because a higher one would keep the reports fresh.
extends: overload
clients: 1500
scale: {users_cpus: 0}
workload: {users: 1500, active_sessions: 1500}
burst:
  capacity: 250
  load: 0.6
  slowdown: {gateway_fraction: 0.001, pause: 90ms}
  target_delay: 2s
  targets:
    burst_concurrency_ratio: {max: 1.3}
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 2}
