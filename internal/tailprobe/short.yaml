extends: burst
duration: 55s
read_back: false
burst: {baseline_duration: 5s, duration: 15s, max_settle_time: 10s}
