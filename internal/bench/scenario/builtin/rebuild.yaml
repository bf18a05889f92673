# The speed at which an emptied storage node gets its replicas back, without load and under it.
extends: steady
kind: rebuild
# About 8 GB a node on 32 CPUs.
workload: {extends: chat, users: 64000, sessions: {ttl: 24h}}
# The load before the node returns, which gives the baseline, and after the rebuild.
duration: 10s
interval: 500ms
# Each storage node has CPUs of its own, as on a machine of its own.
cluster: {gateways: 8, cpus: {storage: 0.375, gateways: 0.25}}
