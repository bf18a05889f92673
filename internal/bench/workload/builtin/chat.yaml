# One user action of a chat product. The numbers are estimates, not traces.
users: 4000
actions_per_session: 4
active_sessions: 256

# With a count above 0, each action belongs to one of that many tenants, and a fraction of the actions
# passes through several. The scenario then needs as many tenants, and a multiple of that as clients.
tenants: {count: 0, zipf_exponent: 0.99, multi_tenant_fraction: 0, tenants_per_action: 3}

action:
  stages: 12
  write_stages: 3
  # Mean calls per action.
  gets: 282
  scans: 3
  writes: 15
  # This fraction of the mean is exponentially distributed; the rest is constant.
  tail_fraction: 0.3
  scan_limit: 20
  # Above 0, the calls are distributed over this many goroutines, each of which makes one at a time.
  goroutines: 0
  # Whether an increment of a rate-limit counter precedes all other calls.
  starts_with_write: false

# Relative weights. Gets of deleted sessions add up to 2 points of misses to those of absent keys.
get_mix: {settings: 63, sessions: 10, counters: 3, absent: 14, shared: 10, flags: 0}
write_mix: {append: 4, ttl_overwrite: 5, conditional: 2, increment: 3, delete: 1, shared_put: 0}
outdated_condition_fraction: 0.05

# Keys of each user.
settings:
  keys: 192
  size: {bytes: 200, spread: 0.5}
sessions:
  keys: 32
  size: {bytes: 1000, spread: 0.5, tail_fraction: 0.005, tail_bytes: 100000}
  ttl: 30m
  expiry_tolerance: 2s
messages:
  keys: 20
  size: {bytes: 1000, spread: 0.5, tail_fraction: 0.005, tail_bytes: 100000}
counters: {keys: 8}
absent: {keys: 64}

# Keys that all users read, each in its own partition.
shared:
  keys: 10000
  size: {bytes: 200, spread: 0.5}
  zipf_exponent: 0.99
  # Puts outside the actions, which select a key as the gets do. In a distributed run this is the total of all generators.
  updates_per_second: 0

# One partition that all users read. It is updated at a fixed rate, outside the actions.
flags:
  keys: 0
  size: {bytes: 200, spread: 0.5}
  updates_per_second: 0

min_data_to_memory_ratio: 0

# Whether the keys are in the namespace kvbench-declared, with its shard key and cached prefixes, instead of default.
declared: false
