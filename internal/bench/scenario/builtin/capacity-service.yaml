# The capacity of the workload service.
extends: capacity
rate: 400
workload: service
# An SDK instance belongs to one tenant, so each tenant has one.
clients: 400
tenants: 400
cluster: {storage: 6, gateways: 12}
