extends: steady
rate: 30000
warmup: 1s
max_outstanding_actions: 200
max_generator_lag: 10s
read_back: false
