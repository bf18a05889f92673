extends: burst
duration: 45s
read_back: false
burst: {baseline_duration: 15s, duration: 15s, max_settle_time: 10s}
