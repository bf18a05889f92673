# What grows with the data: two clusters, of which the second has ten times the users.
extends: steady
kind: large-data
# About 1 GB a node. With these memtables it has the six levels of 1 TB with memtables of 128 MiB.
workload: {extends: chat, users: 12000, sessions: {ttl: 24h}}
scale: {users_cpus: 0}
rate: 400
warmup: 5s
duration: 15s
read_back: false
cluster:
  storage_args: [--memtable-size=256KiB, --cache-size=32MiB]
  evict_tables_every: 1s
large_data:
  max_settle_time: 5m
  puts: 100000
  expiring_rows: 200000
  ttl: 20s
