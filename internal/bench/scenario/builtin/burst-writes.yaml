# The added actions only write.
extends: burst
burst:
  source: {workload: write-only}
  targets:
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
