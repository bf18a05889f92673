# A short burst on a small fleet. The scenarios named overload-* extend it, except overload-30m.
extends: burst
rate: 500
warmup: 2s
clients: 48
scale: {users_cpus: 64}
cluster:
  gateways: 12
  cpus: {storage: 0.1875, gateways: 0.1875}
search: {step_duration: 2s, cooldown: 500ms, precision: 0.15}

burst:
  max_settle_time: 5s
  baseline_duration: 8s
  duration: 15s
  slowdown: {gateway_fraction: 0}
  recovery: {max_window: 5s}
