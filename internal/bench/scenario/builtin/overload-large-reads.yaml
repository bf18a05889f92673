# One SDK tenant reads large values repeatedly within each batch, beside steady tenants.
extends: overload
cluster:
  gateways: 8
  cpus: {storage: 0.17, gateways: 0.09}
burst:
  baseline_load: 0.75
  baseline_duration: 4s
  duration: 8s
  source:
    clients: 6
    own_tenant: true
    rate: 25
    # One batch of 24 gets on 3 keys of 500 KB.
    workload:
      extends: flat
      action: {stages: 1, write_stages: 1, gets: 24, writes: 0}
      shared: {keys: 3, size: {bytes: 500000}, zipf_exponent: 0}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
