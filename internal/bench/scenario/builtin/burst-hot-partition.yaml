# The added actions all use one partition. They come from the same tenants and clients as the baseline.
extends: burst
burst:
  source: {workload: hot-partition}
  targets:
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
