# One SDK tenant floods the cluster with gets of 1 MB, which must be refused quickly from the start.
extends: overload
workload: {users: 200}
burst:
  capacity: 900
  source:
    clients: 48
    own_tenant: true
    rate: 4000
    workload:
      extends: chat
      users: 200
      action: {stages: 1, write_stages: 1, gets: 1, scans: 0, writes: 0, tail_fraction: 0}
      get_mix: {settings: 1, sessions: 0, counters: 0, absent: 0, shared: 0}
      settings: {keys: 1, size: {bytes: 1000000, spread: 0}}
  targets:
    baseline_traffic_success_ratio: {min: 0.999}
    # The added actions differ in cost from those that define the capacity.
    goodput_ratio: {}
