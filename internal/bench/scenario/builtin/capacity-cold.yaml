# The capacity for data that is far larger than memory, with no need to limit that.
extends: capacity
# About 3 GB a node.
workload: {extends: chat, users: 40000, sessions: {ttl: 24h}}
rate: 500
read_back: false
cluster:
  storage_args: [--cache-size=256MiB]
  evict_tables_every: 250ms
  cpus: {storage: 0.375, gateways: 0.25}
