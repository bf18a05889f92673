# The burst on the workload service.
extends: burst
rate: 150
workload: service
# An SDK instance belongs to one tenant, so each tenant has one.
clients: 400
tenants: 400
cluster:
  storage: 6
  gateways: 12
  cpus: {storage: 0.1875, gateways: 0.1875}
