# A burst of 5 times capacity while a tenth of the gateways are slowed, and the recovery from it.
extends: steady
kind: burst
# Where the capacity search starts.
rate: 600
warmup: 4s
# The period after the last burst. It covers the bound of recovery_seconds and then recovery.hold.
duration: 60s
interval: 250ms
clients: 200
max_outstanding_actions: 100000

cluster:
  gateways: 48
  gateway_env: [GOMAXPROCS=1]
  # Few enough that the generator can offer 10 times their capacity.
  cpus: {storage: 0.1875, gateways: 0.25}

search: {step_duration: 3s, cooldown: 1s, precision: 0.07}

burst:
  # Actions per second; 0 searches for it. --rate sets it.
  capacity: 0
  # Above 0s, the capacity that the search found is lowered by search.step_down until it holds for this long.
  # A baseline whose p99 exceeds search.max_action_p99 then makes the run invalid.
  confirm_duration: 0s
  # After a preload, the run waits up to this long for the storage nodes to finish compacting.
  max_settle_time: 60s
  # Loads are multiples of the capacity. The burst's includes the baseline.
  baseline_load: 0.6
  baseline_duration: 20s
  load: 5
  duration: 20s
  # The number of bursts and the time between two.
  count: 1
  gap: 0s

  # The traffic that a burst adds to the baseline.
  source:
    # 0 uses the baseline's clients; otherwise the traffic has this many of its own.
    clients: 0
    # Whether those clients form one more tenant, instead of joining the baseline's tenants.
    own_tenant: false
    # A built-in workload, a file or an inline workload, with keys of its own; "" uses the baseline's.
    workload: ""
    # Whether another process sends it, on half of the generator's CPUs. It needs clients and a workload.
    # The gateways' concurrency, the frame and hedge counts and the client CPU time then omit that traffic.
    own_process: false
    # The kind of its own clients; "" uses the baseline's. With redis, each is one connection to the last sidecar.
    client_kind: ""
    # Actions per second, in place of the rate that `load` gives; 0 uses `load`.
    rate: 0
    # Above 0, its process searches for the capacity for this traffic alone, from this rate. `load` and the goodput then
    # count its actions relative to that capacity. Its rate is limited to what its CPUs can offer, and its lag
    # makes the run invalid.
    search_rate: 0
    # How long it arrives after the start of a burst; 0s is the whole burst.
    duration: 0s
    # Above 0, the traffic is a closed loop of this many callers, and arrivals that find none idle are omitted.
    max_outstanding_actions: 0
    # A caller repeats an unsuccessful action `count` times, after a random delay whose mean starts at `backoff` and doubles.
    retry: {count: 0, backoff: 0s}
    # 0s uses the baseline's.
    action_timeout: 0s
    # The optional key `settings` gives its own clients other values of submission, max_attempts, http,
    # redis_reuses_latest and redis_names_actions. It inherits nothing from the baseline's.

  # During a burst this fraction of the gateways is stopped for `pause` in every `period`, and for
  # `linger` after it. Recovery is timed from the end of both.
  slowdown: {gateway_fraction: 0.1, period: 100ms, pause: 80ms, linger: 0s, synchronized: false}
  # What else happens during a burst.
  disturbance:
    # The number of storage nodes to which the following apply. The seed selects them.
    storage_nodes: 0
    # They are stopped for `pause` in every `period`.
    pause: 0s
    period: 1h
    # What they send is delayed, or lost and retransmitted. With block_gateways, nothing passes between them and
    # the gateways. With any of these three, all connections to storage nodes pass through a proxy in kvbench.
    delay: 0s
    loss_ratio: 0
    block_gateways: false
    # The baseline uses only shards without a replica on those nodes, and source.workload only shards that they lead.
    separate_shards: false
    # HTTP connections of one more tenant, which request 4 MiB values and read 4 KiB/s.
    slow_readers: 0
  # SIGKILL in the middle of the first burst. The node stays down.
  kill_storage_node: false
  # Above 0s, the slowdown, the disturbance and the kill come this long after the start of a burst, and the figures
  # describe the time before.
  fault_delay: 0s

  # sdk, lifo, http or redis.
  client_kind: sdk
  # The pool of each client of kind lifo.
  lifo: {initial_connections: 0, max_connections: 48, request_timeout: 10s, max_attempts: 1}
  # Each client of kind http.
  http:
    # 0 opens a connection for each request.
    max_idle_connections: 32
    # Kvgate-Action-Id and then Kvgate-Action; ?timeout=.
    send_action_headers: true
    send_timeout: true
    # Retries are immediate.
    max_attempts: 1
    # All clients close their idle connections at the same instant; 0s never.
    reconnect_period: 0s
    # Further connections that request 4 MiB values and read 4 KiB/s.
    slow_readers: 0
    # Above 0, the pools are those of Node's http.Agent, in this many processes.
    node_processes: 0
  # The connections of kind redis to the first sidecar. Each has one pipeline in flight.
  redis_connections: 2048
  # Whether a pipeline takes the idle connection that was used last, instead of the next in rotation.
  redis_reuses_latest: false
  # Whether each pipeline begins with KVGATE.ACTION.
  redis_names_actions: false
  # Whether the capacity search uses client_kind instead of the SDK.
  own_capacity: false

  recovery:
    # The fleet has recovered once every window for `hold` has a p99 within this ratio of the baseline.
    max_p99_ratio: 1.5
    hold: 30s
    min_window: 2s
    min_window_actions: 2000
    # At a low rate a window ends after this long, even with fewer actions; 0s never.
    max_window: 0s
    # Concurrency is compared from this long after the burst, in windows that are long enough to give
    # the average gateway min_gateway_frames.
    concurrency_delay: 2s
    min_concurrency_window: 5s
    max_concurrency_window: 15s
    min_gateway_frames: 200

  # The bounds of figures, as `min` and `max`. A figure with `{}` is only reported.
  targets:
    recovery_seconds: {max: 30}
    max_concurrency_ratio: {max: 2}
    goodput_ratio: {min: 0.9}
    broken_action_ratio: {max: 0.01}
    timeout_ratio: {max: 0.001}
    sdk_refusal_p99_ms: {max: 10}
    hint_ignoring_refusal_p99_ms: {max: 50}
    peak_gateway_rss_mib: {max: 256}
  # The figures that describe a burst omit this much of its start.
  target_delay: 0s
