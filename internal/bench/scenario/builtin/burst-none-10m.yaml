# Ten minutes at 60% of the capacity, with no burst: how far p99 drifts by itself.
extends: burst-none
duration: 560s
interval: 1s
burst:
  targets:
    worst_window_p99_ratio: {max: 1.5}
