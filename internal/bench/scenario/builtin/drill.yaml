# The design target on separate machines, for `kvbench generate`: a baseline, a burst, and 6 minutes for faults that you cause.
# Lower --rate, --clients and --users in proportion for a smaller fleet.
extends: distributed
rate: 6700
clients: 10000
tenants: 400
workload: {extends: chat-declared, users: 20000, active_sessions: 10000, shared: {updates_per_second: 700}}

# An action has 12 stages, each of which takes several round trips of that network.
action_timeout: 5s
max_generator_lag: 250ms
search: {max_action_p99: 1s}

distributed:
  phases:
    - {name: warm-up, load: 0.3, duration: 10s}
    - {name: warm-up, load: 1, duration: 20s}
    - {name: baseline, load: 1, duration: 30s}
    - {name: burst, load: 5, duration: 20s}
    - {name: after-burst, load: 1, duration: 60s}
    - {name: events, load: 1, duration: 360s}
  events:
    - {name: burst, at: 60s, duration: 20s}
  history: {think_time: 500ms}
