# The idle cost of 300 gateways and 30 storage nodes, and then a light load.
extends: fleet
rate: 100
clients: 1000
workload: {users: 1000}
cluster: {storage: 30, gateways: 300, shards: 1024}

distributed:
  local: {generators: 4, preload_time: 15s}
