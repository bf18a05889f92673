# The capacity of kvgate and of other stores on the same workload and cores, one after the other.
extends: capacity
kind: peers
workload: flat
rate: 2000
# No peer orders the calls of a stage either.
submission: unordered

peers:
  names: [etcd, valkey, valkey_best]
  etcd:
    binary: etcd
    # The search starts at this multiple of `rate`.
    start_ratio: 0.25
    txn_ops: 100
    args:
      - --quota-backend-bytes=8589934592
      - --auto-compaction-mode=periodic
      - --auto-compaction-retention=5m
      # An overloaded trial must not start an election.
      - --election-timeout=3000
      - --log-level=error
    env: [GOGC=400]
  valkey:
    binary: valkey-server
    # Each shard count is measured, and the highest capacity is reported.
    shards: [3]
    multi_key: false
    connections: 256
    args: &valkey_args [--save, "", --auto-aof-rewrite-min-size, 1gb, --client-output-buffer-limit, replica 0 0 0]
  valkey_best:
    binary: valkey-server
    shards: [3, 6, 12]
    multi_key: true
    connections: 256
    args: *valkey_args
