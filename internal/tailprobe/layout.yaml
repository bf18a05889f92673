extends: steady
rate: 920
warmup: 1s
clients: 200
read_back: false
scale: {rate_cpus: 0, users_cpus: 0}
cluster:
  gateways: 48
  gateway_env: [GOMAXPROCS=1]
  cpus: {storage: 0.1875, gateways: 0.25}
