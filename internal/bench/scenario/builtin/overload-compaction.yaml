# Half of the calls are writes, for 10 minutes at 65% of a rate that held for 15 s.
extends: overload
workload: write-heavy
rate: 200
interval: 1s
search: {step_duration: 15s}
burst:
  baseline_load: 0.3
  load: 0.65
  duration: 10m
  targets:
    goodput_stability_ratio: {min: 0.8}
    sustained_actions_per_second: {}
