# overload-redis with a sidecar that has one CPU, and so is the bottleneck.
extends: overload-redis
cluster:
  cpus: {storage: 0.25, gateways: 0.375, sidecar_count: 1}
