# One tenant requests large values and reads them slowly.
extends: overload
burst:
  load: 0.6
  disturbance: {slow_readers: 400}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
