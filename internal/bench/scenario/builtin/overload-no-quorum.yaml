# Two of three storage nodes are paused while single puts arrive. The SDK makes one attempt, so that the
# refusal latency includes no wait for a retry.
extends: overload
max_attempts: 1
workload:
  extends: large-put
  shared: {size: {bytes: 200}}
burst:
  # A fixed rate far below the capacity.
  capacity: 1000
  load: 0.6
  duration: 10s
  disturbance: {storage_nodes: 2, pause: 1h}
  target_delay: 2s
  targets:
    unknown_write_ratio: {max: 0.01}
    hinted_refusal_ratio: {min: 0.99}
    timeout_ratio: {max: 0.01}
    # Without a quorum no put can succeed.
    goodput_ratio: {}
    broken_action_ratio: {}
