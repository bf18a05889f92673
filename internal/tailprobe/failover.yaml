extends: burst-none
duration: 8s
read_back: false
burst:
  baseline_duration: 6s
  duration: 2s
  max_settle_time: 5s
  kill_storage_node: true
  recovery: {hold: 2s}
  targets: {recovery_seconds: {max: 4}}
