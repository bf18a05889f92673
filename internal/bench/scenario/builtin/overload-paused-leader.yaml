# One tenant sends 1,600 puts of 16 KiB through one gateway to a leader that has just been paused. The other
# tenants use only healthy nodes.
extends: overload
# The leader is replaced within a few tenths of a second, and a retry would hide a refusal in that time. Requests
# that are smaller than the puts would fit in the memory that those leave.
workload: large-put
max_attempts: 1
cluster: {storage: 6, gateways: 1}
burst:
  capacity: 1000
  duration: 3s
  source: {clients: 16, own_tenant: true, own_process: true, workload: large-put, rate: 16000, duration: 100ms}
  disturbance: {storage_nodes: 1, pause: 1h, separate_shards: true}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    baseline_traffic_p99_ratio: {max: 1.5}
    # The puts that the paused leader received have an unknown outcome.
    broken_action_ratio: {}
    timeout_ratio: {}
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
