# The capacity of one sidecar and of one twemproxy before Valkey, with the same Redis client, workload and cores.
extends: capacity
kind: redis
workload: flat
# twemproxy orders a pipeline only within a server, so the sidecar gets the same meaning.
cluster: {sidecars: 1, sidecar_args: [--ordering=partition]}

redis:
  # Each stage of 100 calls is one pipeline. The search starts at `rate`.
  pipelined: {rate: 400, connections: 64}
  # Each connection has one command in flight.
  unpipelined: {rate: 100, connections: 256}
  twemproxy_binary: nutcracker
  valkey_binary: valkey-server
  valkey_shards: 3
  valkey_args: [--save, "", --auto-aof-rewrite-min-size, 1gb, --client-output-buffer-limit, replica 0 0 0]
