# A fixed moderate rate. Every other scenario extends this file.
kind: steady
workload: chat

# Actions per second. A search starts at this rate.
rate: 1000
warmup: 3s
duration: 15s

# The rate and the workload's users apply to a machine with this many CPUs, and are scaled in
# proportion on another. 0 disables scaling.
scale: {rate_cpus: 32, users_cpus: 32}

cluster:
  storage: 3
  gateways: 4
  # 0 selects the default of `kvgate dev`.
  shards: 0
  # TLS on every port, and a token for each tenant.
  secure: false
  storage_args: []
  gateway_args: []
  storage_env: []
  gateway_env: []
  # The fractions of kvbench's CPUs to which the servers are pinned; the generator gets the rest.
  # 0 for both pins nothing. `gateways_per_cpu: [3, 1]` replaces the gateways' fraction with two CPUs,
  # of which three gateways share the first. `sidecar_count` gives the sidecars that many of the
  # generator's CPUs in place of the gateways', and `generator_count` limits the generator's.
  cpus: {storage: 0, gateways: 0}
  # The memory limit of all storage nodes together, page cache included. kvbench does not impose it;
  # it only compares it with the workload's min_data_to_memory_ratio. 0 means the machine's memory.
  storage_memory_mib: 0
  # Above 0s, kvbench drops the storage nodes' tables from the page cache this often after the preload, in place of that limit.
  evict_tables_every: 0s

clients: 4
tenants: 4
submission: batch
# The SDK's attempts of a refused call. 0 selects the SDK's default.
max_attempts: 0
# The age cap of the SDK's connections. 0s selects the SDK's default.
max_connection_age: 0s
action_timeout: 2s
max_outstanding_actions: 10000
max_generator_lag: 25ms
interval: 1s
read_back: true

search:
  max_action_p99: 100ms
  min_success_ratio: 0.999
  step_duration: 4s
  growth_factor: 1.6
  precision: 0.05
  step_down: 0.1
  cooldown: 2s
  min_rate: 1

faults:
  # Empty selects every kind that the cluster allows.
  kinds: []
  during_moves: true
  during_splits: true
  min_fault_count: 20
  min_checked_operations: 1000000
  # Closed-loop clients whose history is checked, and their mean pause between operations.
  history_clients: 48
  think_time: 3ms
  max_hold: 2s
  service_timeout: 10s
  replication_timeout: 60s

failover:
  # The load as a fraction of the capacity that a search finds. 0, or --rate, selects `rate` itself.
  load_ratio: 0.7
  rounds: 3
  probe_interval: 5ms

feed:
  # Readers of equal shares of the namespace's changes, and the pause of each after a page.
  consumers: 0
  consumer_pause: 0s
  # Readers that wait for a partition of their own, and the rate of the writes to all of those.
  viewers: 0
  viewer_writes_per_second: 1000
  # Whether each viewer has an HTTP connection, instead of sharing one SDK client.
  viewers_use_http: false
