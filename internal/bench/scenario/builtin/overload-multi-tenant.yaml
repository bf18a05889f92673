# Overload in which every action starts with a write and passes through three tenants.
extends: overload
tenants: 12
workload:
  tenants: {count: 12, multi_tenant_fraction: 1}
  action: {starts_with_write: true}
burst:
  targets:
    midway_failure_ratio: {}
