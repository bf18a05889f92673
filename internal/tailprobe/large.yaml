extends: burst
duration: 60s
read_back: false
cluster:
  storage_args: [--cache-size, 256MiB]
burst:
  baseline_duration: 12s
  max_settle_time: 10s
