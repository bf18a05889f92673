# How kvbench measures

[The manual](../docs/kvbench.md) says how to run kvbench and read its main figures. This entry has the details that matter to someone who changes a
scenario or questions one of its figures.

To add a kind of scenario, write a function like `runSteady` in `internal/bench/scenario`, add it to `kinds`, add `builtin/<name>.yaml`, and return a struct
that embeds `report.Common`.

## Common figures and the checker

Arrivals are a Poisson process. The checker follows appends for a key's 64 latest writes, and a delete with an unknown outcome excuses one
disappearance of its key. The heat map of a burst report has cells of at least 2 s, and above 72 gateways a row shows the maximum of several.

| Field | Meaning |
| --- | --- |
| `broken_action_ratio`, `midway_failure_ratio` | Burst reports only, for the actions that arrived during a burst: the broken actions over those that had a request served, and the share of the failures that were midway |
| `frames_per_action` | In `steady`, each request and response of the data path, Raft included, less the idle rate of the following 2 s. Choose a rate at which actions share no frame, such as 40. It is `null` unless every server has `kvgate_frames_total`. In other scenarios, the clients' requests, with retries and hedges |
| `client_requests_per_action`, `probe_frames_per_action`, `heartbeat_frames_per_second` | `steady` only: the clients' requests, and the frames that are not on the data path |
| `offered_actions` | The sum of `succeeded_actions`, `refused_actions`, `failed_actions` and `dropped_actions` |
| `midway_failed_actions` | Unsuccessful actions that had an answered call, or a write with an unknown outcome |
| `client_cpu_us_per_call` | The CPU time of kvbench with its SDK and checker. Like the servers', it needs `/proc` |
| `cache_hit_ratio` | The share of the reads of cached prefixes that the gateways answered. It rises with `--warmup` |
| `trials`, `series`, `parameters` | The trials of a capacity search, the figures of each `interval`, and the scenario as it ran |
| `refusal_p99_ms`, `generator_lag_p99_ms` | The duration of refused stages; the delay before actions start |

Each wrong answer names the rule that it breaks.

| Rule | The store... |
| --- | --- |
| `corrupt` | returned bytes that no write produced, or a page out of order |
| `wrong_key` | returned another key's value, or a value for a key that was never written |
| `stale` | returned something older than a write or read that had finished before the call began |
| `lost` | missed a key that cannot have been deleted or expired, or omitted a message from a page |
| `extra_write` | applied a write twice, or counted a refused increment |
| `refused_applied` | returned a write that it had reported as not applied |
| `condition` | accepted an outdated version, or rejected the current one |
| `expiry` | returned a key more than `expiry_tolerance` after its TTL |

## Burst figures

On Linux `burst` pins the servers to 44% of the CPUs that kvbench may use, and itself to the rest.

| Field | Meaning |
| --- | --- |
| `recovery_seconds` | From the end of the last burst and its slowdown until every window for 30 s has an action p99 within 1.5 times `baseline_p99_ms`. A window is 2 s and at least 2,000 actions. `null` if that never happens |
| `late_p99_ms`, `late_p99_ratio` | The p99 of all actions from 30 to 60 s after that end, and its ratio to `baseline_p99_ms`. It is less noisy than the recovery time. `null` in a shorter run |
| `max_concurrency_ratio`, `final_concurrency_ratio` | The busiest gateway's outstanding calls over the mean, measured at the clients in windows of 5 to 15 s: the worst window from 2 s after the burst, and the last. A shorter run is one window |
| `burst_goodput_ratio` | Successful actions per second during the bursts, over capacity. It can exceed 1, because capacity is limited by latency |
| `burst_offered_load` | Offered actions per second during the bursts, over capacity |
| `refusal_p99_ms`, `burst_admitted_p99_ms` | The duration of refused stages (0 if there were none), and of the actions that succeeded during the bursts |
| `action_p50_ms`, `action_p99_ms` | The baseline period, without its last second, whose actions the first burst can delay. The other common fields cover the whole run |
| `baseline_p99_ratio`, `baseline_concurrency_ratio` | The noise: the worst windows before the first burst |
| `steal_seconds`, `peak_stolen_cpus` | The CPU time that the hypervisor withheld from the machine, and the most CPUs that it withheld over 2 s. It raises p99 in the same intervals, which can hide a miss in the baseline and cause one later. `timeline` has `stolen_cpus`. The verdict ignores both |
| `after_burst_queue_delay_ms`, `after_burst_gateway_cpu_utilization` | Medians over time of the worst gateway's probe round trip, and of the gateways' mean CPU use |
| `peak_write_amplification` | The highest rate of write attempts over 2 s, relative to the baseline. LIFO clients only |
| `elections`, `refused_writes_applied`, `peak_gateway_rss_mib` | Over the whole run |
| `tenants` | Each tenant's success ratio and p99 during the bursts, and its p99 before |
| `timeline`, `gateways`, `bursts` | Per interval: offered load, goodput, p99, each gateway's concurrency, CPU and queue delay |

