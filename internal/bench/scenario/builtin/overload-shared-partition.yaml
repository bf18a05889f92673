# Overload in which actions start with a write, and a third of their reads go to one shared partition.
# The control is the same burst without those reads.
extends: overload
rate: 150
workload:
  extends: service
  tenants: {count: 0, multi_tenant_fraction: 0}
  get_mix: {settings: 33, sessions: 8, counters: 3, absent: 14, shared: 9, flags: 33}
burst:
  targets:
    goodput_over_control: {min: 0.8}
    midway_failure_ratio: {}
