# An SDK process that has one CPU, at five times its own peak rate. The servers are far from saturation.
extends: overload
clients: 1
tenants: 1
# The generator shares that CPU, and its lag counts in the latency.
max_generator_lag: 60s
# The peak rate is limited by throughput, not by latency.
search: {max_action_p99: 400ms}
cluster:
  cpus: {storage: 0.34, gateways: 0.5, generator_count: 1}
burst:
  targets:
    hedge_ratio: {max: 0.001}