In the test `RandomWorkloads`, a seed draws the number of calls and stages, the position and share of the writes, the skew, the value size, the tenants,
the kind of client, the size of the burst, the cost of a frame (from a third to three times the default), the tier that is the
bottleneck, and one slow machine. The test searches for the capacity, runs two bursts and checks every answer. A seed takes one
core for a few minutes. `-workloads.series` prints every interval, `-workloads.network-delay` slows every link, and
`-workloads.capacity` skips the search for the first burst. After the first burst, recovery must hold for 4 s in windows of 500 actions.
The second has the baseline, the windows and the final 60 s of `burst`, and must meet both recovery bounds.

## Overload figures

| Figure | Meaning, for the actions that arrive during the situation |
| --- | --- |
| `goodput_ratio` | Successful actions per second, over the capacity, or over the load if that is lower |
| `goodput_over_control` | Goodput over that of a second burst at the same rate, in which no get reads the partition of flags |
| `goodput_stability_ratio` | The lowest goodput of 20 equal periods, over the mean |
| `sustained_actions_per_second` | The goodput of the second half |
| `broken_action_ratio`, `midway_failure_ratio` | As [above](#common-figures-and-the-checker) |
| `timeout_ratio` | The share of the actions that neither succeeded nor were refused within `action_timeout` |
| `unknown_write_ratio` | The share of the actions with a write of unknown outcome |
| `hinted_refusal_ratio` | The share of the refused actions for which the SDK returned a retry hint |
| `sdk_refusal_p99_ms` | The duration of the refused call or stage, for SDK clients, which honour hints. It includes their retries |
| `hint_ignoring_refusal_p99_ms`, `hint_ignoring_refusals_per_second` | The same duration for all other clients, and the rate of their refused actions |
| `baseline_traffic_success_ratio`, `baseline_traffic_p99_ratio` | The share of the baseline traffic that succeeded, and its p99 over its p99 before |
| `burst_concurrency_ratio` | The busiest gateway's outstanding calls over the mean, in the worst window |
| `hedge_ratio` | Hedged calls over all calls of the SDK, including those during `target_delay` |
| `status_names_node` | 1 if the cluster status, halfway through, gives the disturbed node another state than a healthy one or names it in a problem |
| `fault_baseline_traffic_success_ratio` | The share of the baseline traffic that succeeded from `fault_delay` on |
| `worst_window_p99_ratio` | The highest p99 of the whole run's 2 s windows, over the median |
| `recovery_seconds`, `max_concurrency_ratio`, `elections`, `peak_gateway_rss_mib` | The fields of [every burst report](#burst-figures) |

The proxy models a loss as a stall of the connection for 200 ms, doubled for each consecutive loss. The kernel still acknowledges data on a blocked
connection, so the node appears silent. With `source.own_process`, a second process sends the misbehaving tenant's traffic, so that it cannot delay the
other tenants' clients. The report's `timeline` has the `baseline_traffic_p99_ms` of each interval.

## What `overload-random` draws

| Parameter | Range |
| --- | --- |
| Cluster | 3 or 6 storage nodes; 4, 8 or 12 gateways; sometimes TLS, unless a client uses Redis |
| Clients | SDK, HTTP or Redis, with their pools, attempts per request, and whether they name their actions and send their timeout |
| Actions | 1 to 600 calls in 1 to 20 stages, up to half of them writes (at most 16 over Redis), in batches or singly; values of 32 B to 512 KiB; deadlines of 150 ms to 10 s |
| Baseline | 40 to 85% of the capacity, from 1 to 200 tenants of equal or Zipf sizes |
| Burst | 1.5 to 10 times the capacity for 6 to 40 s, from 300 to 9,000 callers that may repeat an action up to three times. They are usually a tenant of their own |
| Fault | In the last third of the burst, gateways are slowed or paused, or a storage node is slowed, paused, delayed, lossy, unreachable or killed. A kill is permanent, so its baseline is at most 50% |

kvbench searches for the capacity of each traffic alone, through its own clients, and confirms the baseline's for 8 s. Load and goodput
are sums of each traffic's rate over its own capacity. The burst's rate is limited to what 70% of its process's CPUs can offer, and
`burst_offered_load` reports the result.

The common targets apply, with recovery windows of up to 30 s. Those for the burst itself cover the time before the fault. The baseline
traffic must be isolated if the burst is another tenant's, and no baseline tenant uses more of the capacity than the baseline leaves free.

## Fault kinds

The run ends after one round of all kinds, 20 faults, 1,000,000 operations and `--duration`, whichever is last.

| Kind | Fault | Evidence that it took effect |
| --- | --- | --- |
| `kill`, `terminate`, `gateway-kill` | SIGKILL or SIGTERM, and a later restart | The process is gone |
| `pause`, `gateway-pause` | SIGSTOP | Every thread is stopped |
| `zone-kill`, `all-nodes` | SIGKILL of a zone, or of every process | The processes are gone |
| `node-loss` | SIGKILL, with no restart until the replicas are replaced | Full replication without the node |
| `restart-beside-dead-node` | SIGKILL, and up to 1.5 s later a restart of another voter | Every shard serves within 5 s, while the first node is down |
| `changed-addresses` | Two or three nodes restart at new addresses or at each other's, and then move back | The cluster state has each address, and every shard serves |
| `partition` | A storage node loses its peers, but not the gateways | Frames are blocked, and the node reports an unreachable peer |
| `one-way-partition`, `zone-partition` | Nothing leaves a node, or nothing reaches it; a zone loses the other zones | The same |
| `grouped-partition` | A storage node and a gateway lose the other servers for 22 s, while clients reach every gateway | The same. No write may fail once half of `service_timeout` has passed |
| `dropped-flows` | The established connections of the clients, the gateways or the storage nodes lose all further data | Frames are dropped. No write may fail once half of `service_timeout` has passed |
| `lost-responses` | 2% of the requests of clients, gateways and storage nodes are delivered and never answered | Each of the three has lost one |
| `duplicates` | 20% of data requests and peer messages arrive again, up to 4 s later. 1% of data requests arrive only then | A copy from each of the three was delivered |
| `clock-step` | A wall clock is off by a minute or by 48 h, either way | The node has read that clock |
| `stalled-disk`, `full-disk` | Syncs block; free space drops to 0 | The node reports it, or a write fails. On a move's target, a sync blocked for 1.2 s suffices |
| `full-disk-deletes` | Every disk has 48 MiB left. Rows fill it and are deleted, and a quarter of them must then fit again | Puts are refused, and the status names `disk_full` |
| `failed-sync` | Syncs return `EIO` | The process exits |
| `old-disk`, `old-backup` | A restart on a copy from 300 ms earlier, or from the start of the run | Every shard acknowledged a write after the copy |
| `empty-disk`, `corrupt-identity`, `corrupt-sstable` | A restart without data, or with inverted bytes | The node has a new identity |
| `corrupt-log` | A restart with an inverted byte in a log segment | The node logs that it discards records |

For a move, kvbench drains a node and holds back the snapshots' acknowledgements. The fault hits the source, the target or
the leader of a shard whose learner has no data yet. The drain must then finish.

| Field | Meaning |
| --- | --- |
| `violations`, `violation_samples`, `checked_operations` | The history checker's verdict. `wrong_answers` includes the violations |
| `fault_count`, `faults`, `skipped_faults` | The faults that ran, and the kinds that the cluster does not allow |
| `faults[].service_resume_ms` | The longest time without an acknowledged write on one shard, probed every 25 ms |
| `faults[].replication_restore_ms` | From the end of the fault to full replication. From its start for `node-loss` and for immediate restarts |
| `max_service_resume_ms`, `max_replication_restore_ms` | Their maxima |

The action figures describe `chat`. The figures per call also count the history's operations.

The nodes keep 8 MiB of Raft log, compare checksums every 10 s, demote a voter after 1 to 1.5 s and replace it after 2 to 4 s.

## Failover

`failover` runs the real `kvgate` at 70% of the capacity that a short search finds, or at `--rate`. Each of three rounds
kills and then pauses a storage node, and does the same to a gateway. An event lasts `--duration` (3 s), and the fault
covers its last two thirds. Between events the node returns and regains its leaderships.

| Field | Meaning |
| --- | --- |
| `kill_gap_ms`, `pause_gap_ms` | The longest time without an acknowledged write on a shard that the victim led, over all rounds. Each such shard gets a write every 5 ms |
| `gateway_kill_failed_actions`, `gateway_pause_failed_actions` | Unsuccessful actions in those events |
| `rate`, `capacity_actions_per_second` | The load, and the search's result |
| `events` | The victim, gap and action figures of each event |

## Rebuild

`rebuild` kills the last storage node, deletes its data directory and starts it again, first without load and then under `--rate`.
The loaded run starts with `--duration` (10 s) of load while the node is down, which is the baseline. The common fields cover the load during the transfers.

| Field | Meaning |
| --- | --- |
| `idle`, `loaded` | `megabytes` and `megabytes_per_second` count the uncompressed rows and records that the other nodes send. `seconds` runs from the node's start to full replication. The CPU seconds per gigabyte are those of the whole processes, so only the idle ones are the rebuild's own |
| `baseline`, `recovered` | The action figures of the baseline, and of the same duration after the rebuild |
| `p99_ratio` | Action p99 during the transfers over that of the baseline |

## Large data

`large-data` starts two clusters, one after the other, with a tenth of the users and with all of them. The larger has 1 GB a node in memtables of 256 KiB, which gives it
the levels of 1 TB. kvbench drops the tables from the page cache every second. The fields `small` and `large` have these figures per storage node,
and the common fields describe the load on the larger cluster.

| Fields | Meaning |
| --- | --- |
| `megabytes`, `tables`, `load_seconds`, `written_over_stored` | The store once the load's compactions have ended, and the bytes written to the disk over its size, with the log |
| `idle_cores`, `idle_read_kilobytes_per_second` | The following second without requests |
| `action_p99_ms`, `server_cpu_us_per_call`, `read_kilobytes_per_action` | `chat` at `--rate` |
| `native_puts_per_second`, `opaque_puts_per_second`, `read_kilobytes_per_opaque_put` | 100,000 small puts in batches of 100, with the SDK's request IDs and with UUIDv4 |
| `peak_resident_megabytes` | The peak until then |
| `restart_seconds` | From a SIGKILL to full replication, after 200,000 rows with a TTL were written, nine in ten of them to one partition |
| `expiry_seconds`, `expiry_read_megabytes`, `scan_after_expiry_ms` | From the last row's expiry until every replica has deleted them all, the reads meanwhile, and the first scan of that partition |
| `rebuild` | The `idle` figures of a [rebuild](#rebuild) |

## Distributed runs

| Field | Meaning |
| --- | --- |
| `phases` | The common fields and the concurrency ratio of each phase. `servers` has, by role, the cores, the largest resident set and the rate of every kvgate counter, such as elections and watch replies. CPU per call is null if a server restarted or did not answer |
| `phases[].data_frames_per_action`, `probe_frames_per_action`, `heartbeat_frames_per_action`, `cache_hit_ratio` | From the counters of the observed servers. The frames include those of the idle cluster, the updates and the history |
| `phases[].shared_writes` | The rate, failures and latency of the puts of shared keys and flags |
| `capacity_actions_per_second` | The highest rate of a phase within the limits under `search`. It is a lower bound if no higher phase failed |
| `events` | From each event until the next: refused and failed actions, the worst window's p99, and from the event's end the recovery time and the concurrency ratio. Recovery needs a phase named `baseline`, and 30 s before the next event |
| `series`, `timeline` | Action percentiles per interval, from the sum of all generators' histograms, and each gateway's concurrency |
| `violations`, `checked_operations`, `shared_partitions` | The check of the history |
| `shared_reads`, `checked_shared_reads` | The gets of shared keys and flags, and those that `merge` compared with the other generators' calls |
| `max_clock_error_ms`, `max_clock_skew_ms` | The largest measured uncertainty of a time in the history, and the largest difference between two generators' clocks |
| The common fields | The phase named `baseline`, or else the one that gave the capacity |

**What is checked.** Each generator has users of its own and checks every answer about them. All generators read and write the same
shared keys and flags. A generator checks that each such value is intact, belongs to its key, and has no lower version than an earlier answer to that generator.
It also records its puts, and when it read each version. `merge` then finds every answer that began after another generator had seen a higher version, and every value
that no put explains. Beyond 800,000 versions read in all, it compares a sample of them. In addition each generator runs one client of the
[history workload](../docs/kvbench.md#faults), on keys that it shares with three others; the groups change as the run goes on. `merge` checks the union.
A test points two generators at two separate clusters, and expects the merge to fail.

**Clocks.** No bound on skew is assumed. Every 2 s each generator probes the reference gateways, whose answers carry a monotonic time. Each
round trip bounds the generator's offset, and the bounds widen by 0.1% of the time to the nearest one. `merge` takes the reference with
the smallest error and extends every operation by its own error at both ends. It therefore finds every stale read that began more than twice
`max_clock_error_ms` after the write's acknowledgement. If no reference was reached by all generators, or the round trips show that a clock stopped,
the history is undecided and `merge` fails. The phases still begin by each generator's wall clock.

## Peers

A peer gets the CPUs of kvgate's storage nodes and gateways together. Each CPU figure is taken at that store's capacity, and omits the process that
Valkey forks for an AOF rewrite. Valkey has no versions, so the checker detects its stale reads by real time alone. `peers.<name>.candidates` has the
figures of every shard count, and `skipped_peers` the reason for each peer without figures. [Configuring the peers](peers.md) explains their options.

## Width

| Case | What it times |
| --- | --- |
| `sdk/CALLSxBYTES`, `http/CALLSxBYTES` | One request at a time, of 1 to 10,000 calls with values of 16 B to 4 MiB. With each call in its own partition: `put`, `conditional-put`, `get`, `miss`, `delete`, `increment`, `scan-each`, `range-delete-each`, and `lookup` for one call. With all keys in one partition: `atomic`, `scan` and `scan-reverse` of all pages, and one `range-delete` |
| `concurrent` | 300 concurrent single SDK calls, and the same calls as one batch |
| `hot-key` | 16 goroutines that increment one key and 16 that read it |
| `dead-keys` | A scan of all pages past 100,000 deleted, expired or range-deleted keys |
| `interference` | 2,000 small calls/s, a quarter of them puts: `alone`, and beside 10 per second of 4 MiB gets, 4 MiB puts or scans of 10,000 items. The four arms alternate, on one SDK client |

| Field | Meaning |
| --- | --- |
| `rows[].case`, `operation`, `sample_count`, `p50_ms`, `p99_ms` | Latency includes the client's encoding and decoding. Below 100 samples, p99 is the maximum |
| `rows[].server_cpu_us_per_call` | All server CPU time while the requests ran, in 10 ms ticks, background work included. Each item of a scan counts as a call. `null` where requests overlap |
| `failed_cases` | The reason for each case that ended early |
