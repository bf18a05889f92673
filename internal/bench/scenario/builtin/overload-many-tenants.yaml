# Overload from 1,000 tenants of equal size.
extends: overload
clients: 1000
tenants: 1000
workload:
  tenants: {count: 1000, zipf_exponent: 0}
