# Plain HTTP clients with LIFO pools, and a fleet in which ten gateways share one CPU while the other
# two CPUs have two each. queue-delay-lifo is the control arm.
# See after_burst_queue_delay_ms and after_burst_gateway_cpu_utilization.
extends: burst-http
# Decoding and encoding JSON makes the gateway the bottleneck, and cached reads spare storage.
workload:
  extends: flat
  action: {stages: 1, write_stages: 1, gets: 1200, writes: 0}
  shared: {keys: 2000, size: {bytes: 32}}
clients: 800
action_timeout: 10s
# The generator spends 2 ms of CPU on an action. This is a third of the queue delay to be shown.
max_generator_lag: 100ms
cluster:
  gateways: 14
  cpus: {storage: 0.33, gateways_per_cpu: [2, 2, 10]}
burst:
  # Fixed, so that both arms get the same traffic. The baseline must be more than one CPU can serve
  # and far less than three can; on faster or slower CPUs, adjust it with --rate.
  capacity: 1200
  baseline_duration: 10s
  load: 0.85
  duration: 5s
  slowdown: {gateway_fraction: 0}
  http: {max_idle_connections: 1000}
