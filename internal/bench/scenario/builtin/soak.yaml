# Hours of bursts, configuration pushes and faults. It fails if a resource keeps growing or p99 drifts.
extends: steady
kind: soak
rate: 125
duration: 2h
scale: {rate_cpus: 8, users_cpus: 8}
# Nothing deletes a message, so small ones keep the data of two hours within a few GB.
workload:
  extends: chat
  users: 1000
  messages: {size: {bytes: 100, tail_fraction: 0}}
  # Short enough for sessions to expire throughout the run.
  sessions: {ttl: 1m}
# A small cache is full before the early cycles.
cluster: {shards: 12, storage_args: [--cache-size, 64MiB]}
clients: 16
max_generator_lag: 100ms
faults: {kinds: [kill, terminate, pause, gateway-kill, gateway-pause], during_moves: false, during_splits: false}
config_push: {tenants: 100}

# A cycle is a burst with a configuration push, one fault, `settle` and then `quiet`.
soak:
  # A multiple of the rate.
  burst_load: 24
  burst_duration: 2s
  slowdown: {gateway_fraction: 0.25, period: 100ms, pause: 80ms}
  # A shorter run shortens both to at most 1/40 of its duration.
  settle: 30s
  quiet: 30s
  # The late median must be at most max(early median, floor) × ratio + slack.
  limits:
    rss_mib: {ratio: 1.2, slack: 32}
    goroutines: {ratio: 1.1, slack: 16}
    connections: {ratio: 1.1, slack: 16}
    # A log grows by design to 1 GiB and two segments.
    raft_log_mib: {floor: 1152, ratio: 1, slack: 128}
    action_p99_ms: {ratio: 1.5, slack: 2}
