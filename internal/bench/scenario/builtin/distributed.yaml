# Baseline, burst and baseline from many generators. `kvbench generate` runs one generator, and
# `kvbench run` runs them all on this machine. The rate, clients and users are totals.
extends: steady
kind: distributed
rate: 200
scale: {rate_cpus: 0, users_cpus: 0}
clients: 40

distributed:
  # Loads are multiples of the rate. Recovery is relative to the phase named baseline, and the phase
  # named warm-up does not count towards the capacity.
  phases:
    - {name: warm-up, load: 1, duration: 10s}
    - {name: baseline, load: 1, duration: 20s}
    - {name: burst, load: 5, duration: 20s}
    - {name: after, load: 1, duration: 60s}
  # Periods to report on, by their offset from the start. Generators cause no fault themselves, and
  # `kvbench merge --event` adds the events whose time is known only afterwards.
  events:
    - {name: burst, at: 30s, duration: 20s}

  # One closed-loop client in each generator records the history.
  history:
    think_time: 250ms
    # This many generators operate on the same `keys` keys at a time.
    group_size: 4
    keys: 24

  # As in the burst scenario. Concurrency is sampled every min_concurrency_window, from
  # concurrency_delay on.
  recovery:
    max_p99_ratio: 1.5
    hold: 30s
    min_window: 2s
    min_window_actions: 2000
    concurrency_delay: 2s
    min_concurrency_window: 5s
    max_concurrency_window: 15s
    min_gateway_frames: 200

  # Only `kvbench run` reads these.
  local:
    generators: 4
    # The cluster's idle cost is measured from idle_delay after its start.
    idle_delay: 2s
    idle_duration: 2s
    # The time that the generators have to connect and preload.
    preload_time: 15s
