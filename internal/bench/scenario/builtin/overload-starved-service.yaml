# A process with two CPUs and a client for each of 12 tenants, whose actions make single calls from 30 goroutines.
extends: overload-starved-client
rate: 150
clients: 12
tenants: 12
workload:
  extends: service
  tenants: {count: 0, multi_tenant_fraction: 0}
cluster:
  gateways: 4
  cpus: {storage: 0.375, gateways: 0.375, generator_count: 2}
