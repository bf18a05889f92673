# The workload service at a fixed moderate rate.
extends: steady
rate: 300
workload: service
# An SDK instance belongs to one tenant, so each tenant has one.
clients: 400
tenants: 400
cluster: {storage: 6, gateways: 12}
