# The target's process counts on one machine, at the load that one machine leaves room for.
extends: distributed
rate: 200
clients: 10000
tenants: 400
workload: {users: 10000}
cluster: {storage: 120, gateways: 600, shards: 4096}

distributed:
  phases:
    - {name: connected, load: 0, duration: 10s}
    - {name: warm-up, load: 1, duration: 10s}
    - {name: baseline, load: 1, duration: 30s}
  events: []
  # One machine has one clock.
  history: {think_time: 20ms, max_clock_error: 1ms}
  local: {generators: 25, idle_delay: 20s, idle_duration: 20s, preload_time: 90s}
