# The target's process counts on one machine, at the load that one machine leaves room for.
extends: distributed
rate: 30
clients: 10000
tenants: 400
# One user for each client, with a tenth of the usual keys.
workload: {users: 10000, settings: {keys: 16}, sessions: {keys: 4}, messages: {keys: 2}, counters: {keys: 1}}
cluster: {storage: 120, gateways: 600, shards: 4096}

distributed:
  phases:
    - {name: connected, load: 0, duration: 10s}
    - {name: warm-up, load: 1, duration: 10s}
    - {name: baseline, load: 1, duration: 30s}
  events: []
  history: {think_time: 100ms}
  local: {generators: 25, idle_delay: 15s, idle_duration: 10s, preload_time: 50s}
